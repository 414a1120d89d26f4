#pragma once

#include <array>
#include <map>
#include <string>

#include "client/cached_inode.h"

namespace capfs {

// Predicts whether a program that waits in open() will read most of the file, from the last two
// large files that it has waited for. See journal/transfer-during-flush.md.
class StagePolicy {
 public:
  StagePolicy();

  bool should_stage(const std::string& program_name) const;
  // Call when the open has its capability. The reads through every handle count, because some
  // programs first open a file only to find its format.
  void record_open(const std::string& program_name, CachedInode& inode);

 private:
  // The newest first. Null counts as a file that was read whole.
  using History = std::array<std::shared_ptr<const ReadUsage>, 2>;

  std::map<std::string, History> histories_;
};

}  // namespace capfs
