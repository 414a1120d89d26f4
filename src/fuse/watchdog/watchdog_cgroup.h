#pragma once

#include <sys/types.h>

#include <filesystem>
#include <vector>

#include "base/result.h"
#include "fuse/mount/own_cgroups.h"

namespace capfs::fuse {

// Fails if a freezable cgroup has no parent that is visible and writable.
Result<void> check_watchdog_can_leave_cgroup();

// Moves the watchdog to a sibling of each of those cgroups, so that it runs on when the daemon's is
// frozen or killed, and stays under the limits and the control of the parent. The watchdog remains
// where the system does not permit that, or where the daemon's cgroup has no visible parent.
class WatchdogCgroups {
 public:
  explicit WatchdogCgroups(pid_t watchdog_id);
  WatchdogCgroups(const WatchdogCgroups&) = delete;
  WatchdogCgroups& operator=(const WatchdogCgroups&) = delete;
  // Removes the cgroups unless they contain a watchdog.
  ~WatchdogCgroups();

 private:
  std::vector<std::filesystem::path> directories_;
};

}  // namespace capfs::fuse
