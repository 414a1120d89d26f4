#pragma once

#include <map>

#include "client/client.h"
#include "fuse/page_cache.h"
#include "fuse/system_node_kernel.h"

namespace capfs::fuse {

// Decides which pages a mapping may change without a request. They need a
// write intent, so an eviction makes their file incomplete. Owned by the event loop.
//
// The kernel reports no mmap(), but that of a writable descriptor removes all pages of the node. So
// only a mapping that is older than a page's READ can change it. See journal/mapped-pages.md.
class MappingTracker {
 public:
  MappingTracker(EventLoop& loop, Client& client, SystemNodeKernel& kernel, PageCache& pages,
                 Metrics& metrics);

  // Call for a deferred page READ. Returns true if in doubt.
  Task<bool> may_store_to_pages(NodePointer node, uint64_t offset, uint32_t thread_id);
  // Call before the client reads such pages, and when it has returned them.
  void track_node(const NodePointer& node);
  // Removes the pages and their intent, unless a writable mapping may exist.
  Task<> release_if_unmapped(NodePointer node, uint32_t thread_id);
  // Call after the loop has stopped, before the client is destroyed.
  void cancel_tasks() { tasks_.cancel_all(); }

 private:
  struct TrackedNode {
    std::weak_ptr<Node> node;
    TimePoint check_time;
    Duration check_interval;
  };

  Task<bool> has_older_pages_below(NodePointer node, uint64_t offset);
  Task<> check_idle_nodes();

  EventLoop& loop_;
  Client& client_;
  SystemNodeKernel& kernel_;
  PageCache& pages_;
  Gauge& node_gauge_;
  std::map<NodeId, TrackedNode> tracked_nodes_;
  TaskScope tasks_;
};

}  // namespace capfs::fuse
