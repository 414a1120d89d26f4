#pragma once

#include <vector>

#include "base/file_descriptor.h"
#include "cli/mount_process.h"
#include "client/synced_file.h"

namespace capfs {

// Ends the sessions of a dead mount daemon, so that no other client waits for their leases. The
// kernel's caches must be invalid. `mount_lock` keeps the next daemon from replacing the record of
// the sessions, and is closed before the first call to a server. Blocks until all shards have
// answered, and ends the process by SIGALRM after a few seconds.
Result<void> close_dead_sessions(MountProcessOptions options, ClusterConfig config,
                                 const std::vector<SyncedFile>& synced_files,
                                 FileDescriptor mount_lock);

}  // namespace capfs
