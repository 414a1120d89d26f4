#include "metadata/files/leader/lookup_server.h"

#include "metadata/files/namespace/operation_plan.h"
#include "metadata/files/state_machine/capability_arbiter.h"
#include "protocol/entry_name.h"

namespace capfs::files {
namespace {

// Queued lookups and unconfirmed replies. Clients that respect their credits stay below it.
constexpr size_t kMaxPendingCount = 262144;
constexpr Duration kTypicalLookupDuration = 20us;
constexpr size_t kSliceLookupCount = 128;
// Above the size of a lookup of the longest name.
constexpr size_t kMaxLookupBytes = kKiB;
// Only commands advance the clock that ends the contention of a directory.
constexpr Duration kMaxClockLag = 100ms;

}  // namespace

LookupServer::LookupServer(ReplicaContext& context, const FileState& state, FileMetrics& metrics,
                           NameFilterServer& name_filters, CreditPolicy& credits, Handlers handlers)
    : context_(context),
      state_(state),
      metrics_(metrics),
      name_filters_(name_filters),
      credits_(credits),
      handlers_(std::move(handlers)),
      holders_(state, context.get_term()),
      lookups_queued_(context.get_loop()) {
  tasks_.spawn(serve_queued_lookups());
}

bool LookupServer::add_lookup(SessionId session_id, proto::SessionRequest request) {
  if (queued_lookups_.size() + unconfirmed_count_ >= kMaxPendingCount ||
      request.ByteSizeLong() > kMaxLookupBytes) {
    metrics_.count_event(FileMetrics::Event::kDroppedRequest);
    return false;
  }
  queued_lookups_.emplace_back(session_id, std::move(request));
  lookups_queued_.notify_all();
  return true;
}

Duration LookupServer::estimate_wait() const {
  return queued_lookups_.size() * kTypicalLookupDuration;
}

Task<> LookupServer::serve_queued_lookups() {
  while (true) {
    co_await (queued_lookups_.empty() ? lookups_queued_.wait()
                                      : yield_to_loop(context_.get_loop()));
    // A lookup that arrives while the store is busy must follow the commands that wait for it.
    const size_t lookup_count = std::min<size_t>(queued_lookups_.size(), kSliceLookupCount);
    if (!co_await context_.run_with_store([this, lookup_count] { serve_slice(lookup_count); })) {
      co_return;
    }
    if (!unconfirmed_replies_.empty()) {
      tasks_.spawn(send_after_confirmation(std::exchange(unconfirmed_replies_, {})));
    }
  }
}

void LookupServer::serve_slice(size_t lookup_count) {
  for (size_t count = 0; count < lookup_count; ++count) {
    auto& [session_id, request] = queued_lookups_.front();
    if (const Session* session = state_.get_tables().sessions.find(session_id)) {
      serve_lookup(*session, std::move(request));
    }
    queued_lookups_.pop_front();
  }
}

void LookupServer::serve_lookup(const Session& session, proto::SessionRequest request) {
  if (request.has_refusal()) return handlers_.log_lookup(session, std::move(request));
  proto::LookupOperation& lookup = *request.mutable_lookup();
  const bool has_entry =
      state_.get_namespace().find_entry(lookup.parent_id(), lookup.name()).has_value();
  if (lookup.has_siblings() && !(has_entry && credits_.admit_sibling_lookup()))
    lookup.clear_siblings();
  if (has_entry && grant_unlogged(session, request)) return;
  proto::UnloggedReply unlogged;
  unlogged.mutable_reply()->set_request_sequence(request.sequence());
  const bool needs_log = has_entry || !can_fail_unlogged(session, request);
  // The filter needs kList, which the logged lookup of an absent name usually grants.
  if (!has_entry && lookup.max_filter_bytes() > 0 && (needs_log || lookup.has_list_bit())) {
    auto filter = name_filters_.find_current_filter(lookup.parent_id(), lookup.max_filter_bytes());
    if (filter) *unlogged.mutable_reply()->mutable_name_filter() = *std::move(filter);
  }
  if (needs_log) {
    unlogged.set_is_preliminary(true);
    if (unlogged.reply().has_name_filter()) handlers_.send_reply(session.id, std::move(unlogged));
    lookup.clear_max_filter_bytes();
    handlers_.log_lookup(session, std::move(request));
    return;
  }
  metrics_.count_event(FileMetrics::Event::kUnloggedLookup);
  unlogged.set_event_sequence(session.events.get_last_sequence());
  unlogged.mutable_reply()->set_error_code(static_cast<uint32_t>(ErrorCode::kNotFound));
  // Under kList, the directory was as of the acknowledged event when the client created the
  // request. Any state from that event on is therefore recent enough, even on a deposed leader.
  if (lookup.has_list_bit() && unlogged.event_sequence() >= request.acknowledged_event_sequence()) {
    handlers_.send_reply(session.id, std::move(unlogged));
  } else {
    unconfirmed_replies_.emplace_back(session.id, std::move(unlogged));
    ++unconfirmed_count_;
  }
}

// Needs no confirmation of the leadership. A successor revokes from every session with a scope, and
// the client discards a grant that is older than an event that it has processed.
bool LookupServer::grant_unlogged(const Session& session, const proto::SessionRequest& request) {
  const proto::LookupOperation& lookup = request.lookup();
  const LocalView view(state_.get_namespace(), state_.get_tables().transactions);
  const auto entry = view.find_entry(lookup.parent_id(), lookup.name());
  if (!entry || lookup.has_siblings() || !validate_name(lookup.name())) return false;
  const Result<proto::Attributes> inode = view.get_inode(entry->inode_id());
  if (!inode || view.get_frozen_inode_id()) return false;
  auto grant = holders_.grant_file(session.id, lookup.parent_id(), *inode);
  if (!grant) return false;
  metrics_.count_event(FileMetrics::Event::kUnloggedLookup);
  proto::UnloggedReply unlogged;
  unlogged.set_event_sequence(session.events.get_last_sequence());
  unlogged.set_accepted_request_sequence(session.accepted_request_sequence);
  unlogged.mutable_reply()->set_request_sequence(request.sequence());
  unlogged.mutable_reply()->set_inode_id(inode->inode_id());
  unlogged.set_grant_serial(grant->serial);
  *unlogged.mutable_reply()->add_inodes() = std::move(grant->report);
  handlers_.send_reply(session.id, std::move(unlogged));
  return true;
}

bool LookupServer::can_fail_unlogged(const Session& session,
                                     const proto::SessionRequest& request) const {
  const proto::LookupOperation& lookup = request.lookup();
  const FileTables& tables = state_.get_tables();
  if (!lookup.has_list_bit() &&
      (select_grantable_bits(tables, session.id, lookup.parent_id(), kList) != 0 ||
       !tables.directory_changes.is_clock_near(context_.get_loop().get_wall_time_ns(),
                                               kMaxClockLag))) {
    return false;
  }
  // The log path pins the parent, and waits for a session that may have entries of its own.
  if (!tables.capabilities.find_holder(session.id, lookup.parent_id()) ||
      tables.capabilities.has_other_holder(lookup.parent_id(), session.id,
                                           kAllBits & ~(kSharedBits | kName | kList))) {
    return false;
  }
  const LocalView view(state_.get_namespace(), tables.transactions);
  const Result<OperationPlan> plan = plan_operation(view, request, proto::FileTime());
  return plan && plan->error && plan->error->code == ErrorCode::kNotFound &&
         !view.get_frozen_inode_id();
}

// The state was read before the confirmation began, so this replica was then the leader.
Task<> LookupServer::send_after_confirmation(std::vector<Reply> replies) {
  const Result<void> confirmation = co_await context_.confirm_leadership();
  unconfirmed_count_ -= replies.size();
  if (!confirmation) co_return;
  for (auto& [session_id, reply] : replies) handlers_.send_reply(session_id, std::move(reply));
}

}  // namespace capfs::files
