#pragma once

#include <unordered_map>

#include "fuse/node_table.h"

namespace capfs::fuse {

// Ties each directory node to the parent node under which the kernel has its dentry.
//
// The kernel allows a directory inode one dentry. If a lookup returns the inode under another
// parent, the kernel has to move that dentry, and fails the lookup with ESTALE while any rename of
// the mount is running. So a directory that another client has moved gets a new node. See
// journal/moved-directories.md.
class DirectoryParents {
 public:
  explicit DirectoryParents(NodeTable& nodes) : nodes_(nodes) {}

  // Makes the directory's node under `parent_id` the one that lookups return. If there is none, the
  // next lookup creates a node, for which the caller calls set_parent().
  void select_node(InodeId directory_id, NodeId parent_id);
  void set_parent(NodeId node_id, NodeId parent_id) { parent_ids_[node_id] = parent_id; }
  // Call when the kernel moves the directory's dentry, after a rename through this mount.
  void move_node(InodeId directory_id, NodeId old_parent_id, NodeId new_parent_id);
  void forget_node(NodeId node_id) { parent_ids_.erase(node_id); }

 private:
  // Returns null if the directory has no node under `parent_id`.
  NodePointer find_node(InodeId directory_id, NodeId parent_id) const;

  NodeTable& nodes_;
  std::unordered_map<NodeId, NodeId> parent_ids_;
};

}  // namespace capfs::fuse
