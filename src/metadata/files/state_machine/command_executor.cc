#include "metadata/files/state_machine/command_executor.h"

#include <algorithm>

#include "metadata/files/namespace/file_content.h"
#include "metadata/files/namespace/permission_check.h"
#include "metadata/files/namespace/trash_plan.h"
#include "metadata/files/state_machine/chunk_release.h"
#include "metadata/files/state_machine/create_batches.h"
#include "metadata/files/state_machine/sibling_grants.h"
#include "protocol/file_time.h"
#include "protocol/limits.h"
#include "protocol/trash.h"
#include "protocol/unlogged_grants.h"
#include "protocol/write_once.h"

namespace capfs::files {
namespace {

using Request = proto::SessionRequest;

// Above the size of any valid request that can wait, unless it has unknown fields.
constexpr size_t kMaxWaitingRequestBytes = 8 * kKiB;

Result<void> check_waiting_size(const Request& request) {
  const size_t size = request.ByteSizeLong();
  if (size <= kMaxWaitingRequestBytes) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the request has size={}, above the limit of {} for one that waits", size,
                    kMaxWaitingRequestBytes);
}

bool changes_entries(const Request& request) {
  return request.has_create() || request.has_link() || request.has_remove() || request.has_rename();
}

proto::OperationReply make_inode_reply(proto::InodeReport report) {
  proto::OperationReply reply;
  reply.set_inode_id(report.attributes().inode_id());
  *reply.add_inodes() = std::move(report);
  return reply;
}

proto::OperationReply list_losses(const NamespaceStore& store, const Session& session,
                                  const proto::ListLossesOperation& operation) {
  constexpr size_t kMaxPageInodeCount = 1024;
  proto::OperationReply reply;
  std::vector<InodeId> inode_ids;
  store.scan_losses(session.identity.mount_id(), operation.after_inode_id(), [&](InodeId inode_id) {
    inode_ids.push_back(inode_id);
    return inode_ids.size() < kMaxPageInodeCount;
  });
  for (const InodeId inode_id : inode_ids) {
    const Result<proto::Attributes> inode = store.get_inode(inode_id);
    if (inode && count_visible_links(*inode) == 0) {
      reply.set_last_trashed_loss_id(inode_id);
    } else {
      reply.add_lost_inode_ids(inode_id);
    }
  }
  return reply;
}

void add_uncommitted_writes(const proto::AttributeQueryAnswer& answer, proto::Attributes& inode) {
  if (answer.has_size()) inode.set_size(std::min(answer.size(), kMaxFileSize));
  inode.set_allocated_bytes(std::min(
      inode.allocated_bytes() + std::min(answer.dirty_bytes(), kMaxFileSize), inode.size()));
  const Result<proto::FileTime> time = validate_time(answer.modification_time());
  if (answer.has_modification_time() && time) set_write_time(*time, inode);
}

// Gives `plan` the effect that a link has without CommandFeature::kLinkedParents.
void clear_parents_of_linked_files(OperationPlan& plan) {
  for (PlannedInode& inode : plan.inodes) {
    if (inode.attributes.linked_parent_ids().empty()) continue;
    inode.attributes.clear_moved_parent_id();
    inode.attributes.clear_linked_parent_ids();
  }
}

}  // namespace

Result<void> check_authorized_files(const NamespaceStore& store, const Request& request) {
  for (const Request::AuthorizedFile& file : request.authorized_files()) {
    const Result<proto::Attributes> inode = store.get_inode(file.inode_id());
    if (!inode) continue;
    if (file.has_lost_link_count()
            ? inode->link_record().lost_link_count() != file.lost_link_count()
            : inode->moved_parent_id() != file.moved_parent_id() ||
                  std::cmp_less(inode->linked_parent_ids_size(), file.linked_parent_count())) {
      return make_error(ErrorCode::kOverloaded,
                        "inode_id={} was moved after the request was authorized", file.inode_id());
    }
  }
  return {};
}

