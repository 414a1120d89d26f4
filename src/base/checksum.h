#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace capfs {

using Sha256 = std::array<char, 32>;
using Blake3 = std::array<char, 32>;

// Returns the standard CRC32C of `bytes`. `seed` is the CRC32C of the preceding bytes.
uint32_t compute_crc32c(std::string_view bytes, uint32_t seed = 0);

Sha256 compute_sha256(std::string_view bytes);

// Several times faster than SHA-256 from 16 KiB on, and slower for short inputs.
Blake3 compute_blake3(std::string_view bytes);

inline std::string_view get_view(const std::array<char, 32>& hash) {
  return {hash.data(), hash.size()};
}

}  // namespace capfs
