#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/checksum.h"
#include "protocol/block_codec.h"

namespace capfs {

inline constexpr uint32_t kMaxPieceListSize = 8 * kKiB;

// The SHA-256 of the concatenated BLAKE3 hashes of a chunk's blocks.
using Digest = Sha256;

// Consecutive blocks of a chunk, with what is needed to verify them.
struct ChunkSlice {
  // The form in which `blocks` are sent and stored.
  EncodedBlocks get_payload() const {
    return encoded.sizes.empty() ? EncodedBlocks{{}, data} : encoded;
  }
  // Clears `data` unless `payload` has no sizes, and so is plain.
  void set_payload(EncodedBlocks payload);
  // The plain size of `blocks` less the size of the payload.
  uint32_t get_saved_bytes() const {
    return encoded.sizes.empty() ? 0 : blocks.get_byte_count(chunk_size) - encoded.bytes.size();
  }
  // Returns what a disk stores after the block hashes: the size table, unless no byte is saved, and
  // the piece list.
  std::string format_tables() const;
  // Requires a non-empty `range` within `blocks`.
  ChunkSlice slice_blocks(BlockRange range) const;

  Digest digest{};
  uint32_t chunk_size = 0;
  std::string block_hashes;  // Of every block of the chunk.
  BlockRange blocks;
  // The plain bytes. Data servers pass an encoded slice on without them.
  Buffer data;
  EncodedBlocks encoded;  // Unused if it has no sizes.
  // The result of compute_payload_checksum() when the payload was encoded or last verified.
  std::optional<uint32_t> payload_checksum;
  // Of the whole chunk, or empty. A hint that the digest does not cover.
  std::string piece_list;
  // The serialized proto::ChunkDelta from which this client assembled the chunk, or empty. It is
  // kept in memory only.
  Buffer delta;
};

// Hashes `data`, which has 1 to kMaxChunkSize bytes, and returns it as a whole chunk.
ChunkSlice hash_chunk(Buffer data);

// Fails with kCorrupt unless the sizes are consistent, `block_hashes` matches `digest`, and each
// block of `data` matches its hash. Accepts untrusted input.
Result<void> verify_chunk_slice(const ChunkSlice& slice);

// Fails with kCorrupt unless the payload matches `payload_checksum`. A slice without one is decoded
// and verified against its digest instead. Accepts untrusted input.
Result<void> verify_chunk_payload(const ChunkSlice& slice);

// Adds the encoded form of `slice.data`, and its checksum.
ChunkSlice encode_chunk_slice(ChunkSlice slice, Compression compression);
// Derives `data` from the payload, and verifies it. Accepts untrusted input; fails with kCorrupt.
Result<ChunkSlice> decode_chunk_slice(ChunkSlice slice);

// Sets the fields of a message that describe its payload, and returns that payload.
template <typename Message>
Buffer pack_slice(const ChunkSlice& slice, Message& message) {
  EncodedBlocks payload = slice.get_payload();
  message.set_block_hashes(slice.block_hashes);
  message.mutable_encoded_sizes()->Assign(payload.sizes.begin(), payload.sizes.end());
  message.set_piece_list(slice.piece_list);
  if constexpr (requires { message.payload_crc32c(); }) {
    if (slice.payload_checksum) message.set_payload_crc32c(*slice.payload_checksum);
  }
  return std::move(payload.bytes);
}

// The inverse of pack_slice(). Drops a piece list that is too long, and checks nothing else.
template <typename Message>
void unpack_slice(const Message& message, Buffer payload, ChunkSlice& slice) {
  slice.block_hashes = message.block_hashes();
  const auto& sizes = message.encoded_sizes();
  slice.set_payload({{sizes.begin(), sizes.end()}, std::move(payload)});
  if (message.piece_list().size() <= kMaxPieceListSize) slice.piece_list = message.piece_list();
  if constexpr (requires { message.payload_crc32c(); }) {
    if (message.has_payload_crc32c()) slice.payload_checksum = message.payload_crc32c();
  }
}

// Fails with kInvalidArgument unless `bytes` has the size of a digest.
Result<Digest> parse_digest(std::string_view bytes);

}  // namespace capfs