bool has_reply(const Request& request) {
  return request.operation_case() != Request::OPERATION_NOT_SET &&
         !request.has_acknowledge_revoke() && !request.has_answer_attribute_query() &&
         !request.has_release() && !request.has_cancel_lock_wait() &&
         !request.has_report_no_space() &&
         (!request.has_report_close() || request.report_close().needs_reply()) &&
         !request.has_answer_lock_query() && !request.has_cancel_change();
}

void CommandExecutor::execute_step(const proto::FileCommand::Step& step) {
  if (step.has_open_session()) open_session(step.open_session());
  if (step.has_end_session()) end_session(step.end_session());
  if (step.has_request()) accept_request(step.request());
  if (step.has_log_holders()) log_holders(step.log_holders());
  if (tables_.totals.has_other_shards() || has_feature(CommandFeature::kTrash)) {
    execute_transaction_step(step);
  }
  if (step.has_admitted_ticket()) arbiter_.admit_waiter(step.admitted_ticket());
  run_scheduled_waiters();
  arbiter_.admit_deferred_waiters();
  tables_.totals.set_garbage_generation(tables_.totals.garbage_generation() +
                                        store_.get_garbage_log().finish_step());
}

void CommandExecutor::open_session(const SessionIdentity& identity) {
  effects_.has_open_or_end = true;
  const SessionId session_id = tables_.totals.last_session_id() + 1;
  if (tables_.sessions.get_sessions().size() >= limits_.max_session_count ||
      tables_.sessions.add(session_id, identity) == nullptr) {
    return;
  }
  tables_.totals.set_last_session_id(session_id);
  effects_.changed_session_ids.insert(session_id);
}

void CommandExecutor::end_session(const proto::FileCommand::EndSession& end) {
  if (tables_.sessions.find(end.session_id()) == nullptr) return;
  arbiter_.remove_session(
      end.session_id(),
      {.time = has_feature(CommandFeature::kLossTimes) ? &time_ : nullptr,
       .should_record_session = has_feature(CommandFeature::kLostSessionIds),
       .synced_inode_ids = {end.synced_inode_ids().begin(), end.synced_inode_ids().end()}});
  if (tables_.capabilities.count_holders(end.session_id()) > 0) {
    tables_.sessions.find(end.session_id())->unfinished_end = end;
    abort_transactions(end.session_id());
    effects_.changed_session_ids.insert(end.session_id());
    return;
  }
  send_lock_events(tables_.locks.remove_session(end.session_id()));
  abort_transactions(end.session_id());
  tables_.scopes.remove_session(end.session_id());
  tables_.sessions.remove(end.session_id());
  if (end.is_eviction()) tables_.totals.set_eviction_count(tables_.totals.eviction_count() + 1);
  effects_.changed_session_ids.insert(end.session_id());
  effects_.has_open_or_end = true;
}

void CommandExecutor::accept_request(const proto::FileCommand::Request& logged) {
  const Request& request = logged.request();
  Session* session = tables_.sessions.find(logged.session_id());
  if (session == nullptr || session->unfinished_end) return;
  if (!is_unsequenced_lookup(request)) {
    if (request.sequence() != session->accepted_request_sequence + 1) return;
    session->accepted_request_sequence = request.sequence();
    add_declared_holders(session->id, request);
  }
  session->events.acknowledge(request.acknowledged_event_sequence());
  if (!is_bare_declaration(request)) effects_.changed_session_ids.insert(session->id);

  const Result<void> result = logged.oversized_bytes() == 0
                                  ? start_operation(*session, request)
                                  : make_error(ErrorCode::kInvalidArgument,
                                               "the request has size={}, above the limit of {}",
                                               logged.oversized_bytes(), kMaxRequestBytes);
  if (!result) send_error(session->id, request.sequence(), result.error());
  release_chunks(store_, *session, request);
}

