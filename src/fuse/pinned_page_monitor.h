#pragma once

#include <map>
#include <set>

#include "client/client.h"
#include "fuse/nodes/node_table.h"
#include "fuse/nodes/page_cache.h"
#include "fuse/nodes/system_node_kernel.h"
#include "fuse/tracing/pin_tracer.h"

namespace capfs::fuse {

// An invalidation also removes the pages that are pinned, as for an O_DIRECT read from a disk into
// a mapping. This makes a file incomplete if such a page is written afterwards. Owned by the event
// loop. See journal/bugs/kb045-read-into-mapping.md.
class PinnedPageMonitor {
 public:
  // Does nothing if `tracer` is null. It may have the links of a predecessor.
  PinnedPageMonitor(EventLoop& loop, Client& client, SystemNodeKernel& kernel, PageCache& pages,
                    NodeTable& nodes, std::shared_ptr<PinTracer> tracer);
  // Call for each restored writable node.
  void restore_node(const NodePointer& node);

  // While this is true for a writable node, its page READs must not be answered.
  bool needs_tracking(const Node& node) const;
  // Tracks the node while it is writable.
  Task<Result<void>> track_node(NodePointer node);

  // Call when a revoke has removed the pages of the inode, before the capability is released. Waits
  // for their pins: up to `timeout` if the file has a waiting page READ or the mount a waiting
  // WRITE, and otherwise for seconds. A later loss needs the capability again, so until that is
  // recorded, other clients read the old bytes.
  Task<> finish_revoke(InodeId inode_id, Duration timeout);
  // Call around each direct WRITE, which pins its source pages and may wait for a revoke.
  TimePoint begin_write() { return *write_start_times_.insert(loop_.get_time()); }
  void end_write(TimePoint start_time) {
    write_start_times_.erase(write_start_times_.find(start_time));
  }
  // Call before a sync of the inode, or of all files. Records the loss of each returned transfer.
  Task<Result<void>> prepare_sync(std::optional<InodeId> inode_id);
  // The same for close(), but without the pages that are still pinned.
  Task<Result<void>> prepare_close(InodeId inode_id);
  // True while only this process knows of a loss.
  bool has_unrecorded_losses() const { return tracer_ && tracer_->has_unrecorded_losses(); }
  // Call after the loop has stopped, before the client is destroyed.
  void cancel_tasks() { tasks_.cancel_all(); }

 private:
  struct TrackedNode {
    NodePointer node;
    // Not yet recorded by the client.
    std::set<uint64_t> lost_block_indexes{};
  };

  bool is_tracked(InodeId inode_id) const;
  // Returns the nodes with `lost_block_indexes`, of the inode or of all files.
  std::vector<TrackedNode> list_damaged_nodes(std::optional<InodeId> inode_id) const;
  void collect_losses(bool includes_pinned_pages = false);
  Task<> wait_for_unpinning(Duration timeout);
  Task<> wait_for_transfers(std::vector<NodePointer> nodes);
  Task<Result<void>> record_losses(std::optional<InodeId> inode_id);
  Task<Result<void>> mark_blocks_as_lost(NodePointer node, std::set<uint64_t> block_indexes);
  Task<> poll_while_tracking();

  EventLoop& loop_;
  Client& client_;
  SystemNodeKernel& kernel_;
  PageCache& pages_;
  NodeTable& nodes_;
  // Has links while a node is tracked.
  const std::shared_ptr<PinTracer> tracer_;
  std::map<NodeId, TrackedNode> tracked_nodes_;
  std::multiset<TimePoint> write_start_times_;
  Semaphore attachment_lock_{loop_, 1};
  Semaphore recording_lock_{loop_, 1};
  TaskScope tasks_;
};

}  // namespace capfs::fuse
