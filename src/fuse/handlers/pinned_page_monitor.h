#pragma once

#include <set>
#include <unordered_map>

#include "fuse/handlers/mount_context.h"

namespace capfs::fuse {

// An invalidation also removes the pages that are pinned, as for an O_DIRECT read from a disk into
// a mapping. This makes a file incomplete if such a page is written afterwards. It does nothing
// without Tracepoints. Owned by the event loop. See journal/bugs/kb045-read-into-mapping.md.
class PinnedPageMonitor {
 public:
  explicit PinnedPageMonitor(const MountContext& context) : context_(context) {}

  // A page READ of a writable node may be answered only if this is true.
  bool is_tracking(const Node& node) const;
  // Tracks the node while it is writable.
  Task<Result<void>> track_node(NodePointer node);

  // True if a request with `opcode` reports lost writes, and must wait for record_losses().
  bool must_record_losses(uint32_t opcode) const;
  // Marks the bytes that have been lost so far as incomplete.
  Task<Result<void>> record_losses();
  void cancel_tasks() { tasks_.cancel_all(); }

 private:
  Task<> poll_while_tracking();
  Task<Result<void>> record_reported_losses();
  Task<Result<void>> record_lost_blocks(NodePointer node, std::set<uint64_t> block_indexes);

  struct TrackedNode {
    NodePointer node;
    // Not yet recorded by the client.
    std::set<uint64_t> lost_block_indexes{};
  };

  const MountContext& context_;
  std::unordered_map<NodeId, TrackedNode> tracked_nodes_;
  // Not empty while a node is tracked.
  std::vector<FileDescriptor> links_;
  Semaphore attachment_lock_{context_.loop, 1};
  Semaphore recording_lock_{context_.loop, 1};
  bool has_unrecorded_losses_ = false;
  TaskScope tasks_;
};

}  // namespace capfs::fuse
