#include "protocol/chunk.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace capfs {
namespace {

Blake3 hash_block(std::string_view block) {
  if (block.size() != kBlockSize || !is_all_zeros(block)) return compute_blake3(block);
  static const Blake3 kZeroBlockHash = compute_blake3(block);
  return kZeroBlockHash;
}

std::string hash_blocks(std::string_view data) {
  std::string hashes;
  for (size_t offset = 0; offset < data.size(); offset += kBlockSize) {
    hashes += get_view(hash_block(data.substr(offset, kBlockSize)));
  }
  return hashes;
}

}  // namespace

void ChunkSlice::set_payload(EncodedBlocks payload) {
  data = payload.sizes.empty() ? std::exchange(payload.bytes, {}) : Buffer();
  encoded = std::move(payload);
  payload_checksum.reset();
}

std::string ChunkSlice::format_tables() const {
  return get_saved_bytes() == 0 ? piece_list : format_size_table(encoded.sizes) + piece_list;
}

ChunkSlice ChunkSlice::slice_blocks(BlockRange range) const {
  ChunkSlice slice = *this;
  slice.blocks = range;
  slice.payload_checksum.reset();
  range = range.make_relative(blocks.begin);
  if (!data.empty())
    slice.data = data.slice(range.get_byte_offset(), range.get_byte_count(data.size()));
  if (!encoded.sizes.empty()) slice.encoded = encoded.slice_blocks(range);
  return slice;
}

ChunkSlice hash_chunk(Buffer data) {
  CAPFS_CHECK(!data.empty() && data.size() <= kMaxChunkSize, "size={}", data.size());
  const auto chunk_size = static_cast<uint32_t>(data.size());
  std::string block_hashes = hash_blocks(data.get_view());
  return {.digest = compute_sha256(block_hashes),
          .chunk_size = chunk_size,
          .block_hashes = std::move(block_hashes),
          .blocks = {0, get_block_count(chunk_size)},
          .data = std::move(data)};
}

Result<void> verify_chunk_slice(const ChunkSlice& slice) {
  const uint32_t block_count = get_block_count(slice.chunk_size);
  if (slice.chunk_size > kMaxChunkSize || slice.blocks.begin >= slice.blocks.end ||
      slice.blocks.end > block_count || slice.block_hashes.size() != block_count * sizeof(Blake3) ||
      slice.data.size() != slice.blocks.get_byte_count(slice.chunk_size)) {
    return make_error(ErrorCode::kCorrupt,
                      "inconsistent chunk slice: chunk_size={} blocks=[{},{}) data_size={} "
                      "block_hashes_size={}",
                      slice.chunk_size, slice.blocks.begin, slice.blocks.end, slice.data.size(),
                      slice.block_hashes.size());
  }
  if (compute_sha256(slice.block_hashes) != slice.digest) {
    return make_error(ErrorCode::kCorrupt, "block_hashes does not match the chunk digest");
  }
  if (!std::string_view(slice.block_hashes)
           .substr(slice.blocks.begin * sizeof(Blake3))
           .starts_with(hash_blocks(slice.data.get_view()))) {
    return make_error(ErrorCode::kCorrupt, "data of blocks=[{},{}) does not match block_hashes",
                      slice.blocks.begin, slice.blocks.end);
  }
  return {};
}

Result<void> verify_chunk_payload(const ChunkSlice& slice) {
  if (!slice.payload_checksum) {
    CAPFS_RETURN_IF_ERROR(decode_chunk_slice(slice));
    return {};
  }
  const uint32_t checksum = compute_payload_checksum(slice.get_payload());
  if (checksum == *slice.payload_checksum) return {};
  return make_error(ErrorCode::kCorrupt, "the payload has payload_crc32c={:#x}, expected {:#x}",
                    checksum, *slice.payload_checksum);
}

ChunkSlice encode_chunk_slice(ChunkSlice slice, Compression compression) {
  EncodedBlocks encoded = encode_blocks(slice.data, compression);
  if (!encoded.sizes.empty()) slice.encoded = std::move(encoded);
  slice.payload_checksum = compute_payload_checksum(slice.get_payload());
  return slice;
}

Result<ChunkSlice> decode_chunk_slice(ChunkSlice slice) {
  CAPFS_ASSIGN_OR_RETURN(slice.data, decode_blocks(slice.get_payload(),
                                                   slice.blocks.get_byte_count(slice.chunk_size)));
  CAPFS_RETURN_IF_ERROR(verify_chunk_slice(slice));
  return slice;
}

Result<Digest> parse_digest(std::string_view bytes) {
  Digest digest;
  if (bytes.size() != digest.size()) {
    return make_error(ErrorCode::kInvalidArgument, "digest has size={}, expected {}", bytes.size(),
                      digest.size());
  }
  std::ranges::copy(bytes, digest.begin());
  return digest;
}

}  // namespace capfs
