#include "data/store/chunk_store.h"

#include <spdlog/spdlog.h>

#include "data/store/disk_identity.h"
#include "sim/world/world.h"
#include "support/block_content.h"
#include "support/result_assertions.h"

namespace capfs {
namespace {

// A store on a simulated host. The content of a chunk is a function of its sequence and size.
class SimulatedStore {
 public:
  explicit SimulatedStore(uint64_t seed = 1) : world(seed), host(world.get_host("data")) {
    spdlog::set_level(spdlog::level::off);
    restart_process();
  }
  ~SimulatedStore() { world.crash_all_processes(); }

  void restart_process() {
    host.crash_processes();
    store.reset();
    process = &host.start_process();
    store = ChunkStore::open(process->get_loop(), host.get_disk(), metrics, 0).value();
  }

  static ChunkKey make_key(uint64_t sequence) { return {1, 0, 7, sequence}; }
  static ChunkSlice make_chunk(uint64_t sequence, size_t size) {
    return hash_chunk(Buffer::copy_from(sim::Random(sequence).generate_bytes(size)));
  }

  sim::PendingTask<Result<void>> start_put(uint64_t sequence, size_t size) {
    return process->start_task(
        store->put_chunk(make_key(sequence), make_chunk(sequence, size), WritePurpose::kNewData));
  }

  // Stores the sequences [0, count) concurrently.
  void put_chunks(uint64_t count, size_t size) {
    std::vector<sim::PendingTask<Result<void>>> puts;
    while (puts.size() < count) puts.push_back(start_put(puts.size(), size));
    for (const auto& put : puts) {
      ASSERT_TRUE(world.run_until_complete(put));
      ASSERT_OK(put.get_result());
    }
  }

  // Adds a test failure if the read returns wrong bytes.
  Result<void> read_chunk(uint64_t sequence, size_t size) {
    const ChunkSlice chunk = make_chunk(sequence, size);
    CAPFS_ASSIGN_OR_RETURN(
        const ChunkSlice slice,
        world.run_task(*process,
                       store->read_blocks(make_key(sequence), chunk.digest, chunk.blocks)));
    EXPECT_TRUE(slice.data.get_view() == chunk.data.get_view()) << "sequence=" << sequence;
    return {};
  }

