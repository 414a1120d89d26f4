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

Result<void> check_part_ranges(const proto::ChunkPart& part, uint64_t min_offset,
                               uint64_t max_offset) {
  for (const proto::ByteRange& range : part.ranges()) {
    if (range.begin() < min_offset || range.begin() >= range.end() || range.end() > max_offset ||
        std::cmp_greater(part.ranges_size(), kMaxPieceCount)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "range=[{},{}) is empty or outside [{},{}), or range_count={} exceeds {}",
                        range.begin(), range.end(), min_offset, max_offset, part.ranges_size(),
                        kMaxPieceCount);
    }
    min_offset = range.end();
  }
  return {};
}

Result<EncodedBlocks> extract_chunk_part(const ChunkSlice& slice, const proto::ChunkPart& part,
                                         Compression compression) {
  if (part.ranges().empty()) {
    if (!part.accepts_delta()) return EncodedBlocks{{}, Buffer::copy_from(slice.piece_list)};
    return EncodedBlocks{{},
                         slice.delta.empty()
                             ? serialize_chunk_delta({.piece_list = slice.piece_list})
                             : slice.delta};
  }
  const uint64_t offset = slice.blocks.get_byte_offset();
  CAPFS_RETURN_IF_ERROR(
      check_part_ranges(part, offset, offset + slice.blocks.get_byte_count(slice.chunk_size)));
  std::vector<Buffer> buffers;
  for (const proto::ByteRange& range : part.ranges()) {
    CAPFS_ASSIGN_OR_RETURN(buffers.emplace_back(), extract_range(slice, range));
  }
  return encode_blocks(Buffer::concatenate(buffers), compression);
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

Buffer serialize_chunk_delta(const ChunkDelta& delta) {
  proto::ChunkDelta message;
  message.set_piece_list(delta.piece_list);
  *message.mutable_part() = delta.part;
  message.mutable_encoded_sizes()->Assign(delta.bytes.sizes.begin(), delta.bytes.sizes.end());
  message.set_encoded_bytes(std::string(delta.bytes.bytes.get_view()));
  return Buffer::copy_from(message.SerializeAsString());
}

ChunkDelta parse_chunk_delta(const Buffer& message, uint32_t chunk_size) {
  proto::ChunkDelta delta;
  if (!delta.ParseFromArray(message.data(), static_cast<int>(message.size())) ||
      !check_part_ranges(delta.part(), 0, chunk_size)) {
    return {};
  }
  return {delta.piece_list(),
          delta.part(),
          {{delta.encoded_sizes().begin(), delta.encoded_sizes().end()},
           Buffer::copy_from(delta.encoded_bytes())}};
}

bool contains_part(const proto::ChunkPart& outer_part, const proto::ChunkPart& part) {
  return std::ranges::all_of(part.ranges(), [&](const proto::ByteRange& range) {
    return std::ranges::any_of(outer_part.ranges(), [&](const proto::ByteRange& outer_range) {
      return outer_range.begin() <= range.begin() && range.end() <= outer_range.end();
    });
  });
}

uint32_t count_part_bytes(const proto::ChunkPart& part) {
  uint32_t byte_count = 0;
  for (const proto::ByteRange& range : part.ranges()) byte_count += range.end() - range.begin();
  return byte_count;
}

}  // namespace capfs
