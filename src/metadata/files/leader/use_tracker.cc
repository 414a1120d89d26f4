#include "metadata/files/leader/use_tracker.h"

#include <sys/stat.h>

#include <algorithm>

#include "metadata/files/leader/queries.h"
#include "protocol/file_time.h"
#include "protocol/file_use.h"

namespace capfs::files {
namespace {

constexpr int64_t kMaxStoredLagNs = Duration(std::chrono::hours(1)).count();
constexpr size_t kMaxRecentUseCount = 200'000;
// Above it, clients keep their reports.
constexpr size_t kMaxUncheckedCount = 32'768;
constexpr size_t kMaxStepInodeCount = 512;
// At most 20,000 logged uses per second.
constexpr Duration kDelayPerLoggedUse = 50us;
constexpr Duration kMinStepInterval = 1ms;
constexpr Duration kRetryDelay = 100ms;
// A shard gets about 100 reports per second at most.
constexpr Duration kReportIntervalPerSession = 10ms;
constexpr Duration kMinReportInterval = 500ms;
// A collection takes at least one interval, which limits the rate of its reports.
constexpr Duration kPollIntervalPerSession = 200us;
constexpr Duration kMinPollInterval = 2ms;
constexpr Duration kCollectionCallDuration = 250ms;

// Saturates far from the limits of int64_t.
int64_t get_stored_time_ns(const proto::Attributes& inode) {
  constexpr int64_t kMaxSeconds = Duration::max() / 2s;
  const proto::FileTime time = get_last_use_time(inode);
  return Duration(std::clamp(time.seconds(), -kMaxSeconds, kMaxSeconds) * 1s).count() +
         time.nanoseconds();
}

tl::unexpected<Error> make_term_error() {
  return make_error(ErrorCode::kNotLeader, "the term has ended");
}

}  // namespace

void UseTracker::start_term() {
  term_ = std::make_unique<Term>();
  term_->forgotten_time_ns = context_.get_loop().get_wall_time_ns();
  const proto::FileServiceTotals& totals = state_.get_tables().totals;
  const proto::UseLosses& losses = totals.use_losses();
  if (losses.recorded_end_count() < losses.unreported_end_count()) {
    // Only an earlier leader knew the files of those sessions.
    get_next_record().set_lost_time_ns(losses.last_end_time_ns());
    get_next_record().set_recorded_end_count(losses.unreported_end_count());
  } else if (!totals.has_use_losses() && totals.last_session_id() != 0) {
    get_next_record();  // The first command after an upgrade starts the tracking.
  }
  start_logging();
}

void UseTracker::end_term() {
  term_.reset();
  ++ended_term_count_;
  changed_.notify_all();
}

void UseTracker::handle_effects(const CommandEffects& effects) {
  if (!term_) return;
  for (const UnreportedEnd& end : effects.unreported_ends) {
    UnreportedUses& uses = term_->unreported_uses.emplace_back(UnreportedUses{.end = end});
    const auto granted_ids = leader_.list_unlogged_grants(end.session_id);
    uses.includes_entries = !granted_ids;
    if (granted_ids) std::ranges::copy(*granted_ids, std::back_inserter(uses.end.inode_ids));
    start_logging();
  }
  if (effects.has_open_or_end) {
    for (const SessionId session_id : effects.changed_session_ids) {
      if (state_.get_tables().sessions.find(session_id) == nullptr) {
        term_->completed_rounds.erase(session_id);
      }
    }
  }
  if (effects.has_use_record) {
    term_->is_step_pending = false;
    changed_.notify_all();
  }
}

Task<Result<proto::ReportUsesResponse>> UseTracker::record_uses(RequestContext caller,
                                                                proto::ReportUsesRequest request) {
  const int64_t now_ns = context_.get_loop().get_wall_time_ns();
  CAPFS_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
  CAPFS_CO_RETURN_IF_ERROR(leader_.authenticate(caller.peer, request.session()));
  if (!term_) co_return make_term_error();
  if (term_->unchecked_ids.size() >= kMaxUncheckedCount) {
    co_return make_error(ErrorCode::kOverloaded, "shard_id={} has unchecked_use_count={}",
                         context_.get_shard_id(), term_->unchecked_ids.size());
  }
  for (const proto::ReportUsesRequest::Use& reported : request.uses()) {
    add_use(reported.inode_id(), now_ns - Duration(reported.age_ms() * 1ms).count());
  }
  const int64_t lost_time_ns = request.has_lost_uses() ? now_ns : 0;
  if (lost_time_ns != 0) {
    get_next_record().set_lost_time_ns(std::max(get_next_record().lost_time_ns(), lost_time_ns));
  }
  start_logging();

  const uint64_t queued_count = term_->queued_count;
  const uint64_t initial_term_count = ended_term_count_;
  while (term_->checked_count < queued_count ||
         state_.get_tables().totals.use_losses().lost_time_ns() < lost_time_ns) {
    co_await changed_.wait();
    if (ended_term_count_ != initial_term_count) co_return make_term_error();
  }
  CAPFS_CO_RETURN_IF_ERROR(leader_.authenticate(caller.peer, request.session()));
  if (const uint64_t round = request.completed_round();
      round != 0 && round >= term_->first_round && round <= term_->last_round) {
    uint64_t& completed_round = term_->completed_rounds[request.session().session_id()];
    completed_round = std::max(completed_round, round);
  }
  const auto session_count = std::ssize(state_.get_tables().sessions.get_sessions());
  proto::ReportUsesResponse response;
  response.set_interval_ms(
      std::max<Duration>(kMinReportInterval, kReportIntervalPerSession * session_count) / 1ms);
  co_return response;
}

Task<Result<proto::CollectUsesResponse>> UseTracker::collect_uses(
    RequestContext /*caller*/, proto::CollectUsesRequest request) {
  CAPFS_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
  if (!term_) co_return make_term_error();
  EventLoop& loop = context_.get_loop();
  proto::CollectUsesResponse response;
  response.set_wall_time_ns(loop.get_wall_time_ns());
  if (request.reads_only_time()) co_return response;
  if (term_->first_round == 0) {
    // The rounds of other terms are outside this range.
    term_->last_round = loop.generate_random() / 2;
    term_->first_round = term_->last_round + 1;
  }
  const bool is_repeated =
      request.round() >= term_->first_round && request.round() <= term_->last_round;
  response.set_round(is_repeated ? request.round() : ++term_->last_round);

  proto::UseCollectionNotice notice;
  notice.set_shard_id(context_.get_shard_id());
  notice.set_round(term_->last_round);
  for (const SessionId session_id : list_awaited_sessions(response.round())) {
    if (const std::optional<ConnectionId> connection_id = leader_.find_connection(session_id)) {
      context_.get_endpoint().send(*connection_id, notice);
    }
  }
  const FileTables& tables = state_.get_tables();
  const uint64_t initial_term_count = ended_term_count_;
  const TimePoint deadline = loop.get_time() + kCollectionCallDuration;
  do {
    const auto session_count = std::ssize(tables.sessions.get_sessions());
    co_await sleep_for(loop, kMinPollInterval + (kPollIntervalPerSession * session_count));
    if (ended_term_count_ != initial_term_count) co_return make_term_error();
    const std::vector<SessionId> awaited_ids = list_awaited_sessions(response.round());
    const proto::UseLosses& losses = tables.totals.use_losses();
    response.set_awaited_session_id(awaited_ids.empty() ? 0 : awaited_ids.front());
    response.set_is_complete(awaited_ids.empty() &&
                             losses.recorded_end_count() == losses.unreported_end_count());
  } while (!response.is_complete() && loop.get_time() < deadline);
  co_return response;
}

Result<void> UseTracker::add_use_times(proto::ReadInodesResponse& response) const {
  if (!term_) return make_term_error();
  const FileTables& tables = state_.get_tables();
  const proto::UseLosses& losses = tables.totals.use_losses();
  const int64_t now_ns = context_.get_loop().get_wall_time_ns();
  int64_t lost_time_ns = tables.totals.has_use_losses() ? losses.lost_time_ns() : now_ns;
  if (losses.recorded_end_count() < losses.unreported_end_count()) {
    lost_time_ns = std::max(lost_time_ns, losses.last_end_time_ns());
  }
  for (proto::Attributes& inode : *response.mutable_inodes()) {
    int64_t bound_ns = std::max(lost_time_ns, std::min(get_stored_time_ns(inode) + kMaxStoredLagNs,
                                                       term_->forgotten_time_ns));
    if (S_ISDIR(inode.mode())) {
      bound_ns = 0;
    } else if (!has_reported_uses(inode) && tables.capabilities.is_pinned(inode.inode_id())) {
      bound_ns = now_ns;
    }
    response.add_use_time_bounds_ns(bound_ns);
    for (const auto* uses : {&term_->recent_uses, &term_->older_uses}) {
      if (const auto position = uses->find(inode.inode_id()); position != uses->end()) {
        inode.set_use_time_ns(std::max(inode.use_time_ns(), position->second.time_ns));
      }
    }
  }
  return {};
}

UseTracker::Use& UseTracker::get_use(InodeId inode_id) {
  if (const auto recent = term_->recent_uses.find(inode_id); recent != term_->recent_uses.end()) {
    return recent->second;
  }
  const auto older = term_->older_uses.find(inode_id);
  const Use use = older == term_->older_uses.end() ? Use() : older->second;
  if (term_->recent_uses.size() == kMaxRecentUseCount) {
    for (const auto& [dropped_id, dropped] : term_->older_uses) {
      term_->forgotten_time_ns = std::max(term_->forgotten_time_ns, dropped.time_ns);
    }
    term_->older_uses = std::exchange(term_->recent_uses, {});
  }
  return term_->recent_uses[inode_id] = use;
}

void UseTracker::add_use(InodeId inode_id, int64_t time_ns) {
  Use& use = get_use(inode_id);
  use.time_ns = std::max(use.time_ns, time_ns);
  if (use.time_ns <= use.covered_time_ns) return;
  use.covered_time_ns = INT64_MAX;
  term_->unchecked_ids.push_back(inode_id);
  ++term_->queued_count;
}

proto::FileCommand::RecordUses& UseTracker::get_next_record() {
  return term_->next_record ? *term_->next_record : term_->next_record.emplace();
}

std::vector<SessionId> UseTracker::list_awaited_sessions(uint64_t round) const {
  std::vector<SessionId> session_ids;
  for (const auto& [session_id, session] : state_.get_tables().sessions.get_sessions()) {
    if (!session.identity.reports_uses() || session.unfinished_end) continue;
    const auto completed = term_->completed_rounds.find(session_id);
    if (completed == term_->completed_rounds.end() || completed->second < round) {
      session_ids.push_back(session_id);
    }
  }
  return session_ids;
}

void UseTracker::start_logging() {
  if (term_->tasks.get_task_count() == 0) term_->tasks.spawn(log_uses());
}

Task<> UseTracker::log_uses() {
  EventLoop& loop = context_.get_loop();
  Duration delay = kMinStepInterval;
  while (!term_->unchecked_ids.empty() || !term_->unreported_uses.empty() || term_->next_record) {
    co_await sleep_for(loop, delay);
    proto::FileCommand::Step step;
    uint64_t checked_count = 0;
    if (!co_await context_.run_with_store([&] {
          queue_unreported_uses();
          step = make_step();
          checked_count = term_->queued_count - term_->unchecked_ids.size();
        })) {
      co_return;
    }
    if (step.has_record_uses()) {
      while (!leader_.queue_step(step)) co_await sleep_for(loop, kRetryDelay);
      term_->is_step_pending = true;
      while (term_->is_step_pending) co_await changed_.wait();
    }
    term_->checked_count = checked_count;
    changed_.notify_all();
    delay = kMinStepInterval + (kDelayPerLoggedUse * step.record_uses().uses_size());
  }
}

void UseTracker::queue_unreported_uses() {
  if (term_->unreported_uses.empty()) return;
  UnreportedUses& uses = term_->unreported_uses.front();
  std::vector<InodeId>& inode_ids = uses.end.inode_ids;
  if (inode_ids.empty() && uses.pending_pages.empty()) {
    if (term_->checked_count < uses.queued_count) return;
    get_next_record().set_recorded_end_count(uses.end.sequence);
    term_->unreported_uses.pop_front();
    return;
  }
  if (term_->unchecked_ids.size() >= kMaxUncheckedCount / 2) return;
  for (size_t count = 0; count < kMaxStepInodeCount && !inode_ids.empty(); ++count) {
    const Result<proto::Attributes> inode = state_.get_namespace().get_inode(inode_ids.back());
    inode_ids.pop_back();
    if (!inode) continue;
    if (!S_ISDIR(inode->mode())) {
      add_use(inode->inode_id(), uses.end.time_ns);
    } else if (uses.includes_entries) {
      uses.pending_pages.emplace_back().set_directory_id(inode->inode_id());
    }
  }
  if (inode_ids.empty() && !uses.pending_pages.empty()) {
    proto::ScanDirectoryRequest& request = uses.pending_pages.back();
    const proto::ScanDirectoryResponse page = scan_directory(state_, request);
    for (const proto::DirectoryEntry& entry : page.entries()) {
      if (!S_ISDIR(entry.type())) add_use(entry.inode_id(), uses.end.time_ns);
      request.set_after_name(entry.name());
    }
    if (page.is_last_page()) uses.pending_pages.pop_back();
  }
  uses.queued_count = term_->queued_count;
}

proto::FileCommand::Step UseTracker::make_step() {
  proto::FileCommand::Step step;
  if (auto record = std::exchange(term_->next_record, std::nullopt)) {
    *step.mutable_record_uses() = *std::move(record);
  }
  for (size_t count = 0; count < kMaxStepInodeCount && !term_->unchecked_ids.empty(); ++count) {
    const InodeId inode_id = term_->unchecked_ids.front();
    term_->unchecked_ids.pop_front();
    const Result<proto::Attributes> inode = state_.get_namespace().get_inode(inode_id);
    Use& use = get_use(inode_id);
    // Only a use that was dropped from memory before its check has no time.
    if (use.time_ns == 0) use.time_ns = context_.get_loop().get_wall_time_ns();
    // A modification time in the future may be set back, which sets the change time.
    const int64_t stored_time_ns =
        inode ? std::min(get_stored_time_ns(*inode), use.time_ns) : use.time_ns;
    use.covered_time_ns = stored_time_ns + kMaxStoredLagNs;
    if (use.time_ns <= use.covered_time_ns) continue;
    proto::FileCommand::RecordUses::Use& logged = *step.mutable_record_uses()->add_uses();
    logged.set_inode_id(inode_id);
    logged.set_time_ns(use.time_ns);
    use.covered_time_ns = use.time_ns + kMaxStoredLagNs;
  }
  return step;
}

}  // namespace capfs::files