Result<void> CommandExecutor::start_operation(const Session& session, const Request& request) {
  if (request.has_refusal()) {
    return make_error(static_cast<ErrorCode>(request.refusal().error_code()), "{}",
                      request.refusal().error_message());
  }
  if (request.has_commit()) return commit(session, request);
  if (const InodeId inode_id = request.rename().committed_inode_id();
      inode_id != 0 && has_feature(CommandFeature::kReleasingCommits) &&
      tables_.capabilities.find_intent(session.id, inode_id) != nullptr) {
    return make_error(ErrorCode::kLostWrite, "committed_inode_id={} has uncommitted writes",
                      inode_id);
  }
  if (request.create().batched_inode_id() != 0) return execute_batched_create(session, request);
  if (request.has_inherit()) return inherit_files(session, request);
  if (request.has_end_create_batch()) {
    end_create_batch(session, request);
    return {};
  }
  if (request.has_lock()) {
    proto::LockOperation lock = request.lock();
    if (!has_feature(CommandFeature::kLockQueries)) lock.clear_queries_holder();
    send_lock_events(tables_.locks.execute(session.id, request.sequence(), lock));
    return {};
  }
  if (request.has_answer_lock_query()) {
    send_lock_events(tables_.locks.answer_query(session.id, request.answer_lock_query()));
    return {};
  }
  if (request.has_cancel_lock_wait()) {
    send_lock_events(tables_.locks.cancel_wait(session.id, request.cancel_lock_wait()));
    return {};
  }
  if (request.has_report_close()) {
    close_write_once_file(session.id, request.report_close().inode_id());
    if (has_reply(request)) send_reply(session.id, request.sequence(), {});
    return {};
  }
  if (!has_reply(request)) {
    if (request.has_acknowledge_revoke()) {
      fail_refused_waiters(session.id, request.acknowledge_revoke());
      arbiter_.acknowledge_revoke(session.id, request.acknowledge_revoke());
    }
    if (request.has_answer_attribute_query())
      answer_attribute_query(session, request.answer_attribute_query());
    if (request.has_cancel_change())
      cancel_change(session.id, request.cancel_change().request_sequence());
    if (request.report_no_space().permits_lock()) {
      exempt_holder_from_lock(session.id, request.report_no_space().inode_id());
    } else if (request.has_report_no_space()) {
      fail_waiters(session.id, request.report_no_space());
    }
    for (const proto::ReleaseOperation::Item& item : request.release().items()) {
      arbiter_.release(session.id, request.acknowledged_event_sequence(), item);
    }
    return {};
  }

  const size_t waiter_count = tables_.waiters.count_waiters(session.id);
  if (waiter_count >= kMaxWaitingRequests ||
      session.events.get_retained_bytes() >= limits_.max_retained_event_bytes) {
    return make_error(ErrorCode::kOverloaded,
                      "session_id={} has waiting_request_count={} (limit {}) and "
                      "unacknowledged_event_bytes={} (limit {})",
                      session.id, waiter_count, kMaxWaitingRequests,
                      session.events.get_retained_bytes(), limits_.max_retained_event_bytes);
  }
  if (request.has_copy() && has_feature(CommandFeature::kCopies)) {
    return execute_copy(session, request);
  }
  if (request.has_list_losses()) {
    send_reply(session.id, request.sequence(), list_losses(store_, session, request.list_losses()));
    return {};
  }
  if (request.has_grant_directories()) {
    send_reply(session.id, request.sequence(),
               grant_directories(store_, tables_, limits_, arbiter_, session,
                                 request.grant_directories()));
    return {};
  }
  tables_.totals.set_last_ticket(tables_.totals.last_ticket() + 1);
  Waiter waiter{
      .ticket = tables_.totals.last_ticket(), .session_id = session.id, .request = request};
  if (changes_entries(request)) {
    waiter.request.set_records_links(has_feature(CommandFeature::kLinkRecords));
  }
  if (has_feature(CommandFeature::kTrash)) {
    CAPFS_RETURN_IF_ERROR(prepare_trash_request(time_, waiter.request));
    waiter.request.set_reviews_retention(
        has_feature(CommandFeature::kRetentionReviews) &&
        (request.has_remove() || request.has_rename() || request.has_trash()));
    if (request.has_trash()) {
      CAPFS_RETURN_IF_ERROR(check_waiting_size(request));
      return begin_transaction(std::move(waiter));
    }
  }
  return run_or_enqueue(std::move(waiter));
}

