#pragma once

// Inspects and removes FUSE mounts whose daemon may be stopped, dead or hung. No function waits for
// the daemon. Each `directory` must be canonical.

#include <filesystem>

#include "dev/process.h"

namespace capfs {

// Whether capfs is mounted on `directory`, working or not.
bool has_capfs_mount(const std::filesystem::path& directory);

// Starts a child that exits with status 0 once a FUSE mount on `directory` has answered requests
// that need the servers, and with status 1 after an error.
Result<Process> start_mount_probe(const std::filesystem::path& directory);

// Removes the capfs mounts on `directory`, even if they are in use. If `should_abort`, their
// pending and later requests fail. Succeeds if there is none.
Result<void> detach_capfs_mounts(const std::filesystem::path& directory, bool should_abort);

}  // namespace capfs
