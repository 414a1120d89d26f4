#include "fuse/mount/memory_reclaim.h"

#include <sys/prctl.h>
#include <unistd.h>

#include <fstream>
#include <optional>

#include "base/text.h"
#include "fuse/mount/own_cgroups.h"

namespace capfs::fuse {

std::optional<uint64_t> read_memory_limit(const std::filesystem::path& cgroup) {
  const auto machine_bytes = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * getpagesize();
  std::ifstream statistics(cgroup / "memory.stat");
  std::string name;
  for (uint64_t value = 0; statistics >> name >> value;) {
    if (name == "hierarchical_memory_limit" && value < machine_bytes) return value;
  }
  uint64_t min_bytes = machine_bytes;
  std::error_code error;
  for (auto path = cgroup / ""; exists(path / "cgroup.controllers", error); path /= "..") {
    for (const char* file_name : {"memory.max", "memory.high"}) {
      if (uint64_t value = 0; std::ifstream(path / file_name) >> value)
        min_bytes = std::min(min_bytes, value);
    }
  }
  return min_bytes < machine_bytes ? std::optional(min_bytes) : std::nullopt;
}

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
