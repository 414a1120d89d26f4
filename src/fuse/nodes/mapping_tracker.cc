#include "fuse/nodes/mapping_tracker.h"

#include <algorithm>

namespace capfs::fuse {
namespace {

constexpr Duration kPollInterval = 250ms;
constexpr Duration kMinCheckInterval = 1s;
constexpr Duration kMaxMappedCheckInterval = 16s;
constexpr Duration kMaxCheckInterval = 1024s;

TimePoint get_check_time(const EventLoop& loop, const Node& node) {
  return loop.get_time() + std::max(node.pages.idle_check_interval, kMinCheckInterval);
}

}  // namespace

MappingTracker::MappingTracker(EventLoop& loop, Client& client, SystemNodeKernel& kernel,
                               PageCache& pages, Metrics& metrics, std::function<void()> on_poll)
    : loop_(loop),
      client_(client),
      kernel_(kernel),
      pages_(pages),
      on_poll_(std::move(on_poll)),
      node_gauge_(metrics.add_gauge("capfs_fuse_mapped_files",
                                    "Files with pages that a writable mapping may change")) {}

void MappingTracker::track_node(const NodePointer& node, uint32_t reader_id) {
  node->pages.may_have_stores = true;
  node->pages.last_reader_id = reader_id;
  tracked_nodes_[node->id] = {node, get_check_time(loop_, *node)};
  node_gauge_.Set(static_cast<double>(tracked_nodes_.size()));
  if (tasks_.get_task_count() == 0) tasks_.spawn(check_idle_nodes());
}

Task<> MappingTracker::release_if_unmapped(NodePointer node, uint32_t caller_id) {
  if (!node->pages.may_have_stores) co_return;
  if (node->is_writable() && node->has_pages()) {
    // A mapped database keeps its cache across commits.
    const std::array thread_ids{caller_id, node->pages.last_reader_id};
    for (const uint32_t thread_id : thread_ids) {
      if (co_await kernel_.may_have_mapping(thread_id, node->inode_id, MappingKind::kAny))
        co_return;
    }
  }
  co_await release_pages(node);
}

Task<> MappingTracker::release_pages(NodePointer node) {
  if (node->is_writable()) co_await pages_.invalidate_pages(node);
  // After an abort, an invalidation neither saves nor removes a page.
  if ((node->is_writable() && node->has_pages()) || kernel_.is_aborted()) co_return;
  // The revoke records a loss in the mapped ranges.
  if (node->pages.unpinning_wait_count > 0) co_return;
  node->pages.may_have_stores = false;
  client_.release_mapped_ranges(node->inode_id);
}

Task<> MappingTracker::check_idle_nodes() {
  while (!tracked_nodes_.empty()) {
    co_await sleep_for(loop_, kPollInterval);
    on_poll_();
    for (auto entry = tracked_nodes_.begin(); entry != tracked_nodes_.end();) {
      TrackedNode& tracked = entry->second;
      const NodePointer node = tracked.node.lock();
      if (node && tracked.check_time <= loop_.get_time()) {
        tracked.check_time = get_check_time(loop_, *node);
        bool is_mapped = node->is_writable() && node->has_pages();
        if (is_mapped) {
          is_mapped = co_await kernel_.may_have_mapping(node->pages.last_reader_id, node->inode_id,
                                                        MappingKind::kSharedWritable);
        }
        // Pages that are in use are read again, so each removal doubles the interval.
        Duration& interval = node->pages.idle_check_interval;
        interval = std::clamp(2 * interval, 2 * kMinCheckInterval,
                              is_mapped ? kMaxMappedCheckInterval : kMaxCheckInterval);
        if (!is_mapped) co_await release_pages(node);
      }
      entry = node && node->pages.may_have_stores ? std::next(entry) : tracked_nodes_.erase(entry);
    }
    node_gauge_.Set(static_cast<double>(tracked_nodes_.size()));
  }
}

}  // namespace capfs::fuse
