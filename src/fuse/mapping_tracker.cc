#include "fuse/mapping_tracker.h"

#include <algorithm>

#include "fuse/process_inspection.h"

namespace capfs::fuse {
namespace {

// Far more than the pages of the READs that the kernel can have started and not yet delivered.
constexpr uint64_t kMinOlderPageBytes = 2 * kMiB;
constexpr Duration kPollInterval = 250ms;
constexpr Duration kMinCheckInterval = 1s;
constexpr Duration kMaxCheckInterval = 16s;

}  // namespace

MappingTracker::MappingTracker(EventLoop& loop, Client& client, SystemNodeKernel& kernel,
                               PageCache& pages, Metrics& metrics)
    : loop_(loop),
      client_(client),
      kernel_(kernel),
      pages_(pages),
      node_gauge_(metrics.add_gauge("capfs_fuse_mapped_files",
                                    "Files with pages that a writable mapping may change")) {}

// mmap() removes pages in ascending order. So if it has not removed these, it will also remove the
// page at `offset`.
Task<bool> MappingTracker::has_older_pages_below(NodePointer node, uint64_t offset) {
  const PageState& pages = node->pages;
  if (std::min(offset, pages.answered_bytes) < kMinOlderPageBytes) co_return false;
  const uint64_t page_count = co_await kernel_.count_cached_pages(node->id, {0, offset});
  uint64_t required_bytes = kMinOlderPageBytes;
  for (const auto& [unique, read] : pages.deferred_reads) {
    if (read.range.begin < offset) required_bytes += read.range.end - read.range.begin;
  }
  co_return !pages.may_have_stores && page_count * getpagesize() >= required_bytes;
}

Task<bool> MappingTracker::may_store_to_pages(NodePointer node, uint64_t offset,
                                              uint32_t thread_id) {
  if (!node->is_writable()) co_return false;
  if ((node->pages.may_have_stores && node->has_pages()) || node->handles.hidden_reader_count > 0 ||
      !can_inspect_thread(thread_id, geteuid()) || is_inspection_denied(thread_id)) {
    co_return true;
  }
  if (co_await has_older_pages_below(node, offset)) co_return false;
  co_return co_await kernel_.may_have_writable_mapping(node->inode_id, thread_id,
                                                       node->pages.may_have_stores);
}

void MappingTracker::track_node(const NodePointer& node) {
  node->pages.may_have_stores = true;
  tracked_nodes_[node->id] = {node, loop_.get_time() + kMinCheckInterval, kMinCheckInterval};
  node_gauge_.Set(static_cast<double>(tracked_nodes_.size()));
  if (tasks_.get_task_count() == 0) tasks_.spawn(check_idle_nodes());
}

Task<> MappingTracker::release_if_unmapped(NodePointer node, uint32_t thread_id) {
  if (!node->pages.may_have_stores) co_return;
  if (node->is_writable() && node->has_pages()) {
    // The invalidation alone makes this safe. The scan keeps the pages of a mapped database cached.
    if (node->handles.hidden_reader_count > 0) co_return;
    if (co_await kernel_.may_have_writable_mapping(node->inode_id, thread_id,
                                                   node->pages.may_have_stores))
      co_return;
    co_await pages_.invalidate_pages(node);
    if (node->has_pages()) co_return;
  }
  node->pages.may_have_stores = false;
  client_.release_mapped_ranges(node->inode_id);
}

Task<> MappingTracker::check_idle_nodes() {
  while (!tracked_nodes_.empty()) {
    co_await sleep_for(loop_, kPollInterval);
    for (auto entry = tracked_nodes_.begin(); entry != tracked_nodes_.end();) {
      TrackedNode& tracked = entry->second;
      const NodePointer node = tracked.node.lock();
      if (node && tracked.check_time <= loop_.get_time()) {
        tracked.check_interval = std::min(2 * tracked.check_interval, kMaxCheckInterval);
        tracked.check_time = loop_.get_time() + tracked.check_interval;
        co_await release_if_unmapped(node, /*thread_id=*/0);
      }
      entry = node && node->pages.may_have_stores ? std::next(entry) : tracked_nodes_.erase(entry);
    }
    node_gauge_.Set(static_cast<double>(tracked_nodes_.size()));
  }
}

}  // namespace capfs::fuse
