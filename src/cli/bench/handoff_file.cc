#include "cli/bench/handoff_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <random>
#include <unordered_map>
#include <vector>

#include "base/text.h"
#include "base/units.h"
#include "cli/bench/content_pattern.h"
#include "cli/bench/interruption.h"

namespace capfs {
namespace {

constexpr size_t kSequentialBlockSize = kMiB;
constexpr size_t kRandomBlockSize = 64 * kKiB;
constexpr uint64_t kPartialReadPercent = 6;

// Reports wrong data with kCorrupt, which no system call error maps to.
class FileVerifier {
 public:
  explicit FileVerifier(const proto::HandoffRead& read)
      : file_size_(read.file_size()), pattern_(read.content_seed()) {}

  Result<void> open_file(const std::filesystem::path& path) {
    file_ = FileDescriptor(::open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC));
    if (!file_.is_open()) return make_system_error(errno, "open");
    struct stat status{};
    if (::fstat(file_.get(), &status) != 0) return make_system_error(errno, "fstat");
    if (std::cmp_equal(status.st_size, file_size_)) return {};
    return make_error(ErrorCode::kCorrupt, "the size is {}, expected {}", status.st_size,
                      file_size_);
  }

  Result<void> verify_whole_file() {
    for (uint64_t offset = 0; offset < file_size_; offset += kSequentialBlockSize) {
      CAPFS_RETURN_IF_ERROR(verify_block(offset, kSequentialBlockSize));
    }
    return {};
  }

  // A Fisher-Yates shuffle that stops early, and stores only the indices that it has moved.
  Result<void> verify_random_blocks(uint64_t order_seed) {
    const uint64_t block_count = divide_rounding_up(file_size_, kRandomBlockSize);
    const uint64_t read_count = divide_rounding_up(block_count * kPartialReadPercent, 100);
    std::mt19937_64 random(order_seed);
    std::unordered_map<uint64_t, uint64_t> moved_indices;
    const auto get_block_index = [&](uint64_t position) -> uint64_t& {
      return moved_indices.try_emplace(position, position).first->second;
    };
    for (uint64_t position = 0; position < read_count; ++position) {
      std::swap(get_block_index(position),
                get_block_index(std::uniform_int_distribution(position, block_count - 1)(random)));
      CAPFS_RETURN_IF_ERROR(
          verify_block(get_block_index(position) * kRandomBlockSize, kRandomBlockSize));
    }
    return {};
  }

 private:
  Result<void> verify_block(uint64_t offset, size_t block_size) {
    const uint64_t end_offset = std::min<uint64_t>(offset + block_size, file_size_);
    while (offset < end_offset) {
      const ssize_t size =
          ::pread(file_.get(), buffer_.data(), end_offset - offset, static_cast<off_t>(offset));
      if (size < 0) return make_system_error(errno, fmt::format("read at offset {}", offset));
      if (size == 0) return make_error(ErrorCode::kCorrupt, "end of file at offset {}", offset);
      if (const auto wrong_offset =
              pattern_.find_mismatch(offset, {buffer_.data(), static_cast<size_t>(size)})) {
        return make_error(ErrorCode::kCorrupt, "the byte at offset {} is wrong: {:#04x}",
                          *wrong_offset, static_cast<uint8_t>(buffer_[*wrong_offset - offset]));
      }
      offset += size;
    }
    return {};
  }

  uint64_t file_size_;
  ContentPattern pattern_;
  FileDescriptor file_;
  std::vector<char> buffer_ = std::vector<char>(kSequentialBlockSize);
};

}  // namespace

std::filesystem::path get_handoff_directory(const std::filesystem::path& mount_point,
                                            uint64_t run_id) {
  return mount_point / fmt::format("capfs-bench-{:016x}", run_id);
}

std::filesystem::path get_handoff_path(const std::filesystem::path& mount_point,
                                       const proto::HandoffRead& read) {
  return get_handoff_directory(mount_point, read.run_id()) /
         fmt::format("image-{}", read.file_index());
}

Result<FileDescriptor> write_handoff_file(const std::filesystem::path& path,
                                          const proto::HandoffRead& read) {
  FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644));
  if (!file.is_open()) return make_system_error(errno, "open " + escape_bytes(path.native()));
  const ContentPattern pattern(read.content_seed());
  std::vector<char> buffer(kSequentialBlockSize);
  for (uint64_t offset = 0; offset < read.file_size();) {
    CAPFS_RETURN_IF_ERROR(check_interruption());
    const std::span block(buffer.data(),
                          std::min<uint64_t>(buffer.size(), read.file_size() - offset));
    pattern.fill_bytes(offset, block);
    const ssize_t size = ::write(file.get(), block.data(), block.size());
    if (size < 0) return make_system_error(errno, "write " + escape_bytes(path.native()));
    offset += size;
  }
  return file;
}

proto::HandoffOutcome verify_handoff_file(const std::filesystem::path& mount_point,
                                          const proto::HandoffRead& read, uint64_t order_seed) {
  FileVerifier verifier(read);
  Result<void> result = verifier.open_file(get_handoff_path(mount_point, read));
  if (result) {
    result = read.is_partial() ? verifier.verify_random_blocks(order_seed)
                               : verifier.verify_whole_file();
  }
  proto::HandoffOutcome outcome;
  if (result) {
    outcome.set_kind(proto::HandoffOutcome::KIND_VERIFIED);
  } else {
    outcome.set_kind(has_error(result, ErrorCode::kCorrupt) ? proto::HandoffOutcome::KIND_WRONG
                                                            : proto::HandoffOutcome::KIND_FAILED);
    outcome.set_message(result.error().message);
  }
  return outcome;
}

}  // namespace capfs
