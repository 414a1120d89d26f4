#include "client/write/removal_monitor.h"

#include <absl/cleanup/cleanup.h>

#include "client/write/commit.h"

namespace capfs {
namespace {

constexpr Duration kPollInterval = 1s;
// Longer than the interval at which the requests that are queued before the removal fail.
constexpr int kMaxBlockedPollCount = 10;

}  // namespace

Task<Result<proto::OperationReply>> RemovalMonitor::run_removal(
    ShardId shard_id, InodeId parent_id, std::string name,
    Task<Result<proto::OperationReply>> change) {
  Cancellation* cancellation = co_await get_cancellation();
  const auto removal =
      std::make_shared<Removal>(Removal{shard_id, parent_id, std::move(name), cancellation});
  const absl::Cleanup finish_removal = [&removal] { removal->is_finished = true; };
  TaskScope timer;
  timer.spawn(start_monitoring(removal));
  Result<proto::OperationReply> reply = co_await change;
  removal->is_finished = true;
  // The reply reports the new link count, by which the flush discards unreachable writes.
  if (removal->file) co_await query_other_pins(removal->file);
  if (!removal->is_refused || !has_error(reply, ErrorCode::kInterrupted)) co_return reply;
  co_return make_error(ErrorCode::kNoSpace,
                       "the data servers have no space for the buffered writes of a file in "
                       "parent_id={}",
                       parent_id);
}

// The monitoring outlives the removal, so that its lookup is never destroyed while it runs.
Task<> RemovalMonitor::start_monitoring(std::shared_ptr<Removal> removal) {
  co_await sleep_for(loop_, kPollInterval);
  tasks_.spawn(monitor_removal(std::move(removal)));
}

Task<> RemovalMonitor::monitor_removal(std::shared_ptr<Removal> removal) {
  for (int blocked_count = 0; !removal->is_finished; co_await sleep_for(loop_, kPollInterval)) {
    if (std::ranges::none_of(inodes_.list_inodes(), &CachedInode::is_waiting_for_space)) continue;
    const Result<EntryResult> entry = co_await resolve_entry_(removal->parent_id, removal->name);
    if (removal->is_finished || !entry || !entry->attributes) continue;
    const InodePointer inode = inodes_.find_inode(entry->attributes->inode_id());
    if (!inode || !inode->is_waiting_for_space || get_shard_id(inode->id) == removal->shard_id) {
      continue;
    }
    if (inode->suspended_bits == kAllBits) {
      removal->file = inode;
      proto::SessionRequest request;
      request.mutable_report_no_space()->set_inode_id(inode->id);
      request.mutable_report_no_space()->set_permits_lock(true);
      inode->session.post(std::move(request));
    }
    if (++blocked_count >= kMaxBlockedPollCount && removal->cancellation != nullptr) {
      removal->is_refused = true;
      removal->cancellation->request_cancellation();
    }
  }
}

}  // namespace capfs
