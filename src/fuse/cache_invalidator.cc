#include "fuse/cache_invalidator.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>

namespace capfs::fuse {

// The invalidation calls for one node that are still awaited.
struct PageInvalidation {
  explicit PageInvalidation(EventLoop& loop) : completion(loop) {}

  void complete_if_idle() const {
    if (calls.empty()) completion.set_value();
  }

  std::map<uint64_t, PageRange> calls;
  uint64_t next_call_id = 0;
  bool has_started_calls = false;
  Promise<> completion;
};

namespace {

// The kernel invalidates 4 to 6 GiB per second, and has a fifth of the lease for it.
constexpr uint64_t kPageBytesPerLeaseSecond = 200 * kMiB;
// The fixed cost of invalidating a node, in the unit of the page budget.
constexpr uint64_t kNodeCostBytes = 256 * kKiB;
constexpr size_t kMaxConcurrentInvalidations = 16;
// Each thread beyond the concurrent invalidations is blocked by a different deferred READ, and the
// kernel sends at most 65535 of them in the background.
constexpr size_t kMaxBlockingThreads = size_t{1} << 17;
constexpr Duration kBlockingTruncationTimeout = 250ms;

// Invalidation would write each dirty page with its own synchronous request.
bool start_write_back(int descriptor) {
  return sync_file_range(descriptor, 0, 0, SYNC_FILE_RANGE_WRITE) == 0;
}

// Another thread may have unmapped a page and not yet flushed the TLBs, and our invalidation skips
// such a page. That thread holds i_mmap_rwsem for reading, and mmap() takes it for writing.
bool wait_for_concurrent_unmapping(int descriptor) {
  void* address = mmap(nullptr, 1, PROT_READ, MAP_PRIVATE, descriptor, 0);
  return address != MAP_FAILED && munmap(address, 1) == 0;
}

// The kernel discards a GETATTR reply if it has applied another one, even an older one, since it
// sent the request. So this repeats the request until the kernel's size equals that of a reply.
bool fetch_size(int descriptor) {
  constexpr int kMaxAttemptCount = 100;
  for (int attempt_count = 0; attempt_count < kMaxAttemptCount; ++attempt_count) {
    struct statx fetched{};
    struct statx cached{};
    if (statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_SIZE, &fetched) != 0 ||
        statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_SIZE, &cached) != 0) {
      return false;
    }
    if (cached.stx_size == fetched.stx_size) return true;
  }
  return false;
}

// The kernel sends LSEEK under the inode lock, and the daemon refuses a negative offset at once.
bool acquire_inode_lock(int descriptor) {
  return lseek(descriptor, -1, SEEK_DATA) < 0 && errno == ENXIO;
}

}  // namespace

CacheInvalidator::CacheInvalidator(EventLoop& loop, int device, NodeTable& nodes,
                                   EntryCache& entries, NodeOpener& opener, Watchdog& watchdog,
                                   Metrics& metrics, Duration lease_duration)
    : loop_(loop),
      device_(device),
      nodes_(nodes),
      entries_(entries),
      opener_(opener),
      watchdog_(watchdog),
      page_budget_bytes_(std::max<uint64_t>(lease_duration / 1ms, 100) * kPageBytesPerLeaseSecond /
                         1000),
      barrier_timeout_(lease_duration / 10),
      page_gauge_(metrics.add_gauge("capfs_fuse_page_bytes",
                                    "Upper bound of the kernel's page cache for the mount")),
      invalidation_counter_(metrics.add_counter("capfs_fuse_page_invalidations_total",
                                                "Page invalidations of one kernel inode")),
      split_counter_(metrics.add_counter("capfs_fuse_invalidation_splits_total",
                                         "Invalidation calls restarted around a deferred READ")),
      missed_barrier_counter_(metrics.add_counter(
          "capfs_fuse_missed_barriers_total", "Mapping barriers that were replaced by a delay")),
      invalidation_ended_(loop),
      invalidation_slots_(loop, kMaxConcurrentInvalidations),
      blocking_pool_(std::make_unique<ThreadPool>("fuse-invalidate", kMaxBlockingThreads)) {}

Task<> CacheInvalidator::invalidate_inode(InodeId inode_id, CapabilityBits lost_bits) {
  co_await revoke_nodes(nodes_.get_inode_nodes(inode_id), lost_bits);
  co_await entries_.invalidate_inode(inode_id, lost_bits);
}

