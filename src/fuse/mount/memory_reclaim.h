#pragma once

// At the limit of a version 1 memory cgroup, an allocation waits for the write-back of other pages.
// The daemon must not wait for those of a loop device whose backing file it serves.

#include <filesystem>
#include <optional>

#include "base/result.h"

namespace capfs::fuse {

// Returns the lowest limit of the cgroup and its ancestors, unless the machine has less memory. In
// version 2, only the mounted ancestors count.
std::optional<uint64_t> read_memory_limit(const std::filesystem::path& cgroup);

// Exempts this thread, and its later threads and children, from such waits. Has no effect without
// CAP_SYS_RESOURCE.
void request_io_flusher_state();

// Fails if this thread is not exempt, and its cgroup has such a limit.
Result<void> check_reclaim_independence();

}  // namespace capfs::fuse
