#pragma once

// Builds a chunk from ranges of stored chunks and from literal bytes. See docs/protocol/pieces.md.

#include <span>

#include "protocol/chunk.h"
#include "protocol/piece.pb.h"

namespace capfs {

// Returns the blocks that `recipe` needs of each of its sources. Fails with kInvalidArgument unless
// every range lies in its chunk, every source is used, and the limits on their numbers hold.
// Accepts untrusted input.
Result<std::vector<BlockRange>> find_recipe_blocks(const proto::ChunkRecipe& recipe,
                                                   uint32_t chunk_size);

// Returns the value of ChunkSlice::encoded for an assembled chunk, which is not compressed.
EncodedBlocks elide_zero_blocks(const Buffer& plain);

// Returns the plain bytes, which the caller must verify. `sources` are the stored slices that
// find_recipe_blocks() has named. Fails with kCorrupt if an input cannot be decoded. Call it off
// the event loop.
Result<Buffer> copy_recipe_bytes(const proto::ChunkRecipe& recipe, uint32_t chunk_size,
                                 std::span<const ChunkSlice> sources,
                                 const EncodedBlocks& literal_bytes);
// Also hashes and encodes these bytes. The caller must compare the digest.
Result<ChunkSlice> apply_recipe(const proto::ChunkRecipe& recipe, uint32_t chunk_size,
                                std::span<const ChunkSlice> sources,
                                const EncodedBlocks& literal_bytes);

}  // namespace capfs