Result<void> CommandExecutor::commit(const Session& session, const Request& request) {
  const proto::CommitOperation& operation = request.commit();
  const InodeId inode_id = operation.inode_id();
  Holder holder = tables_.capabilities.find_holder(session.id, inode_id).value_or(Holder{});
  if (!has_bits(holder.bits, kWrite)) {
    CAPFS_RETURN_IF_ERROR(store_.get_inode(inode_id));
    return make_error(
        ErrorCode::kCapabilityNotHeld,
        "commit rejected: session_id={} has bits={:#x} on inode_id={}, without kWrite", session.id,
        holder.bits, inode_id);
  }
  CAPFS_RETURN_IF_ERROR(check_commit_permissions(store_, request));
  CAPFS_RETURN_IF_ERROR(check_unreleased_chunks(session, operation));
  const Waiter* truncation =
      operation.serves_truncation() ? find_servable_truncation(session.id, inode_id) : nullptr;
  proto::CommitOperation truncating_commit;
  if (truncation != nullptr) {
    truncating_commit = operation;
    truncating_commit.set_truncate_size(truncation->request.acquire().truncate_size());
    *truncating_commit.mutable_modification_time() = time_;
  }
  CAPFS_ASSIGN_OR_RETURN(
      const proto::Attributes inode,
      apply_commit(store_, session.id, session.chunk_watermark,
                   truncation != nullptr ? truncating_commit : operation, format_version_));
  if (!operation.lost_ranges().empty()) store_.record_loss(session.identity.mount_id(), inode_id);
  tables_.capabilities.set_intent(session.id, inode_id, RangeSet(operation.intent()));
  if (operation.releases_write_bits() && has_feature(CommandFeature::kReleasingCommits)) {
    arbiter_.release_write_bits(session.id, operation, request.acknowledged_event_sequence());
  } else if (holder.revoke && has_bits(holder.revoke->revoked_bits, kWrite)) {
    // Without a revoke, the client may resume its writes: a report can void its release.
    holder.revoke->final_size = std::min(operation.final_size(), kMaxFileSize);
    tables_.capabilities.set_holder(session.id, inode_id, holder);
    effects_.staged_inode_ids.push_back(inode_id);
  }
  const auto send_result = [&](const Session& receiver, uint64_t request_sequence) {
    proto::OperationReply reply = make_inode_reply(arbiter_.report_inode(receiver, inode, 0));
    if (truncating_commit.has_truncate_size())
      reply.set_truncated_size(truncating_commit.truncate_size());
    send_reply(receiver.id, request_sequence, std::move(reply));
  };
  send_result(session, request.sequence());
  if (truncation != nullptr) {
    const Waiter waiter = arbiter_.remove_waiter(truncation->ticket);
    send_result(*tables_.sessions.find(waiter.session_id), waiter.request.sequence());
  }
  return {};
}

void CommandExecutor::answer_attribute_query(const Session& session,
                                             const proto::AttributeQueryAnswer& answer) {
  Result<proto::Attributes> inode = store_.get_inode(answer.inode_id());
  if (!inode) return;
  add_uncommitted_writes(answer, *inode);
  for (const Waiter& waiter : arbiter_.accept_attribute_query_answer(session.id, answer)) {
    const Session& reader = *tables_.sessions.find(waiter.session_id);
    send_reply(reader.id, waiter.request.sequence(),
               make_inode_reply(arbiter_.report_inode(reader, *inode, 0)));
  }
}

