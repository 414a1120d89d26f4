#pragma once

#include "fuse/handlers/handle_handlers.h"
#include "fuse/handlers/mount_context.h"
#include "fuse/restart/node_recorder.h"

namespace capfs::fuse {

// Gives a daemon the descriptors of its predecessor, and makes the kernel's remaining state
// safe. Until is_finished(), only the daemon's own requests may be answered. Owned by the event
// loop.
class MountRestorer {
 public:
  MountRestorer(const MountContext& context, HandleHandlers& handles, ImageGuard& images)
      : context_(context), handles_(handles), images_(images), finished_(context.loop) {}

  // Call before the loop starts. The arguments must outlive this object.
  void start_restoration(RestartState* state, NodeRecorder* nodes, const MountClone* clone);
  bool is_finished() const { return is_finished_; }
  Task<> wait_until_finished();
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
  bool is_finished_ = true;
  Condition finished_;
  TaskScope tasks_;
};

}  // namespace capfs::fuse
