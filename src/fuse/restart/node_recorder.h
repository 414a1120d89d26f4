#pragma once

#include "fuse/entries/directory_locations.h"
#include "fuse/entries/entry_cache.h"
#include "fuse/nodes/node_table.h"
#include "fuse/restart/restart_state.h"

namespace capfs::fuse {

// Keeps the kernel's inodes and dentries in the RestartState, and restores those of a crashed
// daemon. Owned by the event loop.
class NodeRecorder {
 public:
  // Restores the nodes and the locations of the directories. Call it before the loop starts.
  NodeRecorder(RestartState& state, NodeTable& nodes, DirectoryLocations& locations,
               EntryCache& entries);
  NodeRecorder(const NodeRecorder&) = delete;
  NodeRecorder& operator=(const NodeRecorder&) = delete;
  ~NodeRecorder();

  // Starts to expire the names that the crashed daemon has cached. Call it once the MountClone is
  // open, and before the first reply to an application.
  void expire_inherited_entries();

 private:
  void restore_nodes();
  void record_node(const Node& node, uint64_t lookup_count);
  void record_location(NodeId node_id, const DentryLocation* location, bool is_uncertain);
  void record_entry(const EntryName& name, const EntryTarget* target);

  NodeTable& nodes_;
  DirectoryLocations& locations_;
  EntryCache& entries_;
  RestartState::NodeRecords node_records_;
  RestartState::DirectoryRecords directory_records_;
  RestartState::EntryRecords entry_records_;
};

}  // namespace capfs::fuse
