#include "fuse/mount/memory_reclaim.h"

#include <sys/prctl.h>
#include <unistd.h>

#include <fstream>
#include <optional>

#include "base/text.h"
#include "fuse/mount/own_cgroups.h"

namespace capfs::fuse {
namespace {

// Returns the lowest limit of the cgroup and its ancestors, unless the machine has less memory.
std::optional<uint64_t> read_memory_limit(const std::filesystem::path& cgroup) {
  const auto machine_bytes = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * getpagesize();
  std::ifstream statistics(cgroup / "memory.stat");
  std::string name;
  for (uint64_t value = 0; statistics >> name >> value;) {
    if (name == "hierarchical_memory_limit" && value < machine_bytes) return value;
  }
  return std::nullopt;
}

}  // namespace

void request_io_flusher_state() { prctl(PR_SET_IO_FLUSHER, 1UL, 0UL, 0UL, 0UL); }

Result<void> check_reclaim_independence() {
  if (prctl(PR_GET_IO_FLUSHER, 0UL, 0UL, 0UL, 0UL) == 1) return {};
  for (const std::filesystem::path& cgroup : find_memory_cgroups()) {
    const std::optional<uint64_t> limit_bytes = read_memory_limit(cgroup);
    if (!limit_bytes) continue;
    return make_error(
        ErrorCode::kIoError,
        "a writable loop device could deadlock the daemon, which lacks "
        "CAP_SYS_RESOURCE, and whose version 1 memory cgroup \"{}\" has limit_bytes={}",
        escape_bytes(cgroup.native()), *limit_bytes);
  }
  return {};
}

}  // namespace capfs::fuse
