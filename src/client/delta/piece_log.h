#pragma once

#include <map>
#include <vector>

#include "base/disk.h"

namespace capfs {

// The most recent records of the piece index, on the cache disk. Nothing is synced: a lost record
// only costs a transfer. Calls block, and must not overlap. See docs/formats/piece-log.md.
class PieceLog {
 public:
  PieceLog(Disk& disk, uint64_t capacity_bytes) : disk_(disk), capacity_bytes_(capacity_bytes) {}

  // Returns the IDs of the existing files, the oldest first. Read each before the first append.
  Result<std::vector<uint64_t>> list_files();
  // Returns the records that precede the first damaged one.
  Result<std::vector<Buffer>> read_records(uint64_t file_id);

  // Also removes the oldest files beyond the capacity.
  Result<void> append_records(const std::vector<std::string>& records);

 private:
  Result<void> start_file();

  Disk& disk_;
  uint64_t capacity_bytes_;
  std::map<uint64_t, uint64_t> file_sizes_;  // By file ID.
  std::shared_ptr<DiskFile> last_file_;      // Null unless this object created it.
};

}  // namespace capfs
