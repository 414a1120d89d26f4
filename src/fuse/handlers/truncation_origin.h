#pragma once

// After a failed AIO or io_uring write, the kernel truncates the file to its cached size. That
// would destroy what other clients have appended. Its SETATTR has the same fields as that of
// ftruncate().

#include "fuse/handlers/mount_context.h"

namespace capfs::fuse {

// Call for a SETATTR with only a handle and `size`. Returns true if an application has asked for
// it. Otherwise it answers `request` without a change to the file. The kernel ignores the result of
// its own truncation, so a caller that cannot be identified gets an error.
Task<Result<bool>> admit_truncation(const MountContext* context, Request* request, NodePointer node,
                                    uint64_t size);

}  // namespace capfs::fuse
