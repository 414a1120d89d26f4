#pragma once

#include <map>
#include <optional>
#include <string>

#include "client/cached_inode.h"

namespace capfs {

// Predicts whether a program that waits in open() will read most of the file, from the last two
// large files that it has waited for and closed. A new program is expected to behave like the last
// two new ones. See journal/transfer-during-flush.md.
class StagePolicy {
 public:
  StagePolicy();

  bool should_stage(const std::string& program_name);
  // Call when `open` has its capability. The reads through every handle count, because some
  // programs first open a file only to find its format.
  void record_open(const std::shared_ptr<WaitingOpen>& open, CachedInode& inode);

 private:
  struct OpenFileUsage {
    std::weak_ptr<WaitingOpen> open;
    std::shared_ptr<const ReadUsage> usage;
  };

  struct History {
    // Returns nullopt until `min_file_count` files have been closed.
    std::optional<bool> predict_scan(size_t min_file_count);
    void add_file(OpenFileUsage file);

    // The newest last.
    std::vector<std::shared_ptr<const ReadUsage>> closed_files;
    // A read in progress is no evidence of a partial read.
    std::vector<OpenFileUsage> open_files;
  };

  std::map<std::string, History> histories_;
  // The first file of each program.
  History new_program_history_;
};

}  // namespace capfs
