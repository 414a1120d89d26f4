#include "protocol/extent_map.h"

#include "protocol/limits.h"

namespace capfs {

Result<void> validate_extent(const proto::Extent& extent) {
  const uint64_t length = extent.length();
  if (extent.offset() > kMaxFileSize - length) {
    return make_error(ErrorCode::kFileTooLarge, "extent offset={} length={} ends beyond {}",
                      extent.offset(), length, kMaxFileSize);
  }
  if (length == 0 || (extent.offset() % kSegmentSize) + length > kSegmentSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "extent offset={} length={} is empty or crosses a segment boundary",
                      extent.offset(), length);
  }
  if (extent.has_inline_data() && extent.inline_data().size() != length) {
    return make_error(ErrorCode::kInvalidArgument, "extent length={} has inline_data size={}",
                      length, extent.inline_data().size());
  }
  if (!extent.has_chunk()) return {};
  const proto::ChunkReference& chunk = extent.chunk();
  if (chunk.size() > kMaxChunkSize || extent.chunk_offset() + length > chunk.size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "extent chunk_offset={} length={} does not fit a valid chunk size={}",
                      extent.chunk_offset(), length, chunk.size());
  }
  CAPFS_RETURN_IF_ERROR(parse_digest(chunk.digest()));
  return {};
}

proto::Extent slice_extent(const proto::Extent& extent, uint64_t skipped_bytes, uint64_t length) {
  proto::Extent part;
  part.set_offset(extent.offset() + skipped_bytes);
  part.set_length(static_cast<uint32_t>(length));
  if (extent.has_chunk()) {
    *part.mutable_chunk() = extent.chunk();
    part.set_chunk_offset(extent.chunk_offset() + static_cast<uint32_t>(skipped_bytes));
  } else {
    part.set_inline_data(extent.inline_data().substr(skipped_bytes, length));
  }
  return part;
}

BlockRange get_extent_blocks(const proto::Extent& extent) {
  return {extent.chunk_offset() / kBlockSize,
          get_block_count(extent.chunk_offset() + extent.length())};
}

void ExtentMap::overlay(const proto::Extent& extent) {
  const uint64_t end = extent.offset() + extent.length();
  if (extent.source_case() == proto::Extent::SOURCE_NOT_SET) {
    entries_.erase(extent.offset(), end);
  } else {
    entries_.assign(extent.offset(), end, Entry{extent});
  }
}

void ExtentMap::truncate(uint64_t size) { entries_.erase(size, kMaxFileSize); }

std::vector<proto::Extent> ExtentMap::find_extents(uint64_t begin, uint64_t end) const {
  std::vector<proto::Extent> extents;
  for (auto& part : entries_.find(begin, end)) extents.push_back(std::move(part.value.extent));
  return extents;
}

bool ExtentMap::is_segment_within_limits(uint64_t segment_index) const {
  const auto& intervals = entries_.get_intervals();
  const auto end = intervals.lower_bound((segment_index + 1) * kSegmentSize);
  size_t extent_count = 0;
  size_t inline_bytes = 0;
  for (auto next = intervals.lower_bound(segment_index * kSegmentSize); next != end; ++next) {
    ++extent_count;
    inline_bytes += next->second.value.extent.inline_data().size();
  }
  return extent_count <= kMaxSegmentExtents && inline_bytes <= kMaxSegmentInlineBytes;
}

}  // namespace capfs
