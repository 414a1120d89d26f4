#pragma once

#include <fcntl.h>

#include "fuse/handlers/mount_context.h"

namespace capfs::fuse {

// Both convert the arguments of a libfuse callback.
proto::FileLock convert_record_lock(const struct flock& lock, uint64_t owner);
// The owner is the handle, because the kernel may reuse its own value before RELEASE arrives.
proto::FileLock convert_flock(int operation, FileHandle handle, pid_t thread_id);

// flock() and fcntl() locks on regular files. The kernel keeps none of them.
class LockHandlers {
 public:
  explicit LockHandlers(const MountContext& context) : context_(context) {}

  HandlerTask test_lock(Request* request, NodePointer node, FileHandle handle,
                        proto::FileLock lock);
  // A signal cancels the wait, and the authority decides whether the grant came first.
  HandlerTask set_lock(Request* request, NodePointer node, FileHandle handle, proto::FileLock lock,
                       bool should_wait);

 private:
  const MountContext context_;
};

}  // namespace capfs::fuse
