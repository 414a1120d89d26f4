#pragma once

#include <array>
#include <atomic>
#include <vector>

#include "fuse/channel/device.h"

namespace capfs::fuse {

// A bounded set without locks or allocations, which may be in shared memory. Empty if all its bytes
// are zero.
class NodeIdSet {
 public:
  // The ID 0 causes an overflow.
  void insert_node(NodeId node_id);
  bool is_empty() const { return !has_nodes_; }
  // True for all nodes after an overflow.
  bool may_contain(NodeId node_id) const;
  // Removes and returns the nodes. The ID 0 stands for those that did not fit.
  std::vector<NodeId> take_nodes();

 private:
  // Set after each change of the other members.
  std::atomic<bool> has_nodes_;
  // A free slot is 0.
  std::array<std::atomic<NodeId>, 1024> slots_;
  std::atomic<bool> has_overflowed_;
};

}  // namespace capfs::fuse