  sim::World world;
  sim::SimulatedHost& host;
  Metrics metrics;
  sim::SimulatedProcess* process = nullptr;
  std::unique_ptr<ChunkStore> store;
};

TEST(ChunkStoreTest, ConcurrentPutsShareSyncsAndSurvivePowerLoss) {
  SimulatedStore disk;
  disk.put_chunks(3000, 100);
  EXPECT_LT(disk.host.get_disk().get_statistics().sync_count, 20);
  disk.host.cut_power(sim::PowerLossMode::kDropUnsynced);
  disk.restart_process();
  for (uint64_t sequence = 0; sequence < 3000; ++sequence)
    ASSERT_OK(disk.read_chunk(sequence, 100));
}

TEST(ChunkStoreTest, EncodingAndPieceListSurvivePowerLoss) {
  for (const char* kinds : {"tzrzt", "zzzzzzzzzzzzzzzz", "rr"}) {
    SimulatedStore disk;
    const ChunkSlice chunk = make_encoded_chunk(kinds);
    ASSERT_OK(disk.world.run_task(*disk.process,
                                  disk.store->put_chunk({}, chunk, WritePurpose::kNewData)));
    disk.host.cut_power(sim::PowerLossMode::kDropUnsynced);
    disk.restart_process();
    EXPECT_LE(disk.host.get_disk().get_used_bytes(),
              kSlotTableSize + chunk.get_payload().bytes.size() + kRecordAlignment);
    for (uint32_t begin = 0; begin < chunk.blocks.end; ++begin) {
      const BlockRange blocks{begin, std::min(begin + 2, chunk.blocks.end)};
      const auto slice =
          disk.world.run_task(*disk.process, disk.store->read_blocks({}, chunk.digest, blocks));
      EXPECT_TRUE(slice && has_same_encoding(*slice, chunk)) << kinds << " " << begin;
    }
  }
}

TEST(ChunkStoreTest, RestartReadsOnlyTheSlotTablesOfSealedSegments) {
  SimulatedStore disk;
  disk.put_chunks(2000, 5000);
  disk.restart_process();
  const sim::DiskStatistics before = disk.host.get_disk().get_statistics();
  disk.restart_process();
  const sim::DiskStatistics& after = disk.host.get_disk().get_statistics();
  EXPECT_EQ(after.read_bytes - before.read_bytes,
            list_segments(disk.host.get_disk())->size() * kSlotTableSize);
  EXPECT_EQ(after.written_bytes, before.written_bytes);
  EXPECT_EQ(disk.store->get_chunk_count(), 2000);
}

TEST(ChunkStoreTest, BlockRangeOutsideTheChunkIsRefused) {
  SimulatedStore disk;
  disk.put_chunks(1, 100);
  const Digest digest = SimulatedStore::make_chunk(0, 100).digest;
  for (const BlockRange blocks : {BlockRange{0, 0}, {0, 2}, {1, 2}, {1, 0}, {0, UINT32_MAX}}) {
    EXPECT_ERROR(
        disk.world.run_task(*disk.process,
                            disk.store->read_blocks(SimulatedStore::make_key(0), digest, blocks)),
        ErrorCode::kInvalidArgument);
  }
}

TEST(ChunkStoreTest, EveryFlippedRecordBitIsDetectedAndAPutRepairsIt) {
  const uint32_t record_size = RecordLocation{.chunk_size = 30}.get_metadata_size() + 30;
  for (uint32_t offset = 0; offset < record_size; ++offset) {
    SimulatedStore disk(offset);
    disk.put_chunks(1, 30);
    disk.host.get_disk().flip_bit(get_segment_path(1), kSlotTableSize + offset);
    EXPECT_ERROR(disk.read_chunk(0, 30), ErrorCode::kCorrupt);
    EXPECT_FALSE(disk.store->has_intact_chunk(SimulatedStore::make_key(0)));
    disk.put_chunks(1, 30);
    EXPECT_OK(disk.read_chunk(0, 30));
    disk.host.cut_power();
    disk.restart_process();
    EXPECT_OK(disk.read_chunk(0, 30));
  }
}

TEST(ChunkStoreTest, DamagedHeaderOrSlotAffectsNoOtherChunk) {
  for (uint32_t offset = 0; offset < 2 * kSlotSize; offset += 3) {
    SimulatedStore disk(offset);
    disk.put_chunks(3, 30);
    disk.host.get_disk().flip_bit(get_segment_path(1), offset);
    disk.restart_process();
    EXPECT_EQ(disk.read_chunk(0, 30).has_value(), offset < kSlotSize);
    EXPECT_OK(disk.read_chunk(1, 30));
    EXPECT_OK(disk.read_chunk(2, 30));
  }
}

TEST(ChunkStoreTest, DeletionFreesSpaceAndRemovesEmptySegments) {
  SimulatedStore disk;
  disk.put_chunks(20, 60 * kKiB);
  for (uint64_t sequence = 1; sequence < 20; ++sequence) {
    disk.store->remove_chunk(SimulatedStore::make_key(sequence));
  }
  disk.world.advance_time(1s);
  EXPECT_LE(disk.host.get_disk().get_used_bytes(), kSlotTableSize + (64 * kKiB));
  disk.restart_process();
  EXPECT_EQ(disk.store->get_chunk_count(), 1);
  EXPECT_OK(disk.read_chunk(0, 60 * kKiB));
  disk.store->remove_chunk(SimulatedStore::make_key(0));
  disk.world.advance_time(1s);
  EXPECT_EQ(disk.host.get_disk().get_used_bytes(), 0);
}

// After a failure at any disk operation, an indexed chunk is intact, an acknowledged one is
// indexed, and no space is leaked.
TEST(ChunkStoreTest, CrashAtEveryDiskOperationKeepsTheIndexTruthful) {
  constexpr size_t kSize = 8000;
  for (uint64_t seed = 0; seed < 600; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedStore disk(seed);
    disk.put_chunks(4, kSize);
    // A restart seals the segment.
    if (seed >= 300) disk.restart_process();
    if (seed % 3 == 0) {
      disk.host.crash_at_disk_operation(seed % 40);
    } else {
      disk.host.cut_power_at_disk_operation(seed % 40);
    }
    disk.store->remove_chunk(SimulatedStore::make_key(1));
    disk.store->remove_chunk(SimulatedStore::make_key(2));
    std::map<uint64_t, sim::PendingTask<Result<void>>> puts;
    for (uint64_t sequence = 4; sequence < 10; ++sequence) {
      puts.emplace(sequence, disk.start_put(sequence, kSize));
      disk.world.advance_time(200us);
    }
    disk.world.advance_time(1s);
    disk.host.get_disk().set_operation_trigger(0, nullptr);
    disk.restart_process();
    const std::vector<ChunkKey> recovered_keys = disk.store->list_keys({1}, 100);
    disk.host.cut_power();
    disk.restart_process();

    for (const ChunkKey& key : recovered_keys) {
      // A deletion that was lost with the process may still reach the disk.
      if (key.sequence > 2) EXPECT_OK(disk.read_chunk(key.sequence, kSize));
    }
    for (const ChunkKey& key : disk.store->list_keys({1}, 100)) {
      EXPECT_OK(disk.read_chunk(key.sequence, kSize));
    }
    for (const uint64_t sequence : {0, 3}) EXPECT_OK(disk.read_chunk(sequence, kSize));
    for (const auto& [sequence, put] : puts) {
      if (put.is_complete() && put.get_result()) EXPECT_OK(disk.read_chunk(sequence, kSize));
    }
    disk.world.advance_time(1s);
    EXPECT_LE(disk.host.get_disk().get_used_bytes(),
              (list_segments(disk.host.get_disk())->size() * kSlotTableSize) +
                  (disk.store->get_chunk_count() * 8 * kKiB));
  }
}

TEST(ChunkStoreTest, PowerLossDuringDeletionLeavesNoSlotThatDescribesAHole) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedStore disk(seed);
    disk.put_chunks(2, 8000);
    disk.restart_process();
    // Once the sealed header is durable, recovery trusts the slots without reading the records.
    ASSERT_OK(
        disk.host.get_disk().open_file(get_segment_path(1), OpenMode::kExisting).value()->sync());
    disk.store->remove_chunk(SimulatedStore::make_key(0));
    disk.host.cut_power_at_disk_operation(seed % 6);
    disk.world.advance_time(1s);
    disk.restart_process();
    if (disk.store->has_chunk(SimulatedStore::make_key(0))) EXPECT_OK(disk.read_chunk(0, 8000));
    EXPECT_OK(disk.read_chunk(1, 8000));
  }
}