Task<> CacheInvalidator::invalidate_shard(ShardId shard_id) {
  const TimePoint deadline = watchdog_.get_deadline(shard_id);
  co_await revoke_nodes(nodes_.get_watched_shard_nodes(shard_id), kAllBits);
  if (watchdog_.get_deadline(shard_id) == deadline) {
    watchdog_.set_deadline(shard_id, TimePoint::max());
  }
}

void CacheInvalidator::invalidate_attributes(InodeId inode_id) {
  for (const NodePointer& node : nodes_.get_inode_nodes(inode_id)) {
    invalidate_cached_attributes(*node);
  }
}

void CacheInvalidator::set_lease_deadline(ShardId shard_id, TimePoint deadline) {
  watchdog_.set_deadline(shard_id, deadline);
}

void CacheInvalidator::report_page_loss() {
  if (watchdog_.take_discarded_pages()) page_loss_handler_();
}

// A needless invalidation would discard the reply to a waiting GETATTR.
void CacheInvalidator::invalidate_cached_attributes(Node& node) {
  if (!std::exchange(node.has_cached_attributes, false)) return;
  invalidate_node_attributes(device_, node.id);
  nodes_.update_watchdog(node);
}

Task<> CacheInvalidator::revoke_nodes(std::vector<NodePointer> nodes, CapabilityBits lost_bits) {
  std::vector<Task<>> tasks;
  for (const NodePointer& node : nodes) {
    invalidate_cached_attributes(*node);
    const CapabilityBits required_bits = node->is_writable ? kCache | kBuffer : kCache;
    if (node->has_pages() && (lost_bits & required_bits) != 0) tasks.push_back(revoke_pages(node));
  }
  if (!tasks.empty()) co_await wait_for_all(loop_, std::move(tasks));
}

Task<> CacheInvalidator::revoke_pages(NodePointer node) {
  TaskScope scope;
  if (node->is_writable) scope.spawn(fail_blocking_truncations(node));
  co_await invalidate_pages(node);
}

// The truncation waits for the revoke, the revoke for the dirty pages, and those for the
// truncation.
Task<> CacheInvalidator::fail_blocking_truncations(NodePointer node) {
  while (true) {
    co_await sleep_for(loop_, kBlockingTruncationTimeout);
    if (node->pending_truncation != nullptr) node->pending_truncation->reply_status(EINTR);
  }
}

Task<> CacheInvalidator::invalidate_pages(NodePointer node, PageRange range) {
  while (node->invalidation) co_await invalidation_ended_.wait();
  if (!node->has_pages()) co_return;
  const auto invalidation = std::make_shared<PageInvalidation>(loop_);
  node->invalidation = invalidation;
  invalidation_counter_.Increment();
  const Semaphore::Permit slot = co_await invalidation_slots_.acquire();

  // A mapping keeps its descriptor open.
  const bool is_whole_file = range == PageRange{};
  if (is_whole_file && node->is_writable && node->open_count > 0) {
    co_await run_with_descriptor(node->id, start_write_back);
  }
  start_calls(*node, range);
  invalidation->has_started_calls = true;
  invalidation->complete_if_idle();
  co_await invalidation->completion.wait();
  if (node->open_count > 0) co_await run_barrier(node->id);

  report_page_loss();
  if (is_whole_file) drop_page_accounting(*node);
  node->invalidation = nullptr;
  invalidation_ended_.notify_all();
}

Task<> CacheInvalidator::invalidate_sibling_pages(NodePointer node, bool only_writable_nodes) {
  std::vector<Task<>> tasks;
  for (Node* sibling : node->group->nodes) {
    if (sibling != node.get() && sibling->has_pages() &&
        (sibling->is_writable || !only_writable_nodes)) {
      tasks.push_back(invalidate_pages(sibling->shared_from_this()));
    }
  }
  if (!tasks.empty()) co_await wait_for_all(loop_, std::move(tasks));
}

