#include "bench/pattern_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <utility>
#include <vector>

#include "base/text.h"
#include "base/units.h"
#include "bench/interruption.h"
#include "bench/report_units.h"

namespace capfs {

Result<PatternFile> PatternFile::open(const std::filesystem::path& path, int flags,
                                      uint64_t content_seed) {
  FileDescriptor file(::open(path.c_str(), flags | O_NOFOLLOW | O_CLOEXEC, 0644));
  if (!file.is_open()) return make_system_error(errno, "open " + escape_bytes(path.native()));
  return PatternFile(std::move(file), content_seed);
}

Result<void> PatternFile::write_range(uint64_t offset, uint64_t size) const {
  std::vector<char> buffer(std::min(size, kMiB));
  for (const uint64_t end_offset = offset + size; offset < end_offset;) {
    CAPFS_RETURN_IF_ERROR(check_interruption());
    const std::span block(buffer.data(), std::min(end_offset - offset, kMiB));
    pattern_.fill_bytes(offset, block);
    const ssize_t written_size =
        ::pwrite(file_.get(), block.data(), block.size(), static_cast<off_t>(offset));
    if (written_size < 0)
      return make_system_error(errno, fmt::format("write at offset {}", offset));
    offset += written_size;
  }
  return {};
}

Result<void> PatternFile::verify_range(uint64_t offset, uint64_t size) const {
  std::vector<char> buffer(std::min(size, kMiB));
  for (const uint64_t end_offset = offset + size; offset < end_offset;) {
    const TimePoint start_time = std::chrono::steady_clock::now();
    const ssize_t read_size =
        ::pread(file_.get(), buffer.data(), std::min(end_offset - offset, kMiB),
                static_cast<off_t>(offset));
    if (read_size < 0) return make_system_error(errno, fmt::format("read at offset {}", offset));
    if (read_times_ms_ != nullptr) {
      read_times_ms_->push_back(convert_to_ms(std::chrono::steady_clock::now() - start_time));
    }
    if (read_size == 0) return make_error(ErrorCode::kCorrupt, "end of file at offset {}", offset);
    if (const auto wrong_offset =
            pattern_.find_mismatch(offset, {buffer.data(), static_cast<size_t>(read_size)})) {
      return make_error(ErrorCode::kCorrupt, "the byte at offset {} is wrong: {:#04x}",
                        *wrong_offset, static_cast<uint8_t>(buffer[*wrong_offset - offset]));
    }
    offset += read_size;
  }
  return {};
}

Result<void> PatternFile::verify_size(uint64_t expected_size) const {
  struct stat status{};
  if (::fstat(file_.get(), &status) != 0) return make_system_error(errno, "fstat");
  if (std::cmp_equal(status.st_size, expected_size)) return {};
  if (status.st_size > 0) {
    Result<void> result = verify_range(status.st_size - 1, 1);
    if (has_error(result, ErrorCode::kIoError)) return result;
  }
  return make_error(ErrorCode::kCorrupt, "the size is {}, expected {}", status.st_size,
                    expected_size);
}

Result<void> PatternFile::sync_file() const {
  if (::fsync(file_.get()) != 0) return make_system_error(errno, "fsync");
  return {};
}

void PatternFile::drop_cached_pages() const {
  ::posix_fadvise(file_.get(), 0, 0, POSIX_FADV_DONTNEED);
}

Result<PatternFile> write_pattern_file(const std::filesystem::path& path, uint64_t content_seed,
                                       uint64_t size) {
  CAPFS_ASSIGN_OR_RETURN(PatternFile file,
                         PatternFile::open(path, O_WRONLY | O_CREAT, content_seed));
  CAPFS_RETURN_IF_ERROR(file.write_range(0, size));
  return file;
}

Result<void> save_pattern_file(const std::filesystem::path& path, uint64_t content_seed,
                               uint64_t size) {
  CAPFS_ASSIGN_OR_RETURN(const PatternFile file, write_pattern_file(path, content_seed, size));
  return file.sync_file();
}

Result<void> verify_pattern_file(const std::filesystem::path& path, uint64_t content_seed,
                                 uint64_t size) {
  CAPFS_ASSIGN_OR_RETURN(const PatternFile file, PatternFile::open(path, O_RDONLY, content_seed));
  CAPFS_RETURN_IF_ERROR(file.verify_size(size));
  return file.verify_range(0, size);
}

}  // namespace capfs
