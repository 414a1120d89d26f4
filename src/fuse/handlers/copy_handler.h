#pragma once

#include "fuse/handlers/image_guard.h"
#include "fuse/handlers/mount_context.h"

namespace capfs::fuse {

// COPY_FILE_RANGE. After EOPNOTSUPP, the kernel copies the bytes with READ and WRITE.
class CopyHandler {
 public:
  CopyHandler(const MountContext& context, ImageGuard& images)
      : context_(context), images_(images) {}

  // `source` is the node in the request's header.
  HandlerTask copy_range(Request* request, NodePointer source, NodeId destination_id,
                         CopyRequest copy);

 private:
  const MountContext context_;
  ImageGuard& images_;
};

}  // namespace capfs::fuse
