#include "fuse/spool/spool_copier.h"

#include <xxhash.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>  // Selects AVX2 or AVX-512 at run time.
#endif

#include <deque>
#include <ranges>

#include "protocol/limits.h"

namespace capfs::fuse {
namespace {

constexpr size_t kMaxConcurrentReads = 16;
constexpr uint64_t kHashedBlockSize = 16 * kKiB;
// The smallest holes of a segment become zeros, so that it needs no compaction.
constexpr size_t kMaxSegmentRangeCount = kMaxSegmentExtents / 4;

}  // namespace

SpoolCopier::SpoolCopier(EventLoop& loop, Client& client, InodeId inode_id, FileHandle handle,
                         std::shared_ptr<const SpoolFile> file, Counter& copied_bytes)
    : loop_(loop),
      client_(client),
      inode_id_(inode_id),
      handle_(handle),
      file_(std::move(file)),
      copied_bytes_(copied_bytes),
      lock_(loop, 1),
      copied_size_(file_->get_status().size) {}

template <typename Value>
Result<Value> SpoolCopier::check_disk_result(Result<Value> result) {
  if (result && !has_failed_) return result;
  has_failed_ = true;
  return make_error(ErrorCode::kIoError, "the spool file of inode_id={} is lost: {}", inode_id_,
                    result ? "an earlier call has failed" : result.error().message);
}

Task<Result<SpoolCopier::SegmentRanges>> SpoolCopier::find_segments(uint64_t first_index) {
  const auto find = [file = file_, first_index]() -> Result<SegmentRanges> {
    CAPFS_ASSIGN_OR_RETURN(const RangeSet data, file->find_data(first_index * kSegmentSize));
    SegmentRanges segments;
    for (const proto::ByteRange& range : data.serialize()) {
      for (uint64_t index = range.begin() / kSegmentSize; index * kSegmentSize < range.end();
           ++index) {
        segments[index].add(std::max(range.begin(), index * kSegmentSize),
                            std::min(range.end(), (index + 1) * kSegmentSize));
      }
    }
    for (auto& [index, ranges] : segments) ranges.coarsen(kMaxSegmentRangeCount);
    return segments;
  };
  co_return check_disk_result(co_await run_offloaded(loop_, WorkKind::kDisk, find));
}

Result<SpoolCopier::SegmentContent> SpoolCopier::read_segment(const SpoolFile& file, uint64_t index,
                                                              const RangeSet& ranges) {
  SegmentContent content{.index = index};
  content.block_hashes.resize(kSegmentSize / kHashedBlockSize);
  for (const proto::ByteRange& range : ranges.serialize()) {
    CAPFS_ASSIGN_OR_RETURN(Buffer data, file.read_range(range.begin(), range.end()));
    if (data.empty()) break;
    const uint64_t end = range.begin() + data.size();
    for (uint64_t offset = range.begin(), size = 0; offset < end; offset += size) {
      size = std::min(end - offset, kHashedBlockSize - (offset % kHashedBlockSize));
      const XXH128_hash_t part_hash =
          XXH3_128bits_withSeed(data.data() + (offset - range.begin()), size, offset);
      Hash& hash = content.block_hashes[offset % kSegmentSize / kHashedBlockSize];
      hash = {hash.first ^ part_hash.low64, hash.second ^ part_hash.high64};
    }
    content.ranges.add(range.begin(), end);
    content.parts.emplace_back(range.begin(), std::move(data));
  }
  return content;
}

RangeSet SpoolCopier::find_changes(const CopiedSegment& copy, const SegmentContent& content) {
  if (copy.block_hashes.empty()) return content.ranges;
  RangeSet changes;
  for (size_t block_index = 0; block_index < copy.block_hashes.size(); ++block_index) {
    const uint64_t begin = (content.index * kSegmentSize) + (block_index * kHashedBlockSize);
    if (copy.block_hashes[block_index] != content.block_hashes[block_index]) {
      changes.add(begin, begin + kHashedBlockSize);
    }
  }
  changes.intersect(content.ranges);
  return changes;
}

Task<Result<void>> SpoolCopier::write_segment(SegmentContent content) {
  CopiedSegment& segment = segments_[content.index];
  if (segment.block_hashes == content.block_hashes) co_return {};
  // A hole is committed at once, so it must not cover synced bytes that the spool still has.
  RangeSet holes = segment.ranges;
  for (const auto& [offset, data] : content.parts) holes.remove(offset, offset + data.size());
  RangeSet changes = find_changes(segment, content);
  // Each write or hole can split an extent.
  size_t extent_count =
      segment.extent_count + (2 * changes.get_range_count()) + holes.get_range_count();
  if (changes == content.ranges || extent_count > kMaxSegmentExtents) {
    changes = content.ranges;
    extent_count = changes.get_range_count();
  }
  segment.block_hashes.clear();
  segment.ranges.add(content.ranges);
  for (const proto::ByteRange& hole : holes.serialize()) {
    CAPFS_CO_RETURN_IF_ERROR(co_await client_.allocate({.handle = handle_,
                                                        .offset = hole.begin(),
                                                        .size = hole.end() - hole.begin(),
                                                        .should_punch_hole = true,
                                                        .should_keep_size = true}));
  }
  for (const proto::ByteRange& change : changes.serialize()) {
    const auto& [offset, part] = *std::ranges::find_if(content.parts, [&](const auto& entry) {
      return change.begin() < entry.first + entry.second.size();
    });
    const Buffer data = part.slice(change.begin() - offset, change.end() - change.begin());
    CAPFS_CO_RETURN_IF_ERROR(co_await client_.write(
        {.handle = handle_,
         .offset = change.begin(),
         .data = data.size() == part.size() ? data : Buffer::copy_from(data.get_view()),
         .needs_exclusive_access = true}));
    copied_size_ = std::max(copied_size_, change.end());
    copied_bytes_.Increment(static_cast<double>(data.size()));
  }
  segment = {std::move(content.ranges), std::move(content.block_hashes), extent_count};
  co_return {};
}

Task<Result<void>> SpoolCopier::copy_segments(SegmentRanges segments) {
  std::deque<Task<Result<SegmentContent>>> reads;
  for (auto next = segments.begin(); next != segments.end() || !reads.empty(); reads.pop_front()) {
    for (; next != segments.end() && reads.size() < kMaxConcurrentReads; ++next) {
      reads.push_back(run_offloaded(loop_, WorkKind::kDisk, [file = file_, segment = *next] {
        return read_segment(*file, segment.first, segment.second);
      }));
    }
    CAPFS_CO_ASSIGN_OR_RETURN(SegmentContent content, check_disk_result(co_await reads.front()));
    CAPFS_CO_RETURN_IF_ERROR(co_await write_segment(std::move(content)));
  }
  co_return {};
}

Task<Result<bool>> SpoolCopier::copy_settled_segments() {
  const Semaphore::Permit permit = co_await lock_.acquire();
  const auto is_full = [](const RangeSet& ranges) {
    return ranges.get_byte_count() == kSegmentSize;
  };
  for (auto first = segments_.find(first_partial_index_);
       first != segments_.end() && first->first == first_partial_index_ &&
       is_full(first->second.ranges);
       ++first) {
    ++first_partial_index_;
  }
  CAPFS_CO_ASSIGN_OR_RETURN(SegmentRanges found, co_await find_segments(first_partial_index_));
  const uint64_t last_index = file_->get_status().size / kSegmentSize;
  SegmentRanges earlier = std::exchange(unsettled_segments_, {});
  SegmentRanges settled;
  for (auto& [index, ranges] : found) {
    const auto copied = segments_.find(index);
    // An appender still fills the last segment.
    if (index >= last_index || (copied != segments_.end() && copied->second.ranges == ranges)) {
      continue;
    }
    const bool is_settled = is_full(ranges) || earlier[index] == ranges;
    (is_settled ? settled : unsettled_segments_).emplace(index, std::move(ranges));
  }
  CAPFS_CO_RETURN_IF_ERROR(co_await copy_segments(std::move(settled)));
  co_return !unsettled_segments_.empty();
}

Task<Result<void>> SpoolCopier::truncate_copy(uint64_t size) {
  const auto first_cut = segments_.lower_bound(size / kSegmentSize);
  for (auto& [index, segment] : std::ranges::subrange(first_cut, segments_.end())) {
    segment.block_hashes.clear();
  }
  CAPFS_CO_RETURN_IF_ERROR(co_await client_.truncate(inode_id_, size, handle_));
  for (auto& [index, segment] : std::ranges::subrange(first_cut, segments_.end())) {
    segment.ranges.remove(size, kUnboundedEnd);
  }
  copied_size_ = size;
  first_partial_index_ = 0;
  co_return {};
}

Task<Result<void>> SpoolCopier::copy_all_changes() {
  const Semaphore::Permit permit = co_await lock_.acquire();
  const uint64_t size = file_->get_status().size;
  if (size < copied_size_) CAPFS_CO_RETURN_IF_ERROR(co_await truncate_copy(size));
  CAPFS_CO_ASSIGN_OR_RETURN(SegmentRanges segments, co_await find_segments(0));
  for (const auto& [index, segment] : segments_) segments.try_emplace(index);
  CAPFS_CO_RETURN_IF_ERROR(co_await copy_segments(std::move(segments)));
  if (size > copied_size_) {
    CAPFS_CO_RETURN_IF_ERROR(co_await client_.allocate({.handle = handle_, .size = size}));
    copied_size_ = size;
  }
  co_return check_disk_result(co_await run_offloaded(
      loop_, WorkKind::kDisk, [file = file_] { return file->check_write_back(); }));
}

}  // namespace capfs::fuse