void CommandExecutor::fail_refused_waiters(SessionId holder_id,
                                           const proto::RevokeAcknowledgement& acknowledgement) {
  const bool refuses_execution =
      acknowledgement.has_writable_handle() && acknowledgement.last_execution_ticket() != 0;
  if (!acknowledgement.refuses_write() && !refuses_execution) return;
  const InodeId inode_id = acknowledgement.inode_id();
  const auto holder = tables_.capabilities.find_holder(holder_id, inode_id);
  if (!holder || !holder->revoke ||
      holder->revoke->event_sequence != acknowledgement.revoke_event_sequence()) {
    return;
  }
  const bool refuses_write = acknowledgement.refuses_write();
  const Error error{ErrorCode::kProgramRunning,
                    fmt::format("session_id={} {} inode_id={}", holder_id,
                                refuses_write ? "executes" : "has a writable handle of", inode_id)};
  const std::set<Ticket> tickets = tables_.waiters.get_tickets(
      {inode_id, refuses_write ? Access::kWriteData : Access::kReadData});
  for (const Ticket ticket : tickets) {
    const Waiter& candidate = tables_.waiters.get_waiters().at(ticket);
    const bool is_refused = refuses_write || (candidate.request.acquire().is_for_execution() &&
                                              ticket <= acknowledgement.last_execution_ticket());
    if (!is_refused || candidate.session_id == holder_id) continue;
    const Waiter waiter = arbiter_.remove_waiter(ticket);
    send_error(waiter.session_id, waiter.request.sequence(), error);
  }
}

void CommandExecutor::cancel_change(SessionId session_id, uint64_t request_sequence) {
  const Error error{ErrorCode::kInterrupted,
                    fmt::format("request_sequence={} was cancelled", request_sequence)};
  for (const Ticket ticket : tables_.waiters.list_tickets(session_id)) {
    if (tables_.transactions.find_lock(ticket) == nullptr &&
        tables_.waiters.get_waiters().at(ticket).request.sequence() == request_sequence) {
      arbiter_.remove_waiter(ticket);
      return send_error(session_id, request_sequence, error);
    }
  }
  for (const auto& [ticket, transaction] : tables_.transactions.get_transactions()) {
    if (transaction.session_id() == session_id &&
        transaction.request().sequence() == request_sequence && !transaction.has_decision()) {
      // Its locks are released like those of any attempt that has ended.
      tables_.transactions.remove_transaction(Ticket{ticket});
      effects_.has_transaction_change = true;
      return send_error(session_id, request_sequence, error);
    }
  }
}

Result<void> CommandExecutor::run_or_enqueue(Waiter waiter) {
  CAPFS_RETURN_IF_ERROR(check_authorized_files(store_, waiter.request));
  if (const auto directory_id =
          find_foreign_batch(tables_.capabilities, waiter.session_id, waiter.request)) {
    waiter.claims = {{*directory_id, Access::kChangeEntries}};
    return enqueue_waiter(std::move(waiter));
  }
  const LocalView view(store_, tables_.transactions);
  Result<OperationPlan> local_plan = plan_operation(view, waiter.request, time_);
  if (const auto inode_id = view.get_frozen_inode_id())
    return wait_for_unlock(std::move(waiter), *inode_id);
  const bool needs_other_shards = local_plan ? local_plan->announced_retention_seconds > 0
                                             : has_error(local_plan, ErrorCode::kCrossShard);
  if (needs_other_shards && tables_.totals.has_other_shards() && changes_entries(waiter.request)) {
    CAPFS_RETURN_IF_ERROR(check_waiting_size(waiter.request));
    return begin_transaction(std::move(waiter));
  }
  CAPFS_ASSIGN_OR_RETURN(OperationPlan plan, std::move(local_plan));
  if (has_feature(CommandFeature::kLossTimes) && waiter.request.has_recover() &&
      waiter.request.recover().synced_session_id() == 0 && plan.inodes.front().is_modified) {
    proto::FileTime& time = *plan.inodes.front().attributes.mutable_modification_time();
    time.set_seconds(kRecoveredFileSeconds);
    time.clear_nanoseconds();
  }
  if (!has_feature(CommandFeature::kLinkedParents)) clear_parents_of_linked_files(plan);
  CAPFS_RETURN_IF_ERROR(check_pin_limit(waiter.session_id, plan));
  CAPFS_ASSIGN_OR_RETURN(const bool can_proceed, plan_write_once_access(waiter, plan));
  if (!can_proceed) return wait_for_event(std::move(waiter), {plan.inode_id, Access::kAwaitClose});
  waiter.claims.clear();
  for (const PlannedInode& inode : plan.inodes) {
    if (!inode.access) continue;
    if (request_unlogged_holders(waiter.session_id, inode.attributes, *inode.access)) {
      return wait_for_unlock(std::move(waiter), inode.attributes.inode_id());
    }
    const Claim claim{inode.attributes.inode_id(), *inode.access};
    if (const CapabilityBits granted_bits = get_granted_bits(claim.access); granted_bits != 0) {
      // An Acquire of bits that the session retains delays nobody, so it need not queue.
      const auto holder = tables_.capabilities.find_holder(waiter.session_id, claim.inode_id);
      if (holder && has_bits(holder->get_retained_bits(), granted_bits) &&
          !waiter.request.acquire().is_for_execution()) {
        continue;
      }
    }
    waiter.claims.push_back(claim);
  }
  if (const auto inode_id = find_lock_conflict(waiter, plan))
    return wait_for_unlock(std::move(waiter), *inode_id);
  if (arbiter_.can_run(waiter)) {
    execute_plan(waiter, std::move(plan));
    return {};
  }
  return enqueue_waiter(std::move(waiter));
}

