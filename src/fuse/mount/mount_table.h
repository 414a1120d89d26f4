#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace capfs::fuse {

struct MountEntry {
  uint32_t process_id = 0;  // The process whose root directory `mount_point` starts from.
  uint64_t mount_id = 0;
  dev_t device_number = 0;
  std::string mount_point;
  std::string type;
  std::string source;
};

// Returns the mounts of the caller and of every visible process, each once. Sends no request to a
// file system.
std::vector<MountEntry> list_visible_mounts();

// Parses "major:minor".
std::optional<dev_t> parse_device_number(const std::string& text);

}  // namespace capfs::fuse
