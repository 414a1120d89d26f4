#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <unordered_map>

namespace capfs::fuse {

// The totals of all read calls of a process, on any file system.
struct ReadCounters {
  uint64_t byte_count = 0;
  uint64_t call_count = 0;
};

// For the process of `thread_id`. Returns nullopt if that is hidden or has exited. It may block.
std::optional<ReadCounters> load_read_counters(uint32_t thread_id);

// Predicts from a program's last few files whether the page cache is useless to it. Not
// thread-safe.
class ReadHistory {
 public:
  // `is_bulk_reader_by_default` is the prediction for an unknown program.
  explicit ReadHistory(bool is_bulk_reader_by_default = false)
      : is_bulk_reader_by_default_(is_bulk_reader_by_default) {}

  // Records the calls between two samples of one process. Ignores them if they have read too few
  // bytes, as with a mapping.
  void record_calls(const std::string& program_name, ReadCounters first, ReadCounters last);
  // A file that the program has read is opened again.
  void record_reuse(const std::string& program_name);
  // True if its calls were large and its files were not reused.
  bool is_single_pass_bulk_reader(const std::string& program_name) const;

 private:
  const bool is_bulk_reader_by_default_;
  // By program: the further files with large calls that outweigh its last one that was reused or
  // had small calls.
  std::unordered_map<std::string, uint32_t> missing_file_counts_;
};

}  // namespace capfs::fuse
