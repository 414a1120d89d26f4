#include "metadata/files/leader/use_tracker.h"

#include <algorithm>

#include "protocol/file_time.h"

namespace capfs::files {
namespace {

constexpr int64_t kMaxStoredLagNs = Duration(std::chrono::hours(1)).count();
constexpr size_t kMaxRecentUseCount = 200'000;
// At most 2,560 inodes per second.
constexpr Duration kStepInterval = 100ms;
constexpr size_t kMaxStepInodeCount = 256;
// A shard gets about 100 reports per second at most.
constexpr Duration kReportIntervalPerSession = 10ms;
constexpr Duration kMinReportInterval = 500ms;

}  // namespace

proto::ReportUsesResponse UseTracker::record_uses(const proto::ReportUsesRequest& request) {
  const int64_t now_ns = context_.get_loop().get_wall_time_ns();
  for (const proto::ReportUsesRequest::Use& reported : request.uses()) {
    Use& use = get_use(reported.inode_id());
    use.time_ns = std::max(use.time_ns, now_ns - Duration(reported.age_ms() * 1ms).count());
    if (use.time_ns > use.covered_time_ns && unchecked_ids_.size() < kMaxRecentUseCount) {
      use.covered_time_ns = INT64_MAX;
      unchecked_ids_.push_back(reported.inode_id());
    }
  }
  if (!unchecked_ids_.empty() && tasks_.get_task_count() == 0) tasks_.spawn(log_uses());
  const auto session_count = std::ssize(state_.get_tables().sessions.get_sessions());
  proto::ReportUsesResponse response;
  response.set_interval_ms(
      std::max<Duration>(kMinReportInterval, kReportIntervalPerSession * session_count) / 1ms);
  return response;
}

void UseTracker::add_use_time(proto::Attributes& inode) const {
  for (const auto* uses : {&recent_uses_, &older_uses_}) {
    if (const auto position = uses->find(inode.inode_id()); position != uses->end()) {
      inode.set_use_time_ns(std::max(inode.use_time_ns(), position->second.time_ns));
    }
  }
}

UseTracker::Use& UseTracker::get_use(InodeId inode_id) {
  if (const auto recent = recent_uses_.find(inode_id); recent != recent_uses_.end()) {
    return recent->second;
  }
  const auto older = older_uses_.find(inode_id);
  const Use use = older == older_uses_.end() ? Use() : older->second;
  if (recent_uses_.size() == kMaxRecentUseCount) older_uses_ = std::exchange(recent_uses_, {});
  return recent_uses_[inode_id] = use;
}

Task<> UseTracker::log_uses() {
  while (!unchecked_ids_.empty()) {
    co_await sleep_for(context_.get_loop(), kStepInterval);
    proto::FileCommand::Step step;
    if (!co_await context_.run_with_store([&] { step = make_step(); })) co_return;
    while (step.has_record_uses() && !leader_.queue_step(step)) {
      co_await sleep_for(context_.get_loop(), kStepInterval);
    }
  }
}

proto::FileCommand::Step UseTracker::make_step() {
  proto::FileCommand::Step step;
  for (size_t count = 0; count < kMaxStepInodeCount && !unchecked_ids_.empty(); ++count) {
    const InodeId inode_id = unchecked_ids_.front();
    unchecked_ids_.pop_front();
    const Result<proto::Attributes> inode = state_.get_namespace().get_inode(inode_id);
    if (!inode) continue;
    Use& use = get_use(inode_id);
    // Only a use that was dropped from memory before its check has no time.
    if (use.time_ns == 0) use.time_ns = context_.get_loop().get_wall_time_ns();
    const proto::FileTime stored_time = get_last_use_time(*inode);
    if (is_earlier(stored_time, make_file_time(use.time_ns - kMaxStoredLagNs))) {
      proto::FileCommand::RecordUses::Use& logged = *step.mutable_record_uses()->add_uses();
      logged.set_inode_id(inode_id);
      logged.set_time_ns(use.time_ns);
      use.covered_time_ns = use.time_ns + kMaxStoredLagNs;
    } else {
      const std::chrono::seconds stored_seconds(
          std::min(stored_time.seconds(), Duration(use.time_ns) / 1s));
      use.covered_time_ns = Duration(stored_seconds).count() + kMaxStoredLagNs;
    }
  }
  return step;
}

}  // namespace capfs::files
