#pragma once

#include <functional>

#include "base/result.h"
#include "fuse/restart/restart_state.h"

namespace capfs {

// Forks the daemon, and another one after each crash, and returns only in those children. Each
// inherits the caller's mount and descriptors, and is killed with the caller. The process may have
// no other thread than those of base/.
//
// The caller becomes "capfs-restart". It forwards SIGTERM, SIGINT and SIGHUP, and exits with the
// status of the last daemon, also after a takeover. It calls `on_forked` after each fork.
Result<void> supervise_restarts(fuse::RestartState& state, const std::function<void()>& on_forked);

}  // namespace capfs
