#include "client/read/hole_finder.h"

#include "protocol/limits.h"

namespace capfs {
namespace {

// Programs expect holes to consist of whole blocks.
constexpr uint64_t kHoleAlignment = 4 * kKiB;

uint64_t align_down(uint64_t offset, uint64_t unit) { return offset / unit * unit; }

// Returns the blocks of [begin, end) that have committed, buffered or possibly mapped data.
RangeSet find_data_blocks(const CachedInode& inode, const std::vector<proto::Extent>& extents,
                          uint64_t begin, uint64_t end) {
  RangeSet blocks;
  const auto add_blocks = [&](uint64_t data_begin, uint64_t data_end) {
    blocks.add(align_down(data_begin, kHoleAlignment),
               divide_rounding_up(data_end, kHoleAlignment) * kHoleAlignment);
  };
  for (const proto::Extent& extent : extents) {
    add_blocks(extent.offset(), extent.offset() + extent.length());
  }
  for (const DirtyData::Piece& piece : inode.writes.dirty_data.find_pieces(begin, end)) {
    add_blocks(piece.begin, piece.end);
  }
  RangeSet mapped_ranges;
  mapped_ranges.add(begin, end);
  mapped_ranges.intersect(inode.writes.mapped_ranges);
  for (const proto::ByteRange& range : mapped_ranges.serialize()) {
    add_blocks(range.begin(), range.end());
  }
  return blocks;
}

// Returns a segment boundary, at least `offset`, before which there is no data.
Task<Result<uint64_t>> skip_empty_pages(MetadataFetcher* metadata, FillToken token,
                                        uint64_t offset) {
  const CachedInode& inode = token.get_inode();
  if (offset % kExtentPageSpan != 0 || offset >= inode.get_size() ||
      inode.reads.loaded_pages.contains(offset / kExtentPageSpan)) {
    co_return offset;
  }
  CAPFS_CO_ASSIGN_OR_RETURN(uint64_t data_offset,
                            co_await metadata->find_next_segment(token, offset / kExtentPageSpan));
  for (const uint64_t index : inode.writes.dirty_data.list_segments()) {
    if (index * kSegmentSize >= offset) data_offset = std::min(data_offset, index * kSegmentSize);
  }
  for (const proto::ByteRange& range : inode.writes.mapped_ranges.serialize()) {
    if (range.end() > offset) data_offset = std::min(data_offset, range.begin());
  }
  co_return std::max(offset, align_down(data_offset, kSegmentSize));
}

}  // namespace

Task<Result<std::optional<uint64_t>>> find_seek_offset(MetadataFetcher* metadata, FillToken token,
                                                       uint64_t offset, SeekTarget target) {
  const CachedInode& inode = token.get_inode();
  uint64_t position = offset;
  while (position < inode.get_size()) {
    const uint64_t begin = align_down(position, kHoleAlignment);
    const uint64_t end = align_down(position, kSegmentSize) + kSegmentSize;
    CAPFS_CO_ASSIGN_OR_RETURN(const auto extents,
                              co_await metadata->find_extents(token, begin, end));
    const RangeSet data_blocks = find_data_blocks(inode, extents, begin, end);
    RangeSet matches;
    matches.add(position, end);
    if (target == SeekTarget::kData) {
      matches.intersect(data_blocks);
    } else {
      for (const proto::ByteRange& range : data_blocks.serialize()) {
        matches.remove(range.begin(), range.end());
      }
    }
    if (!matches.empty()) {
      position = matches.serialize().Get(0).begin();
      break;
    }
    position = end;
    if (target == SeekTarget::kData) {
      CAPFS_CO_ASSIGN_OR_RETURN(position, co_await skip_empty_pages(metadata, token, end));
    }
  }

  if (token.is_stale() || !inode.can_use(kSharedBits)) {
    co_return make_error(ErrorCode::kStaleFill, "inode_id={} was revoked during a seek", inode.id);
  }
  const uint64_t size = inode.get_reported_size();
  if (!inode.attributes.incomplete_ranges().empty()) {
    if (offset >= size &&
        RangeSet(inode.attributes.incomplete_ranges()).overlaps(offset, kUnboundedEnd)) {
      co_return make_error(ErrorCode::kLostWrite,
                           "cannot seek from offset={}: the end of inode_id={} may be lost", offset,
                           inode.id);
    }
    position = target == SeekTarget::kData ? offset : size;
  }
  position = std::min(position, size);
  const bool is_found = (target == SeekTarget::kData ? position : offset) < size;
  co_return is_found ? std::optional(position) : std::nullopt;
}

}  // namespace capfs
