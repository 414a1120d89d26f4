#pragma once

#include <unordered_map>

#include "fuse/system_node_kernel.h"

namespace capfs::fuse {

// Holds a direct_io descriptor of each node with pages, for evict_cached_pages(): none can be
// opened once the connection is aborted. Owned by the event loop.
class EvictionDescriptors {
 public:
  EvictionDescriptors(EventLoop& loop, int device, SystemNodeKernel& kernel,
                      const MountClone& clone, const NodeTable& nodes)
      : loop_(loop),
        device_(device),
        kernel_(kernel),
        clone_(clone),
        nodes_(nodes),
        opening_ended_(loop) {}

  // The number of nodes with pages that the process's descriptor limit allows.
  static size_t get_node_limit();

  // Call inside a CacheableRequestScope, before the reply to a page READ. Has no effect unless the
  // clone is open.
  Task<> open_descriptor(NodeId node_id);
  // Call after each change to the pages, requests or handles of `node`.
  void close_if_unused(const Node& node);
  // Call after an unmount, which each descriptor delays. Only open files keep theirs from then on.
  void observe_unmount();
  // Call after SystemNodeKernel::wait_for_blocking_calls(), while requests are still answered.
  void close_all() { descriptors_.clear(); }

 private:
  EventLoop& loop_;
  const int device_;
  SystemNodeKernel& kernel_;
  const MountClone& clone_;
  const NodeTable& nodes_;
  // The excess is for nodes whose first READ is unanswered.
  const size_t max_descriptor_count_ = get_node_limit() * 5 / 4;
  bool is_unmounted_ = false;
  // A descriptor that is not open is being opened.
  std::unordered_map<NodeId, FileDescriptor> descriptors_;
  Condition opening_ended_;
};

}  // namespace capfs::fuse
