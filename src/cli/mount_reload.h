#pragma once

#include "base/cluster_config.h"
#include "cli/mount_process.h"

namespace capfs {

// Reads the cluster file and the credentials again, for a process that was forked from an old one.
// It keeps, with a warning, a value whose file is unreadable or has another cluster or identity.
void reload_mount_access(MountProcessOptions& options, ClusterConfig& config);

// False if a child process cannot read those files in time, as if they are on the held mount.
bool can_reload_mount_access(const MountProcessOptions& options);

}  // namespace capfs
