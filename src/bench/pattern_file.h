#pragma once

#include <filesystem>
#include <vector>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "bench/content_pattern.h"

namespace capfs {

// An open file that is written with, or compared with, a ContentPattern. A wrong byte, size or end
// of file is reported with kCorrupt, which no system call error maps to; EIO is kIoError.
class PatternFile {
 public:
  // `flags` are those of open().
  static Result<PatternFile> open(const std::filesystem::path& path, int flags,
                                  uint64_t content_seed);

  // These two use system calls of at most 1 MiB.
  Result<void> write_range(uint64_t offset, uint64_t size) const;
  Result<void> verify_range(uint64_t offset, uint64_t size) const;
  // Another size is kIoError if the last byte is unreadable, which marks a lost end of file.
  Result<void> verify_size(uint64_t expected_size) const;
  void set_content_seed(uint64_t content_seed) { pattern_ = ContentPattern(content_seed); }
  // Makes verify_range() append the duration of each system call to `times_ms`.
  void record_read_times(std::vector<double>& times_ms) { read_times_ms_ = &times_ms; }
  Result<void> sync_file() const;
  void drop_cached_pages() const;
  FileDescriptor release_descriptor() && { return std::move(file_); }

 private:
  PatternFile(FileDescriptor file, uint64_t content_seed)
      : file_(std::move(file)), pattern_(content_seed) {}

  FileDescriptor file_;
  ContentPattern pattern_;
  std::vector<double>* read_times_ms_ = nullptr;
};

// Opens or creates `path` without truncating it, writes its first `size` bytes, and returns it.
Result<PatternFile> write_pattern_file(const std::filesystem::path& path, uint64_t content_seed,
                                       uint64_t size);
// Like write_pattern_file(), followed by fsync() and close().
Result<void> save_pattern_file(const std::filesystem::path& path, uint64_t content_seed,
                               uint64_t size);
// Compares the size and every byte.
Result<void> verify_pattern_file(const std::filesystem::path& path, uint64_t content_seed,
                                 uint64_t size);

}  // namespace capfs
