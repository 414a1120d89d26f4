#pragma once

#include "base/file_descriptor.h"

namespace capfs::fuse {

// Removes the F_SETLEASE leases of the file at `path` whose break has begun, as the kernel does
// after fs.lease-break-time. Blocks, and sends FLUSH requests.
void remove_breaking_leases(const FileDescriptor& path);

}  // namespace capfs::fuse
