#pragma once

#include <cstdint>
#include <string_view>

namespace capfs {

// Of the current phase of a command. Owned by the command's event loop.
struct BackupProgress {
  std::string_view phase = "Reading the indexes";  // A literal.
  uint64_t inode_count = 0;
  uint64_t done_bytes = 0;
  uint64_t total_bytes = 0;  // 0 if it is unknown.
};

}  // namespace capfs
