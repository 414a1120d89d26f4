#pragma once

// Inspects and removes FUSE mounts whose daemon may be stopped, dead or hung. No function waits for
// the daemon. Each `directory` must be canonical.

#include <filesystem>

#include "dev/process.h"
#include "fuse/mount/mount_point.h"

namespace capfs {

// Starts a child that exits with status 0 once a FUSE mount on `directory` has answered requests
// that need the servers, and with status 1 after an error.
Result<Process> start_mount_probe(const std::filesystem::path& directory);

// Removes the capfs mounts on `directory`, even if they are in use. If `is_final`, their pending
// and later requests fail, and the guard below them is removed too. Succeeds if there is none.
Result<void> detach_capfs_mounts(const std::filesystem::path& directory, bool is_final);

}  // namespace capfs
