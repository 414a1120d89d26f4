#include "cli/bench/handoff_file.h"

#include <fcntl.h>

#include <random>
#include <unordered_map>

#include "base/units.h"
#include "cli/bench/pattern_file.h"

namespace capfs {
namespace {

constexpr size_t kRandomBlockSize = 64 * kKiB;
constexpr uint64_t kPartialReadPercent = 6;

// A Fisher-Yates shuffle that stops early, and stores only the indices that it has moved.
Result<void> verify_random_blocks(const std::filesystem::path& path, const proto::HandoffRead& read,
                                  uint64_t order_seed) {
  CAPFS_ASSIGN_OR_RETURN(const PatternFile file,
                         PatternFile::open(path, O_RDONLY, read.content_seed()));
  CAPFS_RETURN_IF_ERROR(file.verify_size(read.file_size()));
  const uint64_t block_count = divide_rounding_up(read.file_size(), kRandomBlockSize);
  const uint64_t read_count = divide_rounding_up(block_count * kPartialReadPercent, 100);
  std::mt19937_64 random(order_seed);
  std::unordered_map<uint64_t, uint64_t> moved_indices;
  const auto get_block_index = [&](uint64_t position) -> uint64_t& {
    return moved_indices.try_emplace(position, position).first->second;
  };
  for (uint64_t position = 0; position < read_count; ++position) {
    std::swap(get_block_index(position),
              get_block_index(std::uniform_int_distribution(position, block_count - 1)(random)));
    const uint64_t offset = get_block_index(position) * kRandomBlockSize;
    CAPFS_RETURN_IF_ERROR(
        file.verify_range(offset, std::min(kRandomBlockSize, read.file_size() - offset)));
  }
  return {};
}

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
  CAPFS_ASSIGN_OR_RETURN(PatternFile file,
                         write_pattern_file(path, read.content_seed(), read.file_size()));
  return std::move(file).release_descriptor();
}

proto::HandoffOutcome verify_handoff_file(const std::filesystem::path& mount_point,
                                          const proto::HandoffRead& read, uint64_t order_seed) {
  const std::filesystem::path path = get_handoff_path(mount_point, read);
  const Result<void> result =
      read.is_partial() ? verify_random_blocks(path, read, order_seed)
                        : verify_pattern_file(path, read.content_seed(), read.file_size());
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
