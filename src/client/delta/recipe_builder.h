#pragma once

#include "client/delta/piece_cache.h"

namespace capfs {

proto::ChunkRecipe make_recipe(const PieceMatch& match);

// Returns a recipe for the whole `chunk`, unless it would save too little. Its sources may have
// been collected, and its copies rest on piece hashes, so the data server may reject it.
Task<std::optional<proto::ChunkRecipe>> build_recipe(
    PieceCache* pieces, const ChunkSlice* chunk,
    const std::vector<proto::ChunkId>* excluded_source_ids, CacheReadDeadline deadline);

}  // namespace capfs
