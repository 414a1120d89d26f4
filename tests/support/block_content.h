#pragma once

#include <random>

#include "protocol/chunk.h"

namespace capfs {

// Returns one block for each letter of `kinds`: `z` has zeros, `r` random bytes, and `t` random
// text that compresses to about a half. The last block has `last_block_size` bytes.
inline Buffer generate_blocks(std::string_view kinds, uint32_t last_block_size = kBlockSize,
                              uint32_t seed = 1) {
  std::minstd_rand generator(seed);
  std::string bytes(((kinds.size() - 1) * kBlockSize) + last_block_size, '\0');
  for (size_t index = 0; index < bytes.size(); ++index) {
    const char kind = kinds[index / kBlockSize];
    if (kind != 'z')
      bytes[index] = static_cast<char>(kind == 'r' ? generator() : 'a' + (generator() % 16));
  }
  return Buffer::copy_from(bytes);
}

inline ChunkSlice make_encoded_chunk(std::string_view kinds,
                                     uint32_t last_block_size = kBlockSize) {
  ChunkSlice chunk = hash_chunk(generate_blocks(kinds, last_block_size));
  chunk.piece_list = "opaque piece list";
  return encode_chunk_slice(std::move(chunk), Compression::kZstd);
}

// True if `slice` is its blocks of `chunk`, with the same encoding and piece list.
inline bool has_same_encoding(const ChunkSlice& slice, const ChunkSlice& chunk) {
  const EncodedBlocks expected = chunk.slice_blocks(slice.blocks).get_payload();
  return slice.get_payload().bytes.get_view() == expected.bytes.get_view() &&
         slice.piece_list == chunk.piece_list && decode_chunk_slice(slice).has_value();
}

}  // namespace capfs
