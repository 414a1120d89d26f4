#pragma once

// The encoding in which blocks are sent and stored. docs/formats/block-encoding.md specifies it.

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "base/units.h"

namespace capfs {

class DiskFile;

inline constexpr uint32_t kMaxChunkSize = kMiB;
// The unit of verification, of compression, of partial fetches and of caching. A chunk's last block
// may be shorter.
inline constexpr uint32_t kBlockSize = 64 * kKiB;

constexpr uint32_t get_block_count(uint32_t chunk_size) {
  return static_cast<uint32_t>(divide_rounding_up(chunk_size, kBlockSize));
}

// The blocks [begin, end) of a chunk.
struct BlockRange {
  bool contains(BlockRange other) const { return begin <= other.begin && other.end <= end; }
  uint32_t get_byte_offset() const { return begin * kBlockSize; }
  uint32_t get_byte_count(uint32_t chunk_size) const {
    return std::min(end * kBlockSize, chunk_size) - get_byte_offset();
  }
  // Returns the same blocks, counted from `first_block`.
  BlockRange make_relative(uint32_t first_block) const {
    return {begin - first_block, end - first_block};
  }

  uint32_t begin = 0;
  uint32_t end = 0;
};

// Consecutive blocks, counted from 0. The accessors require consistent sizes.
struct EncodedBlocks {
  std::string_view get_block(uint32_t block_index) const;
  EncodedBlocks slice_blocks(BlockRange blocks) const;

  // Of each block in `bytes`: 0 for zeros, the plain size for plain bytes, and otherwise that of a
  // Zstandard frame or an LZ4 block. May be empty if every block is plain.
  std::vector<uint32_t> sizes;
  Buffer bytes;
};

// Blocks of zeros are elided in either case.
enum class Compression : uint8_t { kNone, kZstd, kLz4 };

bool is_all_zeros(std::string_view bytes);

// `plain` has at most kMaxChunkSize bytes. If no block shrinks, the result shares its storage and
// has no sizes.
EncodedBlocks encode_blocks(const Buffer& plain, Compression compression);

// These two accept untrusted input and fail with kCorrupt. `plain_size` bounds the output, and may
// not exceed kMaxChunkSize. The caller must still verify the plain bytes.
Result<void> check_encoded_sizes(const EncodedBlocks& encoded, uint32_t plain_size);
Result<Buffer> decode_blocks(const EncodedBlocks& encoded, uint32_t plain_size);

// Returns `sizes` as they are stored on disk, in 4 bytes each.
std::string format_size_table(std::span<const uint32_t> sizes);
// Returns the CRC32C of the size table and the bytes.
uint32_t compute_payload_checksum(const EncodedBlocks& encoded);
// Reads `blocks` of the `stored_size` encoded bytes at `offset`. Fails with kCorrupt if
// `size_table` does not add up to `stored_size` or the file ends early, or with the disk's error.
Result<EncodedBlocks> read_encoded_blocks(DiskFile& file, uint64_t offset, uint32_t stored_size,
                                          std::string_view size_table, BlockRange blocks);

}  // namespace capfs
