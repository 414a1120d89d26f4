#include "fuse/abort_barrier.h"

#include "fuse/mount/page_eviction.h"

namespace capfs::fuse {

Task<> AbortBarrier::invalidate_inode(InodeId inode_id, CapabilityBits lost_bits) {
  co_await inner_.invalidate_inode(inode_id, lost_bits);
  co_await wait_if_aborted();
}

Task<> AbortBarrier::invalidate_shard(ShardId shard_id) {
  co_await inner_.invalidate_shard(shard_id);
  co_await wait_if_aborted();
}

void AbortBarrier::set_lease_deadline(ShardId shard_id, TimePoint deadline) {
  latest_deadline_ = std::max(latest_deadline_, deadline);
  inner_.set_lease_deadline(shard_id, deadline);
}

Task<> AbortBarrier::wait_if_aborted() {
  if (is_connected(connection_.get_device())) co_return;
  if (!std::exchange(has_started_expiry_, true)) tasks_.spawn(expire_caches());
  while (!has_finished_expiry_) co_await expiry_finished_.wait();
}

Task<> AbortBarrier::expire_caches() {
  constexpr Duration kPollInterval = 20ms;
  // The kernel has accepted no reply with a later timeout.
  const TimePoint deadline = latest_deadline_;
  if (!connection_.is_unmounted()) {
    tasks_.spawn(commit_buffered_writes());
    co_await run_offloaded(loop_, WorkKind::kCompute,
                           std::bind_front(&Watchdog::close_gate_if_aborted, &watchdog_));
    co_await run_offloaded(
        loop_, WorkKind::kCompute,
        std::bind_front(evict_cached_pages, connection_.get_mount().get_device_number()));
  }
  while (!connection_.is_unmounted() && loop_.get_time() < deadline) {
    co_await sleep_for(loop_, kPollInterval);
  }
  if (!connection_.is_unmounted() && !client_->list_mapped_inodes().empty()) {
    client_->abandon_sessions("the aborted FUSE connection may have discarded dirty mapped pages");
  }
  has_finished_expiry_ = true;
  expiry_finished_.notify_all();
}

// Saves them before the sessions may be abandoned. Client::shut_down() reports a loss.
Task<> AbortBarrier::commit_buffered_writes() {
  std::ignore = co_await client_->sync_all([]() -> Task<bool> { co_return true; });
}

}  // namespace capfs::fuse
