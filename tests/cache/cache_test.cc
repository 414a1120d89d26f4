#include "cache/simulated_cache.h"
#include "client/cache/disk_tier.h"
#include "support/block_content.h"

namespace capfs {
namespace {

class CacheTest : public testing::Test, public SimulatedCache {};

TEST_F(CacheTest, InsertedBlocksAreReadableAtOnceWithoutTheDisk) {
  const ChunkSlice chunk = make_chunk(200 * kKiB);
  EXPECT_FALSE(cache->contains_blocks(chunk.digest, chunk.blocks));
  cache->insert_blocks(chunk);
  EXPECT_TRUE(cache->contains_blocks(chunk.digest, chunk.blocks));
  const Duration start_time = world.get_time();
  EXPECT_TRUE(read_and_verify(copy_blocks(chunk, {1, 4})));
  EXPECT_EQ(world.get_time(), start_time);
}

TEST_F(CacheTest, BlocksKeepTheirEncodingAcrossExtentsAndARestart) {
  const ChunkSlice chunk = make_encoded_chunk("tzrrzzt", 5000);
  for (const BlockRange blocks : {BlockRange{2, 4}, {4, 6}, {0, 5}, chunk.blocks}) {
    insert_and_flush(chunk.slice_blocks(blocks));
  }
  // One extent is padded.
  EXPECT_LT(disk.get_used_bytes(), chunk.encoded.bytes.size() + (2 * kKiB) + kDirectIoAlignment);
  for (const uint64_t memory_bytes : {uint64_t{0}, 16 * kMiB}) {
    options.memory_bytes = memory_bytes;
    restart();
    for (uint32_t begin = 0; begin < chunk.blocks.end; ++begin) {
      for (uint32_t end = begin + 1; end <= chunk.blocks.end; ++end) {
        ASSERT_TRUE(read_and_verify(chunk.slice_blocks({begin, end})));
        const auto slice =
            run_task(cache->read_blocks(chunk.digest, chunk.chunk_size, {begin, end}));
        EXPECT_TRUE(slice && has_same_encoding(*slice, chunk)) << begin << " " << end;
      }
    }
  }
}

TEST_F(CacheTest, SliceWithoutPlainBytesIsDecodedForEachRead) {
  options.memory_bytes = 16 * kMiB;
  restart();
  const ChunkSlice chunk = make_encoded_chunk("tzrtt", 5000);
  ChunkSlice encoded_chunk = chunk;
  encoded_chunk.data = {};
  insert_and_flush(encoded_chunk);
  for (const BlockRange blocks : {BlockRange{0, 1}, {1, 2}, {2, 3}, {3, 5}, chunk.blocks}) {
    EXPECT_TRUE(read_and_verify(chunk.slice_blocks(blocks)));
  }
  EXPECT_EQ(metrics->get_value("capfs_cache_reads_total", {{"result", "disk_hit"}}), 0);
  EXPECT_LT(metrics->get_value("capfs_cache_memory_bytes"), chunk.chunk_size);
  restart();
  EXPECT_TRUE(read_and_verify(chunk));
}

TEST_F(CacheTest, DamageToAnyByteOfAnEncodedExtentIsAMiss) {
  ChunkSlice chunk = make_encoded_chunk("zt", 400);
  chunk.piece_list.clear();
  insert_and_flush(chunk);
  const std::string path = list_files(".data").front();
  const auto open_file = [&] { return disk.open_file(path, OpenMode::kExisting).value(); };
  const std::string content(open_file()->read(0, kMiB)->get_view());
  for (size_t offset = 0; offset <= content.size(); ++offset) {
    std::string damaged_content = content + " ";
    damaged_content[offset] ^= 1;
    ASSERT_OK(open_file()->write(0, std::array{std::string_view(damaged_content)}));
    restart();
    EXPECT_EQ(read_and_verify(chunk), offset == content.size()) << "offset=" << offset;
  }
}

TEST_F(CacheTest, InvalidRangeOrWrongChunkSizeIsAMiss) {
  const ChunkSlice chunk = insert_new_chunks(1, 1000).front();
  EXPECT_FALSE(run_task(cache->read_blocks(chunk.digest, 999, {0, 1})));
  EXPECT_FALSE(run_task(cache->read_blocks(chunk.digest, 1000, {0, 0})));
  EXPECT_FALSE(run_task(cache->read_blocks(chunk.digest, 100 * kMiB, {0, 1000})));
  EXPECT_FALSE(cache->contains_blocks(chunk.digest, {0, 1000}));
}

TEST_F(CacheTest, EntriesSurviveAKillWithoutFlushOrSync) {
  const ChunkSlice chunk = make_chunk(kMiB);
  cache->insert_blocks(chunk);
  world.advance_time(2ms);
  restart();
  EXPECT_TRUE(read_and_verify(chunk));
  EXPECT_EQ(disk.get_statistics().sync_count, 0);
}

TEST_F(CacheTest, MountReadsOnlyTheIndexAndASmallHitReadsOneBlock) {
  const auto chunks = insert_new_chunks(4, kMiB);
  restart();
  EXPECT_EQ(disk.get_statistics().read_bytes, 4 * cache::kIndexSlotSize);
  const uint64_t expected_bytes = kBlockSize + chunks[0].block_hashes.size();
  for (int read_index = 0; read_index < 2; ++read_index) {
    const uint64_t bytes_before = disk.get_statistics().read_bytes;
    EXPECT_TRUE(read_and_verify(copy_blocks(chunks[0], {7, 8})));
    EXPECT_EQ(disk.get_statistics().read_bytes - bytes_before, expected_bytes);
  }
}

TEST_F(CacheTest, PartialChunksAccumulateWithoutDuplicates) {
  options.memory_bytes = 8 * kMiB;  // One insertion queues two writes.
  const ChunkSlice chunk = make_chunk(kMiB - 5);
  insert_and_flush(copy_blocks(chunk, {2, 5}));
  insert_and_flush(copy_blocks(chunk, {9, 16}));
  restart();
  EXPECT_TRUE(read_and_verify(copy_blocks(chunk, {3, 5})));
  EXPECT_FALSE(read_and_verify(copy_blocks(chunk, {4, 10})));
  insert_and_flush(copy_blocks(chunk, {0, 12}));
  restart();
  EXPECT_TRUE(read_and_verify(chunk));
  // All four extents are padded.
  EXPECT_LT(disk.get_used_bytes(), kMiB + kKiB + (4 * kDirectIoAlignment));
}

TEST_F(CacheTest, SmallChunksArePacked) {
  const auto chunks = insert_new_chunks(1000, kKiB);
  EXPECT_LT(disk.get_used_bytes(), 1200 * kKiB);
  EXPECT_LT(list_files("").size(), 20);
  restart();
  EXPECT_EQ(count_hits(chunks), chunks.size());
}

TEST_F(CacheTest, RecordsOfEverySizeSurviveARestart) {
  const std::string largest_value = world.get_random().generate_bytes(8 * kMiB);
  options.memory_bytes = 64 * kMiB;
  restart();
  cache->insert_record("empty", {});
  cache->insert_record("largest", Buffer::copy_from(largest_value));
  cache->insert_record("too large", Buffer::copy_from(largest_value + "x"));
  EXPECT_EQ(read_record("empty"), "");
  run_task(cache->flush());
  restart();
  EXPECT_EQ(read_record("empty"), "");
  EXPECT_TRUE(read_record("largest") == largest_value);
  EXPECT_EQ(read_record("too large"), std::nullopt);
}

TEST_F(CacheTest, RecordIsNotReachableAsAChunk) {
  cache->insert_record("key", Buffer::copy_from("value"));
  run_task(cache->flush());
  const auto key = cache::make_record_key(cache::compute_binding(options.cluster_id), "key");
  EXPECT_FALSE(run_task(cache->read_blocks(key.digest, 5, {0, 1})));
}

TEST_F(CacheTest, CacheOfAnotherClusterIsRemovedButOtherFilesStay) {
  cache->insert_record("key", Buffer::copy_from("value"));
  run_task(cache->flush());
  const auto chunks = insert_new_chunks(1, kKiB);
  ASSERT_OK(disk.open_file("cache/notes.data", OpenMode::kCreateEmpty));
  options.cluster_id = "other";
  restart();
  EXPECT_EQ(read_record("key"), std::nullopt);
  EXPECT_EQ(count_hits(chunks), 0);
  EXPECT_EQ(list_files(""), std::vector<std::string>{"cache/notes.data"});
}

TEST_F(CacheTest, MemoryTierIsBoundedAndKeepsRecentlyUsedBlocks) {
  options = {.memory_bytes = 2 * kMiB, .disk_bytes = 0};
  restart();
  const auto hot_chunks = insert_new_chunks(1, 100 * kKiB);
  const auto cold_chunks = insert_new_chunks(1, 100 * kKiB);
  for (int round = 0; round < 40; ++round) {
    insert_new_chunks(1, 100 * kKiB);
    EXPECT_EQ(count_hits(hot_chunks), 1);
    EXPECT_LE(metrics->get_value("capfs_cache_memory_bytes"), options.memory_bytes);
  }
  EXPECT_EQ(count_hits(cold_chunks), 0);
}

TEST_F(CacheTest, SmallSliceDoesNotKeepItsLargeStorageAlive) {
  options.memory_bytes = kMiB;
  restart();
  const auto storage = std::make_shared<std::string>(4 * kMiB, 'x');
  cache->insert_blocks(
      hash_chunk(Buffer({storage, storage->data()}, storage->size()).slice(0, kMiB)));
  EXPECT_EQ(storage.use_count(), 1);
}

TEST_F(CacheTest, SliceThatIsNotCopiedIsChargedForItsWholeStorage) {
  options.memory_bytes = 4 * kMiB;
  restart();
  const Buffer storage = Buffer::copy_from(std::string(kMiB + (100 * kKiB), 'x'));
  const ChunkSlice chunk = hash_chunk(storage.slice(0, kMiB));
  insert_and_flush(chunk);
  EXPECT_GE(metrics->get_value("capfs_cache_memory_bytes"), storage.size());
  const auto data = run_task(cache->read_blocks(chunk.digest, kMiB, chunk.blocks));
  EXPECT_TRUE(data && data->data.data() == storage.data());
}

TEST_F(CacheTest, HotEntriesSurviveAScanOfSeveralTimesTheCapacity) {
  options.disk_bytes = 8 * kMiB;
  restart();
  // The large chunks fill segments of their own. The small ones share theirs with cold chunks.
  std::vector<ChunkSlice> hot_chunks = insert_new_chunks(3, 200 * kKiB);
  std::vector<ChunkSlice> cold_chunks;
  for (const ChunkSlice& chunk : insert_new_chunks(100, 10 * kKiB)) {
    (world.get_random().generate_bool(0.1) ? hot_chunks : cold_chunks).push_back(chunk);
  }
  ASSERT_EQ(count_hits(cold_chunks), cold_chunks.size());
  for (int round = 0; round < 16; ++round) {
    ASSERT_EQ(count_hits(insert_new_chunks(16, 128 * kKiB)), 16);
    ASSERT_EQ(count_hits(hot_chunks), hot_chunks.size());
    ASSERT_LE(disk.get_used_bytes(), options.disk_bytes);
  }
  EXPECT_GT(disk.get_used_bytes(), options.disk_bytes * 9 / 10);
  EXPECT_GT(metrics->get_value("capfs_cache_relocated_bytes_total"), 0);
  restart();
  EXPECT_EQ(count_hits(hot_chunks), hot_chunks.size());
  EXPECT_EQ(count_hits(cold_chunks), 0);
}

TEST_F(CacheTest, NewEntriesAreAdmittedWhenEveryEntryIsHot) {
  options.disk_bytes = 2 * kMiB;
  restart();
  const auto chunks = insert_new_chunks(40, 64 * kKiB);
  for (int round = 0; round < 4; ++round) {
    world.advance_time(1min);
    ASSERT_GT(count_hits(chunks), 20);
  }
  EXPECT_EQ(count_hits(insert_new_chunks(1, kMiB)), 1);
}

TEST_F(CacheTest, SmallerLimitAfterARestartKeepsTheNewestEntries) {
  const auto old_chunks = insert_new_chunks(6, kMiB);
  const auto new_chunks = insert_new_chunks(1, kMiB);
  options.disk_bytes = 2 * kMiB;
  restart();
  world.advance_time(1s);
  EXPECT_LE(disk.get_used_bytes(), options.disk_bytes);
  EXPECT_EQ(count_hits(new_chunks), 1);
}

TEST_F(CacheTest, EntryCountIsBounded) {
  cache::DiskTier tier(process->get_loop(), disk, *metrics, cache::compute_binding("cluster"),
                       {.disk_bytes = kGiB, .max_entry_count = 256});
  for (int index = 0; index < 1000; ++index) {
    ASSERT_OK(run_task(tier.write_slice(cache::EntryKind::kChunk, make_chunk(16))));
    ASSERT_LE(metrics->get_value("capfs_cache_disk_entries"), 256);
  }
  EXPECT_GT(metrics->get_value("capfs_cache_disk_entries"), 200);
  host.crash_processes();
}

TEST_F(CacheTest, ProducerThatWaitsForCapacityLosesNoWrite) {
  options.memory_bytes = 2 * kMiB;
  restart();
  disk.set_conditions({.operation_delay = {50ms, 50ms}});
  std::vector<ChunkSlice> chunks;
  for (int index = 0; index < 60; ++index) {
    run_task(cache->wait_for_write_capacity());
    cache->insert_blocks(chunks.emplace_back(make_chunk(128 * kKiB)));
  }
  run_task(cache->flush());
  restart();
  EXPECT_EQ(count_hits(chunks), chunks.size());
}

}  // namespace
}  // namespace capfs
