// Chunks that the disk cache stores as references to other chunks.

#include "cache/simulated_cache.h"
#include "support/block_content.h"

namespace capfs {
namespace {

constexpr uint32_t kLiteralSize = 100'001;
constexpr uint32_t kZeroSize = 70'000;

class RecipeStoreTest : public testing::Test, public SimulatedCache {
 protected:
  // Inserts new bytes, zeros, and then the start of `source`.
  ChunkSlice insert_shifted_chunk(const ChunkSlice& source) {
    const uint32_t copy_size = source.chunk_size - kLiteralSize - kZeroSize;
    const ChunkSlice chunk = hash_chunk(Buffer::copy_from(
        world.get_random().generate_bytes(kLiteralSize) + std::string(kZeroSize, '\0') +
        std::string(source.data.get_view().substr(0, copy_size))));
    cache->insert_derived_chunk(chunk, make_derivation(source));
    run_task(cache->flush());
    return chunk;
  }

  static ChunkDerivation make_derivation(const ChunkSlice& source) {
    proto::ChunkRecipe recipe;
    proto::ChunkReference& reference = *recipe.add_sources();
    reference.set_digest(std::string(get_view(source.digest)));
    reference.set_size(source.chunk_size);
    proto::ChunkRecipe::Copy& copy = *recipe.add_copies();
    copy.set_offset(kLiteralSize + kZeroSize);
    copy.set_size(source.chunk_size - copy.offset());
    recipe.mutable_literal_part()->add_ranges()->set_end(kLiteralSize);
    return {.recipe = std::move(recipe)};
  }

  double get_disk_bytes() { return metrics->get_value("capfs_cache_disk_bytes"); }

  void expect_all_ranges(const ChunkSlice& chunk) {
    for (uint32_t begin = 0; begin < chunk.blocks.end; ++begin) {
      EXPECT_TRUE(read_and_verify(chunk.slice_blocks({begin, begin + 1}))) << "begin=" << begin;
      EXPECT_TRUE(read_and_verify(chunk.slice_blocks({begin, chunk.blocks.end})));
    }
  }
};

TEST_F(RecipeStoreTest, StoresOnlyTheNewBytesAndReadsAnyRangeAfterARestart) {
  const ChunkSlice source = make_encoded_chunk("ttrzttrzttrzttrt", /*last_block_size=*/1234);
  insert_and_flush(source.slice_blocks({0, 5}));
  insert_and_flush(source);
  const double initial_bytes = get_disk_bytes();
  const ChunkSlice chunk = insert_shifted_chunk(source);
  EXPECT_LT(get_disk_bytes() - initial_bytes, kLiteralSize + (2 * kKiB));
  restart();
  EXPECT_TRUE(cache->contains_blocks(chunk.digest, chunk.blocks));
  expect_all_ranges(chunk);
  EXPECT_EQ(run_task(cache->verify_entries()).damaged_entry_count, 0);
}

TEST_F(RecipeStoreTest, LaterVersionsReferToTheFirstUntilHalfIsLiteral) {
  ChunkSlice chunk = insert_new_chunks(1, kMiB).front();
  for (uint32_t version = 1; version <= 7; ++version) {
    const double initial_bytes = get_disk_bytes();
    chunk = insert_shifted_chunk(chunk);
    EXPECT_NEAR(get_disk_bytes() - initial_bytes,
                version == 6 ? kMiB : (version % 6) * kLiteralSize, 16 * kKiB)
        << "version=" << version;
    expect_all_ranges(chunk);
  }
}

TEST_F(RecipeStoreTest, StoresTheBlocksIfTheSourceIsNotCached) {
  expect_all_ranges(insert_shifted_chunk(make_chunk(kMiB)));
  EXPECT_EQ(metrics->get_value("capfs_cache_recipes_total"), 0);
}

TEST_F(RecipeStoreTest, DamagedSourceIsAMissThatAnInsertionRepairs) {
  const ChunkSlice chunk = insert_shifted_chunk(insert_new_chunks(1, kMiB).front());
  disk.flip_bit(list_files(".data").front(), 100'000);
  EXPECT_FALSE(read_and_verify(chunk));
  EXPECT_FALSE(cache->contains_blocks(chunk.digest, chunk.blocks));
  insert_and_flush(chunk);
  EXPECT_TRUE(read_and_verify(chunk));
}

TEST_F(RecipeStoreTest, ErasedChunkIsAMiss) {
  const ChunkSlice chunk = insert_shifted_chunk(insert_new_chunks(1, kMiB).front());
  cache->erase_chunk(chunk.digest);
  EXPECT_FALSE(read_and_verify(chunk));
}

TEST_F(RecipeStoreTest, WrongRecipeIsAMiss) {
  const ChunkSlice source = insert_new_chunks(1, kMiB).front();
  const ChunkSlice chunk = make_chunk(kMiB);
  cache->insert_derived_chunk(chunk, make_derivation(source));
  run_task(cache->flush());
  ASSERT_EQ(metrics->get_value("capfs_cache_recipes_total"), 1);
  EXPECT_FALSE(read_and_verify(chunk));
}

TEST_F(RecipeStoreTest, SourceOutlivesTheChunksOfItsAge) {
  const std::vector<ChunkSlice> old_chunks = insert_new_chunks(12, kMiB);
  const ChunkSlice chunk = insert_shifted_chunk(old_chunks[0]);
  insert_new_chunks(8, kMiB);
  EXPECT_FALSE(read_and_verify(old_chunks[1]));
  EXPECT_TRUE(read_and_verify(chunk));
}

}  // namespace
}  // namespace capfs
