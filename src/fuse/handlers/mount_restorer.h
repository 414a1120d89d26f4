#pragma once

#include <unordered_map>

#include "fuse/handlers/handle_handlers.h"
#include "fuse/handlers/mount_context.h"
#include "fuse/restart/node_recorder.h"

namespace capfs::fuse {

// Gives a daemon the descriptors of its predecessor, and makes the kernel's remaining state
// safe. Only the daemon's own requests may be answered until the kernel's state is safe, which
// needs no server. A file with a writable handle, a lock or an image also needs its shard. Owned by
// the event loop.
class MountRestorer {
 public:
  MountRestorer(const MountContext& context, HandleHandlers& handles, ImageGuard& images)
      : context_(context), handles_(handles), images_(images), progressed_(context.loop) {}

  // Call before the loop starts. The arguments must outlive this object.
  void start_restoration(RestartState* state, NodeRecorder* nodes, const MountClone* clone);
  bool is_finished() const { return is_kernel_restored_ && pending_handle_counts_.empty(); }
  Task<> wait_until_finished();
  // True if a request that uses only `inode_id` may be executed.
  bool is_restored(InodeId inode_id) const {
    return is_kernel_restored_ && !has_pending_handle(inode_id);
  }
  Task<> wait_until_restored(InodeId inode_id);
  bool has_pending_handle(InodeId inode_id) const {
    return pending_handle_counts_.contains(inode_id);
  }
  // Call after the loop has stopped.
  void cancel_tasks() { tasks_.cancel_all(); }

 private:
  using Handles = std::vector<std::pair<FileHandle, HandleRecord>>;

  Task<> restore_kernel_state(RestartState* state, NodeRecorder* nodes, const MountClone* clone,
                              Handles handles);
  Task<> reopen_file(FileHandle handle, HandleRecord record);

  const MountContext context_;
  HandleHandlers& handles_;
  ImageGuard& images_;
  bool is_kernel_restored_ = true;
  // By inode: the handles whose requests wait for reopen_file().
  std::unordered_map<InodeId, size_t> pending_handle_counts_;
  Condition progressed_;
  TaskScope tasks_;
};

}  // namespace capfs::fuse
