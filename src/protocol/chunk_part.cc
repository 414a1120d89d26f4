#include "protocol/chunk_part.h"

#include "protocol/piece_list.h"

namespace capfs {
namespace {

// Decodes only the blocks of `range`, if `slice` lacks its plain bytes.
Result<Buffer> extract_range(const ChunkSlice& slice, const proto::ByteRange& range) {
  const BlockRange blocks = get_covering_blocks(range.begin(), range.end());
  ChunkSlice covering_slice = slice.slice_blocks(blocks);
  if (covering_slice.data.empty()) {
    CAPFS_ASSIGN_OR_RETURN(
        covering_slice.data,
        decode_blocks(covering_slice.get_payload(), blocks.get_byte_count(slice.chunk_size)));
  }
  return covering_slice.data.slice(range.begin() - blocks.get_byte_offset(),
                                   range.end() - range.begin());
}

}  // namespace

BlockRange get_part_blocks(const proto::ChunkPart& part) {
  if (part.ranges().empty()) return {0, 1};
  return get_covering_blocks(part.ranges().begin()->begin(), part.ranges().rbegin()->end());
}

Result<EncodedBlocks> extract_chunk_part(const ChunkSlice& slice, const proto::ChunkPart& part) {
  if (part.ranges().empty()) return EncodedBlocks{{}, Buffer::copy_from(slice.piece_list)};
  uint64_t min_offset = slice.blocks.get_byte_offset();
  const uint64_t max_offset = min_offset + slice.blocks.get_byte_count(slice.chunk_size);
  std::vector<Buffer> buffers;
  for (const proto::ByteRange& range : part.ranges()) {
    if (range.begin() < min_offset || range.begin() >= range.end() || range.end() > max_offset ||
        buffers.size() == kMaxPieceCount) {
      return make_error(ErrorCode::kInvalidArgument,
                        "range=[{},{}) is empty or outside [{},{}), or range_count={} exceeds {}",
                        range.begin(), range.end(), min_offset, max_offset, part.ranges_size(),
                        kMaxPieceCount);
    }
    CAPFS_ASSIGN_OR_RETURN(buffers.emplace_back(), extract_range(slice, range));
    min_offset = range.end();
  }
  return encode_blocks(Buffer::concatenate(buffers), Compression::kZstd);
}

Result<void> insert_chunk_part(const EncodedBlocks& bytes, const proto::ChunkPart& part,
                               Buffer& chunk_data) {
  CAPFS_ASSIGN_OR_RETURN(const Buffer plain, decode_blocks(bytes, count_part_bytes(part)));
  size_t offset = 0;
  for (const proto::ByteRange& range : part.ranges()) {
    offset += plain.get_view().copy(chunk_data.get_mutable_data() + range.begin(),
                                    range.end() - range.begin(), offset);
  }
  return {};
}

uint32_t count_part_bytes(const proto::ChunkPart& part) {
  uint32_t byte_count = 0;
  for (const proto::ByteRange& range : part.ranges()) byte_count += range.end() - range.begin();
  return byte_count;
}

}  // namespace capfs
