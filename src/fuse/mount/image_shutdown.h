#pragma once

#include "base/result.h"
#include "fuse/mount/kernel_mount.h"
#include "fuse/mount/mount_clone.h"

namespace capfs::fuse {

// Saves the writes that are cached above each writable loop device whose backing file is on
// `mount`, and makes later writes to the file systems on those devices fail. They stay mounted, so
// that no job reaches the local directory below. Blocks, and sends requests to `mount`.
Result<void> shut_down_images(const KernelMount& mount, const MountClone& clone);

}  // namespace capfs::fuse
