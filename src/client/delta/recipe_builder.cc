#include "client/delta/recipe_builder.h"

#include <map>

namespace capfs {

proto::ChunkRecipe make_recipe(const PieceMatch& match) {
  proto::ChunkRecipe recipe;
  *recipe.mutable_literal_part() = match.missing_part;
  // The recipe lists only the sources that have a copy.
  std::map<uint32_t, uint32_t> recipe_indexes;
  for (const PieceCopy& copy : match.copies) {
    const auto [entry, is_new] = recipe_indexes.emplace(copy.source_index, recipe.sources_size());
    if (is_new) *recipe.add_sources() = match.sources[copy.source_index];
    proto::ChunkRecipe::Copy& recipe_copy = *recipe.add_copies();
    recipe_copy.set_offset(copy.offset);
    recipe_copy.set_size(copy.size);
    recipe_copy.set_source_index(entry->second);
    recipe_copy.set_source_offset(copy.source_offset);
  }
  return recipe;
}

Task<std::optional<proto::ChunkRecipe>> build_recipe(
    PieceCache* pieces, const ChunkSlice* chunk,
    const std::vector<proto::ChunkId>* excluded_source_ids, CacheReadDeadline deadline) {
  const auto is_stored = [&](const proto::ChunkReference& source, BlockRange) {
    return std::ranges::none_of(*excluded_source_ids, [&](const proto::ChunkId& id) {
      return id.sequence() == source.id().sequence() &&
             id.session_id() == source.id().session_id() && id.shard_id() == source.id().shard_id();
    });
  };
  std::optional<PieceMatch> match = co_await pieces->locate_pieces(
      parse_piece_list(chunk->piece_list, chunk->chunk_size), is_stored, deadline);
  if (!match) co_return std::nullopt;
  co_return make_recipe(*match);
}

}  // namespace capfs
