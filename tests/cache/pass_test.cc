// The passes of `capfs cache`.

#include "cache/simulated_cache.h"
#include "client/cache/idle_cache.h"

namespace capfs {
namespace {

class CachePassTest : public testing::Test, public SimulatedCache {};

TEST_F(CachePassTest, ClearKeepsSpilledChunksAlsoWhileTheyAreBeingWritten) {
  options.memory_bytes = 16 * kMiB;
  restart();
  const auto clean_chunks = insert_new_chunks(8, kMiB);
  const std::vector dirty_chunks{make_chunk(kMiB), make_chunk(100), make_chunk(kMiB)};
  ASSERT_OK(spill_chunk(dirty_chunks[0]));
  ASSERT_OK(spill_chunk(dirty_chunks[1]));
  const auto first_clear = process->start_task(cache->clear_entries());
  const auto second_clear = process->start_task(cache->clear_entries());
  ASSERT_OK(spill_chunk(dirty_chunks[2]));
  ASSERT_OK(run_task(cache->clear_entries()));
  EXPECT_EQ(count_hits(clean_chunks), 0);
  for (size_t index = 0; index < dirty_chunks.size(); ++index) {
    const Result<ChunkSlice> slice = run_task(spilled_chunks[index]->read());
    ASSERT_OK(slice);
    EXPECT_TRUE(slice->data.get_view() == dirty_chunks[index].data.get_view());
  }

  spilled_chunks.clear();
  ASSERT_OK(run_task(cache->clear_entries()));
  EXPECT_EQ(disk.get_used_bytes(), 0);
  EXPECT_EQ(metrics->get_value("capfs_cache_disk_bytes"), 0);
  EXPECT_EQ(count_hits(insert_new_chunks(2, kMiB)), 2);
}

TEST_F(CachePassTest, VerifyFindsAFlippedBit) {
  const auto chunks = insert_new_chunks(4, kMiB);
  EXPECT_EQ(run_task(cache->verify_entries()).damaged_entry_count, 0);
  disk.flip_bit(list_files(".data").front(), 100'000);
  EXPECT_EQ(scan_idle_cache(disk, CachePass::kVerify).value().damaged_entry_count, 1);
  const CachePassResult result = run_task(cache->verify_entries());
  EXPECT_EQ(result.entry_count, 4);
  EXPECT_EQ(result.damaged_entry_count, 1);
  EXPECT_EQ(run_task(cache->verify_entries()).entry_count, 3);
  EXPECT_EQ(count_hits(chunks), 3);
}

}  // namespace
}  // namespace capfs
