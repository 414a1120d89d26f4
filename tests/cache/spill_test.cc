#include "cache/simulated_cache.h"

namespace capfs {
namespace {

class SpillTest : public testing::Test, public SimulatedCache {
 protected:
  void expect_spilled_chunk(size_t handle_index, const ChunkSlice& expected) {
    const Result<ChunkSlice> actual = run_task(spilled_chunks.at(handle_index)->read());
    ASSERT_OK(actual);
    EXPECT_OK(verify_chunk_slice(*actual));
    EXPECT_TRUE(actual->data.get_view() == expected.data.get_view());
  }
};

TEST_F(SpillTest, ChunkIsPinnedUntilItsHandleIsDestroyed) {
  options.disk_bytes = 4 * kMiB;
  restart();
  const ChunkSlice chunk = make_chunk(kMiB);
  ASSERT_OK(spill_chunk(chunk));
  EXPECT_EQ(metrics->get_value("capfs_cache_memory_bytes"), 0);
  insert_new_chunks(12, kMiB);
  expect_spilled_chunk(0, chunk);
  spilled_chunks.clear();
  insert_new_chunks(4, kMiB);
  EXPECT_FALSE(read_and_verify(chunk));
  EXPECT_LE(disk.get_used_bytes(), options.disk_bytes);
}

TEST_F(SpillTest, LimitIsSeparateFromTheCleanCapacity) {
  const auto clean_chunks = insert_new_chunks(15, kMiB);
  for (int index = 0; index < 4; ++index) ASSERT_OK(spill_chunk(make_chunk(kMiB)));
  EXPECT_ERROR(spill_chunk(make_chunk(1)), ErrorCode::kNoSpace);
  EXPECT_EQ(count_hits(clean_chunks), clean_chunks.size());
  spilled_chunks.pop_back();
  EXPECT_OK(spill_chunk(make_chunk(kMiB)));
}

TEST_F(SpillTest, DamagedCachedCopyDoesNotAffectRepeatedSpills) {
  const ChunkSlice chunk = insert_new_chunks(1, 100 * kKiB).front();
  disk.flip_bit(list_files(".data").front(), 1000);
  ASSERT_OK(spill_chunk(chunk));
  ASSERT_OK(spill_chunk(chunk));
  spilled_chunks.pop_back();
  expect_spilled_chunk(0, chunk);
  spilled_chunks.clear();
  EXPECT_TRUE(read_and_verify(chunk));
}

TEST_F(SpillTest, ChunkLeftByACrashIsAnOrdinaryEntry) {
  const ChunkSlice chunk = make_chunk(kMiB);
  ASSERT_OK(spill_chunk(chunk));
  restart();
  EXPECT_TRUE(read_and_verify(chunk));
  insert_new_chunks(40, kMiB);
  EXPECT_FALSE(read_and_verify(chunk));
}

TEST_F(SpillTest, DamagedChunkIsAnError) {
  ASSERT_OK(spill_chunk(make_chunk(kMiB)));
  disk.flip_bit(list_files(".data").front(), 500'000);
  EXPECT_ERROR(run_task(spilled_chunks[0]->read()), ErrorCode::kCorrupt);
}

TEST_F(SpillTest, ChunkSurvivesTheRemovalOfTheCacheDirectory) {
  const ChunkSlice chunk = make_chunk(kMiB);
  ASSERT_OK(spill_chunk(chunk));
  for (const std::string& path : list_files("")) ASSERT_OK(disk.remove(path));
  ASSERT_OK(disk.remove("cache"));
  expect_spilled_chunk(0, chunk);
  EXPECT_EQ(count_hits(insert_new_chunks(1, kMiB)), 1);
}

TEST_F(SpillTest, CancelledSpillReleasesItsSpace) {
  {
    const auto pending = process->start_task(cache->spill_chunk(make_chunk(kMiB)));
    world.advance_time(1us);
    ASSERT_FALSE(pending.is_complete());
  }
  world.advance_time(1s);
  for (int index = 0; index < 4; ++index) EXPECT_OK(spill_chunk(make_chunk(kMiB)));
}

TEST_F(SpillTest, FullDiskEvictsCleanEntriesForDirtyData) {
  disk.set_conditions({.capacity_bytes = 4 * kMiB});
  insert_new_chunks(15, 256 * kKiB);
  for (int index = 0; index < 3; ++index) EXPECT_OK(spill_chunk(make_chunk(kMiB)));
  EXPECT_ERROR(spill_chunk(make_chunk(kMiB)), ErrorCode::kNoSpace);
}

TEST_F(SpillTest, WriteErrorIsReturned) {
  disk.set_conditions({.write_error_rate = 1});
  EXPECT_ERROR(spill_chunk(make_chunk(kKiB)), ErrorCode::kIoError);
  EXPECT_EQ(metrics->get_value("capfs_cache_spilled_bytes"), 0);
}

}  // namespace
}  // namespace capfs