void CacheInvalidator::start_calls(Node& node, PageRange range) {
  RangeSet unlocked_ranges;
  unlocked_ranges.add(range.begin, range.end);
  for (const auto& [unique, read] : node.deferred_reads)
    unlocked_ranges.remove(read.begin, read.end);
  for (const proto::ByteRange& bytes : unlocked_ranges.serialize()) {
    const PageRange part{bytes.begin(), bytes.end()};
    const uint64_t call_id = node.invalidation->next_call_id++;
    node.invalidation->calls.emplace(call_id, part);
    blocking_pool_->submit(
        [this, node_id = node.id, part, call_id, invalidation = node.invalidation]() mutable {
          invalidate_node_pages(device_, node_id, part);
          loop_.dispatch([call_id, invalidation = std::move(invalidation)] {
            invalidation->calls.erase(call_id);
            invalidation->complete_if_idle();
          });
        });
  }
}

void CacheInvalidator::defer_read(Node& node, uint64_t unique, PageRange range) {
  node.deferred_reads.emplace(unique, range);
  if (!node.invalidation || !node.invalidation->has_started_calls) return;
  std::vector<PageRange> blocked_ranges;
  std::erase_if(node.invalidation->calls, [&](const auto& call) {
    if (call.second.overlaps(range)) blocked_ranges.push_back(call.second);
    return call.second.overlaps(range);
  });
  split_counter_.Increment(static_cast<double>(blocked_ranges.size()));
  for (const PageRange& blocked_range : blocked_ranges) start_calls(node, blocked_range);
  node.invalidation->complete_if_idle();
}

Task<> CacheInvalidator::run_barrier(NodeId node_id) {
  const TimePoint deadline = loop_.get_time() + barrier_timeout_;
  if (co_await run_with_descriptor(node_id, wait_for_concurrent_unmapping)) co_return;
  // A preempted thread finishes its unmapping within milliseconds.
  missed_barrier_counter_.Increment();
  co_await sleep_for(loop_, std::clamp<Duration>(deadline - loop_.get_time(), 0s, 50ms));
}

Task<bool> CacheInvalidator::refresh_size(NodeId node_id) {
  return run_with_descriptor(node_id, fetch_size);
}

Task<bool> CacheInvalidator::wait_for_inode_lock(NodeId node_id) {
  return run_with_descriptor(node_id, acquire_inode_lock);
}

Task<bool> CacheInvalidator::run_with_descriptor(NodeId node_id, bool (*action)(int descriptor)) {
  const Promise<bool> outcome(loop_);
  blocking_pool_->submit([this, node_id, action, outcome] {
    FileDescriptor descriptor = opener_.open_node(node_id);
    const bool has_succeeded = descriptor.is_open() && action(descriptor.get());
    descriptor = {};
    loop_.dispatch([outcome, has_succeeded] { outcome.set_value(has_succeeded); });
  });
  co_return (co_await outcome.wait_for(barrier_timeout_)).value_or(false);
}

Task<> CacheInvalidator::wait_for_page_admission(NodePointer node) {
  while (node->invalidation || total_page_bytes_ >= page_budget_bytes_) {
    if (node->invalidation) {
      co_await invalidation_ended_.wait();
    } else {
      co_await invalidate_pages(nodes_with_pages_.begin()->second);
    }
  }
}

void CacheInvalidator::record_page_reply(Node& node, uint64_t unique, PageRange range) {
  // An earlier READ of these pages has been failed by the watchdog or by an interrupt.
  std::erase_if(node.deferred_reads, [&](const auto& read) {
    return read.first <= unique && read.second.overlaps(range);
  });
  if (node.lookup_count == 0) return;
  const uint64_t page_bytes =
      std::min(std::max(node.page_bytes, kNodeCostBytes) + (range.end - range.begin),
               std::max(node.page_bytes, kNodeCostBytes + node.size));
  total_page_bytes_ += page_bytes - std::exchange(node.page_bytes, page_bytes);
  page_gauge_.Set(static_cast<double>(total_page_bytes_));
  const uint64_t old_sequence = std::exchange(node.last_page_sequence, ++page_reply_count_);
  nodes_with_pages_.emplace(node.last_page_sequence, node.shared_from_this());
  nodes_with_pages_.erase(old_sequence);
}

void CacheInvalidator::drop_page_accounting(Node& node) {
  total_page_bytes_ -= std::exchange(node.page_bytes, 0);
  page_gauge_.Set(static_cast<double>(total_page_bytes_));
  nodes_.update_watchdog(node);
  nodes_with_pages_.erase(uint64_t{node.last_page_sequence});
}

}  // namespace capfs::fuse
