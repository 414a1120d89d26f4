#pragma once

// Self-identifying file content. Each aligned 8-byte word determines the ID of its write, given the
// word's offset and the run's ID, and has a check value. Depending on its ID, a write is
// incompressible, compressible, or mostly a shifted copy of other writes. Offsets and lengths are
// multiples of kWordSize.

#include <cstdint>
#include <span>
#include <vector>

namespace capfs::check {

inline constexpr uint32_t kWordSize = 8;
// Write IDs that no operation has.
inline constexpr uint32_t kZeros = 0;
inline constexpr uint32_t kCorruptBytes = UINT32_MAX;

// Consecutive bytes from one write.
struct ContentRun {
  bool operator==(const ContentRun&) const = default;

  uint32_t write_id = kZeros;
  uint32_t length = 0;
};

void generate_content(uint64_t run_id, uint32_t write_id, uint64_t offset,
                      std::span<uint64_t> words);

// Decodes the first `length` bytes of `words`, read at `offset`. A partial word is corrupt.
std::vector<ContentRun> decode_content(uint64_t run_id, uint64_t offset,
                                       std::span<const uint64_t> words, size_t length);

}  // namespace capfs::check
