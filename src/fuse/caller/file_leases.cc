#include "fuse/caller/file_leases.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <fstream>
#include <sstream>

#include "fuse/caller/caller_suspension.h"
#include "fuse/caller/process_inspection.h"

namespace capfs::fuse {
namespace {

// A line of /proc/locks, and of /proc/PID/fdinfo/N after "lock:", is
// "1: LEASE  BREAKING  READ PID MAJOR:MINOR:INODE 0 EOF".
std::optional<uint32_t> find_lease_holder(const std::string& text, InodeId inode_id) {
  const size_t index = text.find(" LEASE  BREAKING ");
  if (index == std::string::npos) return std::nullopt;
  std::string skipped_field;
  uint32_t process_id = 0;
  std::string file;
  std::istringstream(text.substr(index)) >> skipped_field >> skipped_field >> skipped_field >>
      process_id >> file;
  return file.ends_with(fmt::format(":{}", inode_id)) ? std::optional(process_id) : std::nullopt;
}

}  // namespace

void remove_breaking_leases(const FileDescriptor& path) {
  struct statx status{};
  if (statx(path.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &status) != 0) return;
  const InodeId inode_id = status.stx_ino;
  std::ifstream locks("/proc/locks");
  for (std::string line; std::getline(locks, line);) {
    const std::optional<uint32_t> process_id = find_lease_holder(line, inode_id);
    if (!process_id) continue;
    for (const uint32_t number : list_numbered_entries(fmt::format("/proc/{}/fdinfo", *process_id))
                                     .value_or(std::vector<uint32_t>())) {
      if (!find_lease_holder(read_thread_file(*process_id, fmt::format("fdinfo/{}", number)),
                             inode_id))
        continue;
      const FileDescriptor file =
          copy_caller_descriptor(*process_id, static_cast<int>(number), inode_id);
      fcntl(file.get(), F_SETLEASE, F_UNLCK);
    }
  }
}

}  // namespace capfs::fuse
