#pragma once

#include <set>
#include <string>
#include <unordered_map>

#include "fuse/entries/entry_cache.h"
#include "fuse/nodes/node_table.h"

namespace capfs::fuse {

struct DentryLocation {
  auto operator<=>(const DentryLocation&) const = default;

  NodeId parent_node_id = 0;
  EntryName entry;
};

// Knows where the kernel has the dentry of each directory node, and moves it. Owned by the event
// loop. See journal/moved-directories.md.
//
// The kernel allows a directory inode one dentry. If a lookup returns the inode under another
// parent, the kernel moves that dentry, or fails with ESTALE while any rename of the mount is
// running. So only the daemon's own walks do that. An application gets a node that is already under
// the parent, or a new one.
class DirectoryLocations {
 public:
  DirectoryLocations(EventLoop& loop, DentryKernel& kernel, NodeTable& nodes, EntryCache& entries,
                     Metrics& metrics);

  // `handler` gets each change of a node's location, which is null once it has none, and whether
  // that is uncertain. It may be null.
  using RecordHandler = std::function<void(NodeId, const DentryLocation*, bool)>;
  void set_record_handler(RecordHandler handler) { record_handler_ = std::move(handler); }

  bool is_movable(NodeId node_id) const { return dentries_.contains(node_id); }
  // True while an application renames or removes the dentry.
  bool is_changing(NodeId node_id) const;
  // Returns null if the location is not certain.
  const DentryLocation* find_location(NodeId node_id) const;
  // Returns the node that a lookup under `parent_node_id` may return, or null.
  NodePointer find_node(InodeId directory_id, NodeId parent_node_id) const;
  // Returns the node to move if the directory has nodes, but none under `parent_node_id`.
  NodePointer find_misplaced_node(InodeId directory_id, NodeId parent_node_id) const;
  // Returns the nodes that may be at `location`.
  std::vector<NodePointer> list_nodes_at(const DentryLocation& location) const;

  // As NodeTable::look_up_node(), for a reply to an application.
  NodePointer look_up_node(const proto::Attributes& directory, const DentryLocation& location);
  // The same, but returns a new node that no other lookup gets.
  NodePointer add_private_node(const proto::Attributes& directory, const DentryLocation& location);
  // Call when the kernel moves the dentry, after a rename through this mount.
  void record_rename(const Node& node, const DentryLocation& destination);
  // Call when the kernel is known to have the dentry at `location`.
  void set_location(NodeId node_id, const DentryLocation& location);
  // No application gets the node until move_dentry() has succeeded.
  void mark_uncertain(NodeId node_id);
  // Call when the kernel removes or replaces the dentry at `location`. It marks that inode as dead,
  // although another client may just have moved the directory away. So no lookup returns it again.
  void record_removal(const DentryLocation& location, const Node* replacement);
  void forget_node(NodeId node_id);

  // Makes one attempt to move the dentry of `node` to `name` in `parent`. A walk of that name would
  // wait for an application's lookup of it. So such a lookup passes an empty name, which stands for
  // a temporary one. Returns false if the attempt fails or exceeds `timeout`, because the caller of
  // a request may hold a lock that it needs.
  Task<bool> move_dentry(NodePointer node, NodePointer parent, std::string name, Duration timeout);

 private:
  struct Dentry {
    DentryLocation location;
    // An earlier name in the same parent. The kernel may not have applied the latest reply.
    DentryLocation previous_location;
    // Changes with each reply that may put the dentry at `location`.
    uint64_t reply_count = 0;
    bool is_uncertain = false;
    // Another node has the directory's name in the same parent.
    bool is_superseded = false;
    // 0 unless a move is running.
    uint64_t move_id = 0;
    // That move has a real name, and its LOOKUP has not arrived.
    bool may_wait_for_lookup = false;
    uint32_t move_waiter_count = 0;
  };
  using DentryPointer = std::shared_ptr<Dentry>;

  DentryPointer find_dentry(NodeId node_id) const;
  Task<> run_move(NodePointer node, DentryPointer dentry, DentryLocation destination);

  EventLoop& loop_;
  DentryKernel& kernel_;
  NodeTable& nodes_;
  EntryCache& entries_;
  Counter& move_counter_;
  RecordHandler record_handler_;
  std::unordered_map<NodeId, DentryPointer> dentries_;
  std::set<std::pair<DentryLocation, NodeId>> nodes_by_location_;
  uint64_t last_move_id_ = 0;
  Condition move_ended_;
  TaskScope tasks_;
};

}  // namespace capfs::fuse
