#pragma once

#include "fuse/entries/directory_locations.h"
#include "fuse/entries/entry_cache.h"
#include "fuse/entries/pending_unlinks.h"
#include "fuse/nodes/node_table.h"
#include "fuse/restart/restart_state.h"

namespace capfs::fuse {

// Keeps the kernel's inodes and dentries in the RestartState, and restores those of a crashed
// daemon. Owned by the event loop.
class NodeRecorder {
 public:
  // Restores the nodes and the locations of the directories. Call it before the loop starts.
  NodeRecorder(RestartState& state, NodeTable& nodes, DirectoryLocations& locations,
               EntryCache& entries, PendingUnlinks& unlinks);
  NodeRecorder(const NodeRecorder&) = delete;
  NodeRecorder& operator=(const NodeRecorder&) = delete;
  ~NodeRecorder();

  // Starts to expire the names that the crashed daemon has cached. Call it once the MountClone is
  // open, and before the first reply to an application.
  void expire_inherited_entries();
  // See SizeSynchronizer::set_record_handler().
  void record_write_history(NodeId node_id, const WriteHistory& history);

 private:
  void restore_nodes();
  // A rename or unlink of the earlier daemon may still run in the kernel.
  void restore_running_calls();
  void record_node(const Node& node, uint64_t lookup_count);
  void record_location(NodeId node_id, const DentryLocation* location, bool is_uncertain);
  void record_entry(const EntryName& name, const EntryTarget* target);
  void record_link(const RenameBarrier::Link& link, bool needs_barrier);
  void record_unlink(NodeId node_id, NodeId parent_id);
  void record_unhashed_dentry(NodeId node_id, bool has_dentry);

  NodeTable& nodes_;
  DirectoryLocations& locations_;
  EntryCache& entries_;
  PendingUnlinks& unlinks_;
  RestartState::NodeRecords node_records_;
  RestartState::DirectoryRecords directory_records_;
  RestartState::EntryRecords entry_records_;
  RestartState::LinkRecords link_records_;
  RestartState::UnlinkRecords unlink_records_;
  RestartState::WriteHistoryRecords history_records_;
  RestartState::UnhashedDentryRecords unhashed_records_;
};

}  // namespace capfs::fuse
