#pragma once

#include "fuse/handlers/image_guard.h"
#include "fuse/handlers/mount_context.h"
#include "fuse/handlers/running_changes.h"

namespace capfs::fuse {

// GETATTR, SETATTR, READLINK and STATFS.
class AttributeHandlers {
 public:
  AttributeHandlers(const MountContext& context, ImageGuard& images, RunningChanges& changes)
      : context_(context), images_(images), changes_(changes) {}

  // The kernel passes a handle when it needs the size for itself, as for SEEK_END.
  HandlerTask get_attributes(Request* request, NodePointer node, bool has_handle);
  // `fields` holds FUSE_SET_ATTR_* bits.
  HandlerTask set_attributes(Request* request, NodePointer node, struct stat values, int fields,
                             FileHandle handle);
  HandlerTask read_link(Request* request, NodePointer node);
  HandlerTask get_space(Request* request, NodePointer node);

 private:
  // Returns true if a path walk may have sent the GETATTR. `timers` then ends its wait if the
  // caller may also hold a lock; see CallerKind.
  Task<bool> prepare_path_walk_wait(Request* request, TaskScope* timers);
  Task<> retry_after_timeout(Request* request);
  Task<> install_permissions(NodePointer node);
  // Makes the kernel's size at least that of `file`, and keeps `file` valid for a reply.
  HandlerTask synchronize_size(NodePointer node, bool has_handle, AttributesResult* file);

  const MountContext context_;
  ImageGuard& images_;
  RunningChanges& changes_;
};

}  // namespace capfs::fuse
