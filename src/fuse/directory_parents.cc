#include "fuse/directory_parents.h"

namespace capfs::fuse {

NodePointer DirectoryParents::find_node(InodeId directory_id, NodeId parent_id) const {
  for (NodePointer& node : nodes_.get_inode_nodes(directory_id)) {
    const auto entry = parent_ids_.find(node->id);
    if (entry != parent_ids_.end() && entry->second == parent_id) return std::move(node);
  }
  return nullptr;
}

void DirectoryParents::select_node(InodeId directory_id, NodeId parent_id) {
  if (const NodePointer node = find_node(directory_id, parent_id)) {
    node->group->shared_node = node.get();
    return;
  }
  for (const NodePointer& node : nodes_.get_inode_nodes(directory_id)) {
    NodeTable::make_private(*node);
  }
}

void DirectoryParents::move_node(InodeId directory_id, NodeId old_parent_id, NodeId new_parent_id) {
  const NodePointer node = find_node(directory_id, old_parent_id);
  if (!node) return;
  // A node from an earlier stay under the new parent must not replace the moved dentry's.
  if (const NodePointer earlier = find_node(directory_id, new_parent_id)) forget_node(earlier->id);
  set_parent(node->id, new_parent_id);
}

}  // namespace capfs::fuse
