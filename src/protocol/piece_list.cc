#include "protocol/piece_list.h"

#include <xxhash.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>  // Selects AVX2 or AVX-512 at run time.
#endif

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>

namespace capfs {
namespace {

// An encoded piece has its size minus 1 in the low bits, and its hash in the others.
constexpr int kSizeBitCount = 16;
static_assert(kMaxPieceSize == 1U << kSizeBitCount);

// The gear hash depends on this many bytes.
constexpr size_t kWindowSize = 64;
// One offset in 4 KiB has a lower hash, so the mean piece has 16 KiB and a quarter of it is
// scanned.
constexpr uint64_t kBoundaryThreshold = UINT64_MAX / (4 * kKiB);

using GearTable = std::array<uint64_t, UINT8_MAX + 1>;

GearTable make_gear_table() {
  GearTable table;
  for (size_t index = 0; index < table.size(); ++index) {
    const auto byte = static_cast<uint8_t>(index);
    table[index] = XXH3_64bits(&byte, 1);
  }
  return table;
}

// Returns the size of the first piece of `data`.
size_t find_piece_boundary(std::string_view data) {
  static const GearTable kGearTable = make_gear_table();
  const size_t max_size = std::min<size_t>(data.size(), kMaxPieceSize);
  uint64_t hash = 0;
#pragma GCC unroll 8
  for (size_t index = kMinPieceSize - kWindowSize; index < max_size; ++index) {
    hash = (hash << 1) + kGearTable[static_cast<uint8_t>(data[index])];
    if (hash < kBoundaryThreshold) [[unlikely]] {
      if (index >= kMinPieceSize) return index;
    }
  }
  return max_size;
}

}  // namespace

PieceHash compute_piece_hash(std::string_view bytes) {
  if (is_all_zeros(bytes)) return kZeroPieceHash;
  return XXH3_64bits(bytes.data(), bytes.size()) >> kSizeBitCount;
}

std::string compute_piece_list(std::string_view data) {
  std::string piece_list;
  if (data.size() < kMinListedChunkSize) return piece_list;
  while (!data.empty()) {
    std::string_view piece = data.substr(0, kMaxPieceSize);
    if (!is_all_zeros(piece)) piece = piece.substr(0, find_piece_boundary(piece));
    std::array<unsigned char, kEncodedPieceSize> encoded_piece{};
    boost::endian::store_little_u64(
        encoded_piece.data(), (compute_piece_hash(piece) << kSizeBitCount) | (piece.size() - 1));
    piece_list.append(encoded_piece.begin(), encoded_piece.end());
    data.remove_prefix(piece.size());
  }
  return piece_list;
}

std::vector<Piece> parse_piece_list(std::string_view piece_list, uint32_t chunk_size) {
  if (chunk_size > kMaxChunkSize || piece_list.size() / kEncodedPieceSize > kMaxPieceCount ||
      piece_list.size() % kEncodedPieceSize != 0) {
    return {};
  }
  std::vector<Piece> pieces(piece_list.size() / kEncodedPieceSize);
  uint32_t offset = 0;
  for (Piece& piece : pieces) {
    const uint64_t value =
        boost::endian::load_little_u64(reinterpret_cast<const unsigned char*>(piece_list.data()));
    piece = {offset, static_cast<uint32_t>(value % kMaxPieceSize) + 1, value >> kSizeBitCount};
    offset += piece.size;
    piece_list.remove_prefix(kEncodedPieceSize);
  }
  if (offset != chunk_size) return {};
  return pieces;
}

}  // namespace capfs
