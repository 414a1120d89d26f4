#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/buffer.h"
#include "base/checksum.h"
#include "base/result.h"
#include "base/units.h"

namespace capfs {

inline constexpr uint32_t kMaxChunkSize = kMiB;
// The unit of verification, of partial fetches and of caching. A chunk's last block may be shorter.
inline constexpr uint32_t kBlockSize = 64 * kKiB;

// The SHA-256 of the concatenated BLAKE3 hashes of a chunk's blocks.
using Digest = Sha256;

constexpr uint32_t get_block_count(uint32_t chunk_size) {
  return static_cast<uint32_t>(divide_rounding_up(chunk_size, kBlockSize));
}

// The blocks [begin, end) of a chunk.
struct BlockRange {
  uint32_t begin = 0;
  uint32_t end = 0;

  bool contains(BlockRange other) const { return begin <= other.begin && other.end <= end; }
  uint32_t get_byte_offset() const { return begin * kBlockSize; }
  uint32_t get_byte_count(uint32_t chunk_size) const {
    return std::min(end * kBlockSize, chunk_size) - get_byte_offset();
  }
};

// Consecutive blocks of a chunk, with what is needed to verify them.
struct ChunkSlice {
  Digest digest{};
  uint32_t chunk_size = 0;
  std::string block_hashes;  // Of every block of the chunk.
  BlockRange blocks;
  Buffer data;
};

// Hashes `data`, which has 1 to kMaxChunkSize bytes, and returns it as a whole chunk.
ChunkSlice hash_chunk(Buffer data);

// Fails with kCorrupt unless the sizes are consistent, `block_hashes` matches `digest`, and each
// block of `data` matches its hash. Accepts untrusted input.
Result<void> verify_chunk_slice(const ChunkSlice& slice);

// Fails with kInvalidArgument unless `bytes` has the size of a digest.
Result<Digest> parse_digest(std::string_view bytes);

}  // namespace capfs
