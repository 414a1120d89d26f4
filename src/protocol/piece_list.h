#pragma once

// A piece list divides a chunk at content-defined offsets, so shifted data keeps most of its
// pieces. No digest covers it: it is only a hint. See docs/protocol/pieces.md.

#include <vector>

#include "protocol/chunk.h"

namespace capfs {

// A smaller chunk has an empty list, because its transfer costs little more than a round trip.
inline constexpr uint32_t kMinListedChunkSize = kBlockSize;
// The last piece of a chunk may be smaller.
inline constexpr uint32_t kMinPieceSize = 12 * kKiB;
inline constexpr uint32_t kMaxPieceSize = 64 * kKiB;
inline constexpr uint32_t kEncodedPieceSize = 8;
inline constexpr uint32_t kMaxPieceCount = 256;
// The most chunks that supply pieces of one chunk.
inline constexpr size_t kMaxSourceCount = 16;
static_assert(divide_rounding_up(kMaxChunkSize, kMinPieceSize) * kEncodedPieceSize <=
              kMaxPieceListSize);

// 48 bits of XXH3.
using PieceHash = uint64_t;
// The hash of every piece that has only zero bytes.
inline constexpr PieceHash kZeroPieceHash = 0;

struct Piece {
  uint32_t offset = 0;
  uint32_t size = 0;
  PieceHash hash = 0;
};

PieceHash compute_piece_hash(std::string_view bytes);

// Returns the encoded list of a whole chunk's `data`.
std::string compute_piece_list(std::string_view data);

// Returns no pieces unless `piece_list` is well-formed and covers exactly `chunk_size` bytes.
// Accepts untrusted input.
std::vector<Piece> parse_piece_list(std::string_view piece_list, uint32_t chunk_size);

}  // namespace capfs
