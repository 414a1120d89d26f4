#include "fuse/nodes/node_id_set.h"

#include <algorithm>

namespace capfs::fuse {

void NodeIdSet::insert_node(NodeId node_id) {
  const auto try_store = [node_id](std::atomic<NodeId>& slot) {
    NodeId old_id = slot;
    return (old_id == 0 && slot.compare_exchange_strong(old_id, node_id)) || old_id == node_id;
  };
  if (node_id == 0 || std::ranges::none_of(slots_, try_store)) has_overflowed_ = true;
  has_nodes_ = true;
}

bool NodeIdSet::may_contain(NodeId node_id) const {
  return has_overflowed_ ||
         std::ranges::any_of(slots_, [node_id](const auto& slot) { return slot == node_id; });
}

std::vector<NodeId> NodeIdSet::take_nodes() {
  std::vector<NodeId> node_ids;
  if (!has_nodes_.exchange(false)) return node_ids;
  for (std::atomic<NodeId>& slot : slots_) {
    if (const NodeId node_id = slot.exchange(0); node_id != 0) node_ids.push_back(node_id);
  }
  if (has_overflowed_.exchange(false)) node_ids.push_back(0);
  return node_ids;
}

}  // namespace capfs::fuse