TEST(ChunkStoreTest, FailedSyncIsNeverAcknowledged) {
  SimulatedStore disk;
  disk.put_chunks(1, 100);
  disk.host.get_disk().set_conditions({.sync_error_rate = 1});
  const auto put = disk.start_put(1, 100);
  ASSERT_TRUE(disk.world.run_until_complete(put));
  EXPECT_ERROR(put.get_result(), ErrorCode::kIoError);
  EXPECT_ERROR(disk.read_chunk(1, 100), ErrorCode::kNotFound);
  disk.host.get_disk().set_conditions({});
  disk.put_chunks(2, 100);
  disk.host.cut_power();
  disk.restart_process();
  EXPECT_OK(disk.read_chunk(0, 100));
  EXPECT_OK(disk.read_chunk(1, 100));
}

TEST(ChunkStoreTest, ChunkThatIsRecoveredAfterAFailedSyncSurvivesPowerLoss) {
  size_t recovery_count = 0;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedStore disk(seed);
    disk.put_chunks(1, 8000);
    disk.host.get_disk().set_conditions({.sync_error_rate = 1});
    disk.host.crash_at_disk_operation(seed % 8);
    const auto put = disk.start_put(1, 8000);
    disk.world.advance_time(10s);
    // In every other group of seeds, the sync of the first recovery fails too.
    if (seed / 8 % 2 == 0) EXPECT_FALSE(recover_segment(disk.host.get_disk(), 1));
    disk.host.get_disk().set_conditions({});
    disk.restart_process();
    const bool is_recovered = disk.store->has_chunk(SimulatedStore::make_key(1));
    disk.host.cut_power(sim::PowerLossMode::kDropUnsynced);
    disk.restart_process();
    EXPECT_OK(disk.read_chunk(0, 8000));
    if (is_recovered) EXPECT_OK(disk.read_chunk(1, 8000));
    recovery_count += is_recovered ? 1 : 0;
  }
  EXPECT_GT(recovery_count, 20);
}

