#pragma once

#include <unordered_map>

#include "fuse/nodes/system_node_kernel.h"

namespace capfs::fuse {

// Holds a direct_io descriptor of each node with pages, for evict_cached_pages(): none can be
// opened once the connection is aborted. Owned by the event loop.
class EvictionDescriptors {
 public:
  EvictionDescriptors(EventLoop& loop, int device, SystemNodeKernel& kernel,
                      const MountClone& clone)
      : loop_(loop), device_(device), kernel_(kernel), clone_(clone), opening_ended_(loop) {}

  // The number of nodes with pages that the process's descriptor limit allows.
  static size_t get_node_limit();

  // Call inside a CacheableRequestScope, before the reply to a page READ. Has no effect unless the
  // clone is open.
  Task<> open_descriptor(NodeId node_id);
  // Call after each change to the pages, requests or handles of `node`.
  void close_if_unused(const Node& node);
  // Each descriptor delays the end of the connection after an unmount.
  void close_all();

 private:
  EventLoop& loop_;
  const int device_;
  SystemNodeKernel& kernel_;
  const MountClone& clone_;
  // The excess is for nodes whose first READ is unanswered.
  const size_t max_descriptor_count_ = get_node_limit() * 5 / 4;
  // A descriptor that is not open is being opened.
  std::unordered_map<NodeId, FileDescriptor> descriptors_;
  Condition opening_ended_;
};

}  // namespace capfs::fuse
