#pragma once

#include <filesystem>

#include "base/result.h"
#include "fuse/restart/restart_state.h"

namespace capfs {

// Forks the daemon, and another one after each crash, and returns only in those children. Each
// inherits the caller's mount and descriptors, and is killed with the caller. The process may have
// no other thread than those of base/.
//
// The caller becomes "capfs-restart". It forwards SIGTERM, SIGINT and SIGHUP, writes each daemon's
// process ID to `pid_file` unless that is empty, and exits with the status of the last daemon.
Result<void> supervise_restarts(fuse::RestartState& state, const std::filesystem::path& pid_file);

}  // namespace capfs