TEST(ChunkStoreTest, SegmentThatCannotBeRecoveredServesReads) {
  SimulatedStore disk;
  disk.put_chunks(1, 100);
  disk.host.get_disk().set_conditions({.write_error_rate = 1});
  disk.restart_process();
  EXPECT_EQ(disk.store->get_chunk_count(), 0);
  EXPECT_OK(disk.read_chunk(0, 100));
}

TEST(DiskIdentityTest, ReadErrorIsNotReportedAsDamage) {
  SimulatedStore disk;
  const auto open = [&] {
    return DiskIdentity::open(disk.process->get_loop(), disk.host.get_disk(), "a", "data-0");
  };
  const uint64_t disk_id = open().value()->get_disk_id();
  disk.host.get_disk().set_conditions({.read_error_rate = 0.3});
  for (int count = 0; count < 100; ++count) {
    if (const auto identity = open()) {
      EXPECT_EQ((*identity)->get_disk_id(), disk_id);
    } else {
      EXPECT_ERROR(identity, ErrorCode::kIoError);
    }
  }
}

TEST(DiskIdentityTest, DiskKeepsItsOwnerAndIncarnation) {
  SimulatedStore disk;
  const auto open = [&](const char* cluster_id, const char* server_name) {
    return DiskIdentity::open(disk.process->get_loop(), disk.host.get_disk(), cluster_id,
                              server_name);
  };
  auto identity = open("a", "data-0").value();
  const uint64_t disk_id = identity->get_disk_id();
  ASSERT_OK(disk.world.run_task(*disk.process, identity->bind_shard(0, 77)));
  ASSERT_OK(disk.world.run_task(*disk.process, identity->raise_fence(9)));
  disk.put_chunks(1, 100);
  disk.host.cut_power(sim::PowerLossMode::kDropUnsynced);
  disk.restart_process();
  EXPECT_ERROR(open("b", "data-0"), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(open("a", "data-1"), ErrorCode::kInvalidArgument);

  for (const char* path : {"identity.0", "identity.1"}) {
    disk.host.get_disk().flip_bit(path, 20);
    identity = open("a", "data-0").value();
    EXPECT_EQ(identity->get_disk_id(), disk_id);
    EXPECT_EQ(identity->get_fence_map_version(), 9);
    EXPECT_ERROR(disk.world.run_task(*disk.process, identity->bind_shard(0, 78)),
                 ErrorCode::kInvalidArgument);
  }
  for (const char* path : {"identity.0", "identity.1"}) disk.host.get_disk().flip_bit(path, 20);
  EXPECT_ERROR(open("a", "data-0"), ErrorCode::kCorrupt);
}

}  // namespace
}  // namespace capfs
