#include "bench/handoff_file.h"

#include <fcntl.h>

#include <random>
#include <unordered_map>

#include "base/units.h"
#include "bench/handoff_image.h"
#include "bench/handoff_report.h"
#include "bench/pattern_file.h"
#include "bench/report_units.h"
#include "bench/source_file.h"

namespace capfs {
namespace {

constexpr size_t kRandomBlockSize = 64 * kKiB;
// One segment in this many is rebuilt.
constexpr uint64_t kRebuildInterval = 25;

using RangeOperation = Result<void> (PatternFile::*)(uint64_t, uint64_t) const;

// Calls `operation` on the runs of [offset, end) that have one content seed.
Result<void> visit_range(PatternFile& file, const proto::HandoffRead& read, uint64_t offset,
                         uint64_t end, RangeOperation operation) {
  if (read.rebuild_seed() == 0) return (file.*operation)(offset, end - offset);
  while (offset < end) {
    const uint64_t segment_index = offset / kMiB;
    const uint64_t phase =
        (segment_index + (read.rebuild_seed() % kRebuildInterval)) % kRebuildInterval;
    const uint64_t run_end =
        std::min(end, (segment_index + (phase == 0 ? 1 : kRebuildInterval - phase)) * kMiB);
    file.set_content_seed(phase == 0 ? read.rebuild_seed() : read.content_seed());
    CAPFS_RETURN_IF_ERROR((file.*operation)(offset, run_end - offset));
    offset = run_end;
  }
  return {};
}

// A Fisher-Yates shuffle that stops early, and stores only the indices that it has moved.
Result<void> verify_random_blocks(PatternFile& file, const proto::HandoffRead& read,
                                  uint64_t order_seed) {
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
    CAPFS_RETURN_IF_ERROR(visit_range(file, read, offset,
                                      std::min(offset + kRandomBlockSize, read.file_size()),
                                      &PatternFile::verify_range));
  }
  return {};
}

Result<void> verify_hash(const FileDescriptor& file, const proto::HandoffRead& read) {
  CAPFS_ASSIGN_OR_RETURN(const ContentSummary summary, summarize_content(file));
  if (summary.size == read.file_size() && summary.hash == read.content_hash()) return {};
  return make_error(ErrorCode::kCorrupt,
                    "read {} bytes with the hash {:016x}, expected {} with {:016x}", summary.size,
                    summary.hash, read.file_size(), read.content_hash());
}

Result<void> verify_content(const std::filesystem::path& path, const proto::HandoffRead& read,
                            uint64_t order_seed, std::vector<double>& call_times_ms,
                            const std::function<void()>& on_opened) {
  // As for a user, the first open of an image is that of mount(8).
  if (read.is_image()) return verify_image(path, read, order_seed, on_opened);
  CAPFS_ASSIGN_OR_RETURN(PatternFile file, PatternFile::open(path, O_RDONLY, read.content_seed()));
  on_opened();
  file.record_read_times(call_times_ms);
  CAPFS_RETURN_IF_ERROR(file.verify_size(read.file_size()));
  if (read.has_content_hash()) return verify_hash(std::move(file).release_descriptor(), read);
  if (read.is_partial()) return verify_random_blocks(file, read, order_seed);
  return visit_range(file, read, 0, read.file_size(), &PatternFile::verify_range);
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
                         PatternFile::open(path, O_WRONLY | O_CREAT, read.content_seed()));
  CAPFS_RETURN_IF_ERROR(visit_range(file, read, 0, read.file_size(), &PatternFile::write_range));
  return std::move(file).release_descriptor();
}

proto::HandoffOutcome verify_handoff_file(const std::filesystem::path& mount_point,
                                          const proto::HandoffRead& read, uint64_t order_seed) {
  const std::filesystem::path path = get_handoff_path(mount_point, read);
  proto::HandoffOutcome outcome;
  const TimePoint start_time = std::chrono::steady_clock::now();
  const auto get_elapsed_ms = [&] {
    return convert_to_ms(std::chrono::steady_clock::now() - start_time);
  };
  std::vector<double> call_times_ms;
  const Result<void> result = verify_content(path, read, order_seed, call_times_ms,
                                             [&] { outcome.set_open_ms(get_elapsed_ms()); });
  outcome.set_duration_ms(get_elapsed_ms());
  outcome.set_call_median_ms(compute_percentile(call_times_ms, 50));
  outcome.set_call_p99_ms(compute_percentile(call_times_ms, 99));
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
