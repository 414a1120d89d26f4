#pragma once

// At the limit of a version 1 memory cgroup, an allocation waits for the write-back of other pages.
// The daemon must not wait for those of a loop device whose backing file it serves.

#include "base/result.h"

namespace capfs::fuse {

// Exempts this thread, and its later threads and children, from such waits. Has no effect without
// CAP_SYS_RESOURCE.
void request_io_flusher_state();

// Fails if this thread is not exempt, and its cgroup has such a limit.
Result<void> check_reclaim_independence();

}  // namespace capfs::fuse
