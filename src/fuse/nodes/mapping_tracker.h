#pragma once

#include <functional>
#include <map>

#include "client/client.h"
#include "fuse/nodes/page_cache.h"
#include "fuse/nodes/system_node_kernel.h"

namespace capfs::fuse {

// Tracks the pages that a mapping may change without a request. They need a write intent, so an
// eviction makes their file incomplete. Owned by the event loop.
//
// The kernel reports no mmap(), so every page of a writable node has an intent until an
// invalidation has removed it. /proc only decides when to invalidate. See journal/mapped-pages.md.
class MappingTracker {
 public:
  // `on_poll` runs periodically while any page may have stores.
  MappingTracker(EventLoop& loop, Client& client, SystemNodeKernel& kernel, PageCache& pages,
                 Metrics& metrics, std::function<void()> on_poll);

  // Call before the client reads pages of a writable node, and when it has returned them.
  void track_node(const NodePointer& node, uint32_t reader_id);
  // Removes the pages and their intent, unless the caller or the last reader has a mapping.
  Task<> release_if_unmapped(NodePointer node, uint32_t caller_id);
  // Call after the loop has stopped, before the client is destroyed.
  void cancel_tasks() { tasks_.cancel_all(); }

 private:
  struct TrackedNode {
    std::weak_ptr<Node> node;
    TimePoint check_time;
  };

  Task<> release_pages(NodePointer node);
  Task<> check_idle_nodes();

  EventLoop& loop_;
  Client& client_;
  SystemNodeKernel& kernel_;
  PageCache& pages_;
  const std::function<void()> on_poll_;
  Gauge& node_gauge_;
  std::map<NodeId, TrackedNode> tracked_nodes_;
  TaskScope tasks_;
};

}  // namespace capfs::fuse