Result<void> CommandExecutor::enqueue_waiter(Waiter waiter) {
  CAPFS_RETURN_IF_ERROR(check_waiting_size(waiter.request));
  record_alternation(waiter);
  if (waiter.request.acquire().accepts_stage()) {
    effects_.staged_inode_ids.push_back(waiter.request.acquire().inode_id());
  }
  arbiter_.request_claims(waiter);
  tables_.waiters.add(std::move(waiter));
  return {};
}

Result<void> CommandExecutor::wait_for_event(Waiter waiter, Claim claim) {
  CAPFS_RETURN_IF_ERROR(check_waiting_size(waiter.request));
  waiter.claims = {claim};
  tables_.waiters.add(std::move(waiter));
  return {};
}

Result<void> CommandExecutor::check_pin_limit(SessionId session_id,
                                              const OperationPlan& plan) const {
  const CapabilityTable& capabilities = tables_.capabilities;
  if (capabilities.count_holders(session_id) < limits_.max_session_pin_count ||
      std::ranges::all_of(plan.inodes, [&](const PlannedInode& inode) {
        return capabilities.find_holder(session_id, inode.attributes.inode_id()).has_value();
      })) {
    return {};
  }
  return make_error(ErrorCode::kOverloaded, "session_id={} has reached the limit of {} pins",
                    session_id, limits_.max_session_pin_count);
}

