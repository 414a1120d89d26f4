#pragma once

#include "client/cache/cached_recipe.pb.h"
#include "client/cache/disk_tier.h"

namespace capfs::cache {

// Stores a chunk that was assembled from cached pieces as a record of a DiskTier: references to
// those pieces, and the other bytes. The references name only stored blocks, never another recipe,
// so a read has one level. A source may be evicted first, which makes the chunk a miss. Owned by
// one event loop.
class RecipeStore {
 public:
  RecipeStore(EventLoop& loop, DiskTier& disk, Metrics& metrics);

  bool contains_chunk(const Digest& digest) const;
  void erase_chunk(const Digest& digest);

  // Returns false if the caller must store the blocks of the whole `chunk` instead. Must not be
  // cancelled before the loop stops.
  Task<bool> write_chunk(ChunkSlice chunk, ChunkDerivation derivation);
  // Returns `blocks` with their plain bytes, which only ReadStage::kHashed verifies against
  // `digest`. Drops a recipe that fails before `deadline`.
  Task<std::optional<ChunkSlice>> read_blocks(Digest digest, BlockRange blocks, ReadStage stage,
                                              CacheReadDeadline deadline);

 private:
  Task<std::optional<proto::CachedRecipe>> read_recipe(Digest digest, CacheReadDeadline deadline);
  // Returns `recipe` without the copies from chunks whose blocks are not stored. The recipe of such
  // a chunk supplies them, or else they become literal.
  Task<proto::ChunkRecipe> flatten_recipe(const proto::ChunkRecipe* recipe);
  bool has_source_blocks(const proto::ChunkReference& source, BlockRange blocks) const;
  // Leaves `output` empty unless all of `blocks` are readable.
  Task<> read_source(const proto::ChunkReference* source, BlockRange blocks,
                     CacheReadDeadline deadline, ChunkSlice* output);

  EventLoop& loop_;
  DiskTier& disk_;
  Counter& recipe_count_;
};

}  // namespace capfs::cache
