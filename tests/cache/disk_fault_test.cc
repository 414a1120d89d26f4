#include <filesystem>

#include "cache/simulated_cache.h"
#include "client/cache/segment_files.h"

namespace capfs {
namespace {

class DiskFaultTest : public testing::Test, public SimulatedCache {
 protected:
  // Overwrites the only entry's data, and recomputes every CRC32C so that only the hash can tell.
  void replace_data_with_valid_checksums(std::string_view data) {
    const std::string name = std::filesystem::path(list_files(".data").front()).stem();
    cache::SegmentFiles files(disk, name);
    cache::IndexSlot slot = files.load_index().value().slots.at(0);
    slot.block_checksums[0] = cache::compute_block_checksum(slot.extent.key, 0, data);
    overwrite_file(".data", slot.extent.get_hashes_size(), data);
    overwrite_file(".index", 0, cache::encode_index_slot(slot, name));
  }

  void overwrite_file(std::string_view suffix, uint64_t offset, std::string_view bytes) {
    const auto file = disk.open_file(list_files(suffix).front(), OpenMode::kExisting);
    ASSERT_OK(file.value()->write(offset, {&bytes, 1}));
  }
};

TEST_F(DiskFaultTest, BitFlipInAVerifiedEntryDropsItUntilItIsInsertedAgain) {
  const ChunkSlice chunk = insert_new_chunks(1, 200 * kKiB).front();
  ASSERT_TRUE(read_and_verify(chunk));
  disk.flip_bit(list_files(".data").front(), 150 * kKiB);
  EXPECT_FALSE(read_and_verify(chunk));
  EXPECT_FALSE(cache->contains_blocks(chunk.digest, chunk.blocks));
  EXPECT_EQ(metrics->get_value("capfs_cache_dropped_entries_total"), 1);
  insert_and_flush(chunk);
  restart();
  EXPECT_TRUE(read_and_verify(chunk));
}

TEST_F(DiskFaultTest, ReleasedChunkStaysInMemoryIfItsWriteFails) {
  options.memory_bytes = 16 * kMiB;
  restart();
  disk.set_conditions({.write_error_rate = 1});
  const ChunkSlice chunk = make_chunk(200 * kKiB);
  cache->insert_blocks(chunk);
  ASSERT_GT(metrics->get_value("capfs_cache_queued_bytes"), 0);
  cache->release_memory(chunk.digest);
  run_task(cache->flush());
  EXPECT_TRUE(read_and_verify(chunk));
}

TEST_F(DiskFaultTest, ChunkDigestIsVerifiedAfterARestart) {
  const auto chunks = insert_new_chunks(1, 5);
  replace_data_with_valid_checksums("other");
  restart();
  ASSERT_TRUE(cache->contains_blocks(chunks[0].digest, {0, 1}));
  EXPECT_EQ(count_hits(chunks), 0);
}

TEST_F(DiskFaultTest, RecordHashIsVerifiedAfterARestart) {
  cache->insert_record("key", Buffer::copy_from("value"));
  run_task(cache->flush());
  replace_data_with_valid_checksums("other");
  restart();
  EXPECT_EQ(read_record("key"), std::nullopt);
  EXPECT_EQ(metrics->get_value("capfs_cache_dropped_entries_total"), 1);
}

TEST_F(DiskFaultTest, AnyDamagedByteCostsExactlyOneEntry) {
  const auto chunks = insert_new_chunks(3, 20);
  const sim::DiskImage image = disk.copy_image();
  for (const std::string& path : list_files("")) {
    const uint64_t size = disk.open_file(path, OpenMode::kExisting).value()->get_size().value();
    for (uint64_t offset = 0; offset < size; ++offset) {
      disk.restore_image(image);
      disk.flip_bit(path, offset);
      restart();
      ASSERT_EQ(count_hits(chunks), 2) << "path=" << path << " offset=" << offset;
    }
  }
}

TEST_F(DiskFaultTest, PowerLossKeepsExactlyTheIntactEntries) {
  size_t total_hit_count = 0;
  for (int round = 0; round < 30; ++round) {
    disk.erase_all();
    restart();
    ASSERT_OK(disk.sync_directory(""));
    const auto chunks = insert_new_chunks(20, 2000);
    ASSERT_OK(disk.sync_directory("cache"));
    const auto read_file = [&](std::string_view suffix) {
      const auto file = disk.open_file(list_files(suffix).front(), OpenMode::kExisting);
      return std::string(file.value()->read(0, kMiB).value().get_view());
    };
    const std::string full_index = read_file(".index");
    host.cut_power();
    restart();
    const std::string index = read_file(".index");
    const std::string data = read_file(".data");
    for (size_t slot_index = 0; slot_index < chunks.size(); ++slot_index) {
      const ChunkSlice& chunk = chunks[slot_index];
      const auto slot =
          full_index.substr(slot_index * cache::kIndexSlotSize, cache::kIndexSlotSize);
      const bool is_intact =
          index.find(slot) != std::string::npos &&
          data.find(chunk.block_hashes + std::string(chunk.data.get_view())) != std::string::npos;
      EXPECT_EQ(read_and_verify(chunk), is_intact);
      total_hit_count += is_intact ? 1 : 0;
    }
  }
  EXPECT_GT(total_hit_count, 50);
  EXPECT_LT(total_hit_count, 550);
}

TEST_F(DiskFaultTest, UnusableDiskLeavesTheMemoryTier) {
  options.memory_bytes = 4 * kMiB;
  disk.set_conditions({.read_error_rate = 1, .write_error_rate = 1});
  restart();
  EXPECT_EQ(count_hits(insert_new_chunks(3, 100 * kKiB)), 3);
  EXPECT_ERROR(spill_chunk(make_chunk(kKiB)), ErrorCode::kNoSpace);
}

TEST_F(DiskFaultTest, DiskThatBecomesReadOnlyKeepsServing) {
  const auto chunks = insert_new_chunks(15, kMiB);
  disk.set_conditions({.write_error_rate = 1});
  EXPECT_EQ(count_hits(insert_new_chunks(10, kMiB)), 0);
  EXPECT_EQ(count_hits(chunks), chunks.size());
}

TEST_F(DiskFaultTest, FullDiskKeepsTakingNewEntriesAndGrowsAgainLater) {
  disk.set_conditions({.capacity_bytes = 2 * kMiB});
  insert_new_chunks(60, 64 * kKiB);
  EXPECT_EQ(count_hits(insert_new_chunks(20, 64 * kKiB)), 20);
  disk.set_conditions({});
  world.advance_time(1min);
  EXPECT_EQ(count_hits(insert_new_chunks(8, kMiB)), 8);
}

TEST_F(DiskFaultTest, StalledDiskBlocksNeitherProducersNorReaders) {
  const auto chunks = insert_new_chunks(5, kKiB);
  options.memory_bytes = 2 * kMiB;
  restart();
  disk.set_conditions({.operation_delay = {1h, 1h}});
  for (int index = 0; index < 40; ++index) {
    run_task(cache->wait_for_write_capacity());
    cache->insert_blocks(make_chunk(128 * kKiB));
    ASSERT_LE(metrics->get_value("capfs_cache_memory_bytes"), options.memory_bytes);
  }
  EXPECT_EQ(count_hits(chunks), 0);
  EXPECT_LT(world.get_time(), 12s);
  disk.set_conditions({});
  world.advance_time(10h);
  EXPECT_EQ(count_hits(chunks), chunks.size());
}

}  // namespace
}  // namespace capfs