void CommandExecutor::execute_plan(const Waiter& waiter, OperationPlan plan) {
  if (waiter.request.has_create() && is_write_once(plan.inodes.back().attributes)) {
    plan.inodes.back().attributes.set_creator_session_id(waiter.session_id);
  }
  if (waiter.request.has_acquire() && execute_mixed_access(waiter, plan.inodes.front().attributes))
    return;
  if (waiter.request.recover().has_truncate_size() && plan.inodes.front().is_modified) {
    proto::CommitOperation truncation;
    truncation.set_inode_id(plan.inode_id);
    truncation.set_truncate_size(waiter.request.recover().truncate_size());
    proto::Attributes& file = plan.inodes.front().attributes;
    Result<proto::Attributes> truncated =
        apply_valid_commit(store_, file, truncation, format_version_);
    if (!truncated)
      return send_error(waiter.session_id, waiter.request.sequence(), truncated.error());
    file = *std::move(truncated);
  }
  const Session& session = *tables_.sessions.find(waiter.session_id);
  store_.announce_retention(plan.announced_retention_seconds);
  for (const PlannedEntry& planned : plan.entries) {
    store_.put_entry(planned.parent_id, planned.entry);
    tables_.directory_changes.record_change(planned.parent_id, session.id);
  }
  proto::OperationReply reply =
      plan.error ? make_error_reply(*plan.error) : proto::OperationReply();
  reply.set_inode_id(plan.inode_id);
  reply.set_replaced_inode_id(plan.replaced_inode_id);
  for (const PlannedInode& inode : plan.inodes) {
    const InodeId inode_id = inode.attributes.inode_id();
    if (inode.is_modified) store_.put_inode(inode.attributes);
    CapabilityBits bits = arbiter_.select_grantable_bits(session.id, inode_id, inode.optional_bits);
    if (waiter.request.has_acquire()) bits |= get_granted_bits(*inode.access);
    *reply.add_inodes() = arbiter_.report_inode(session, inode.attributes, bits);
    if (waiter.request.has_create() && has_bits(bits, kWrite)) {
      RangeSet whole_file;
      whole_file.add(0, kUnboundedEnd);
      tables_.capabilities.set_intent(session.id, inode_id, std::move(whole_file));
    }
  }
  if (const auto& query = waiter.request.get_attributes(); query.reports_other_pins()) {
    reply.set_has_other_pins(
        !tables_.capabilities
             .find_holders(query.inode_id(), {.excluded_session_id = session.id, .max_count = 1})
             .empty());
    reply.set_has_blocked_change(has_blocked_change(query.inode_id()));
  }
  if (waiter.request.create().starts_batch()) start_create_batch(session.id, reply);
  if (const auto& lookup = waiter.request.lookup(); lookup.has_siblings() && !plan.error) {
    grant_siblings(store_, tables_, limits_, arbiter_, session, lookup, reply);
  }
  extend_scopes(waiter, plan);
  send_reply(session.id, waiter.request.sequence(), std::move(reply));
}

void CommandExecutor::run_scheduled_waiters() {
  while (const std::optional<Ticket> ticket = arbiter_.take_scheduled_ticket()) {
    ++effects_.waiter_check_count;
    const Waiter& waiter = tables_.waiters.get_waiters().at(*ticket);
    if (!arbiter_.can_run(waiter)) {
      arbiter_.request_claims(waiter);
      continue;
    }
    resume_waiter(*ticket);
  }
}

void CommandExecutor::resume_waiter(Ticket ticket) {
  Waiter waiter = arbiter_.remove_waiter(ticket);
  if (const proto::SavedTransactionLock* lock = tables_.transactions.find_lock(ticket)) {
    return grant_or_enqueue(*lock);
  }
  const SessionId session_id = waiter.session_id;
  const uint64_t request_sequence = waiter.request.sequence();
  // The namespace may have changed. With new claims, the request waits again under its ticket.
  const Result<void> result = run_or_enqueue(std::move(waiter));
  if (!result) send_error(session_id, request_sequence, result.error());
}

void CommandExecutor::send_reply(SessionId session_id, uint64_t request_sequence,
                                 proto::OperationReply reply) {
  reply.set_request_sequence(request_sequence);
  proto::SessionEvent event;
  *event.mutable_reply() = std::move(reply);
  arbiter_.send_event(session_id, std::move(event));
}

void CommandExecutor::send_lock_events(const LockTable::Events& events) {
  for (const auto& [session_id, event] : events) {
    // Other sessions must not bring an unresponsive holder to its limit. The requester cancels.
    if (event.has_lock_query() && tables_.sessions.find(session_id)->events.get_retained_bytes() >=
                                      limits_.max_retained_event_bytes / 2) {
      continue;
    }
    arbiter_.send_event(session_id, event);
  }
}

void CommandExecutor::send_error(SessionId session_id, uint64_t request_sequence,
                                 const Error& error) {
  send_reply(session_id, request_sequence, make_error_reply(error));
}

}  // namespace capfs::files
