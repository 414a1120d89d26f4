#include "data/data_cluster.h"
#include "data/store/segment_file.h"

namespace capfs {
namespace {

void expect_replica_count(DataCluster& cluster, const std::vector<WrittenChunk>& chunks,
                          size_t expected_count) {
  for (const WrittenChunk& chunk : chunks) {
    EXPECT_EQ(cluster.count_replicas(chunk), expected_count) << chunk.get_key().format();
  }
}

void restart_with_empty_disk(DataCluster& cluster, size_t server_index) {
  cluster.get_host(server_index).crash_processes();
  cluster.get_disk(server_index).erase_all();
  ASSERT_OK(cluster.restart_server(server_index));
}

// Flips a data bit of the first chunk that the server stored.
void damage_first_chunk(DataCluster& cluster, size_t server_index) {
  cluster.get_disk(server_index).flip_bit(get_segment_path(1), kSlotTableSize + 500);
}

double get_chunk_count(DataCluster& cluster, size_t server_index) {
  return cluster.get_metrics(server_index).get_value("capfs_data_chunks");
}

TEST(HealingTest, ReturningServerIsBackfilled) {
  DataCluster cluster;
  cluster.get_host(1).crash_processes();
  const auto chunks = cluster.write_chunks(40, 20 * kKiB);
  const auto status = cluster.get_status();
  EXPECT_TRUE(status.is_writable());
  EXPECT_EQ(status.tolerated_failure_count(), 1);
  EXPECT_EQ(status.servers(1).state(), proto::DataServerStatus::STATE_DOWN);

  ASSERT_OK(cluster.restart_server(1));
  ASSERT_TRUE(cluster.wait_until_replicated());
  expect_replica_count(cluster, chunks, 3);
}

TEST(HealingTest, EmptyDiskIsFilledAlthoughOneMemberIsUnreachableFromIt) {
  DataCluster cluster;
  const auto chunks = cluster.write_chunks(20, 1000);
  cluster.get_network().partition_hosts({"data-0"}, {"data-1"});
  restart_with_empty_disk(cluster, 1);
  EXPECT_TRUE(cluster.wait_until([&] { return get_chunk_count(cluster, 1) == 20; }));
  expect_replica_count(cluster, chunks, 3);
}

TEST(HealingTest, ReplacedServerSendsAndKeepsItsChunksWhileOneMemberIsUnreachable) {
  DataCluster cluster({.data_server_count = 4});
  cluster.write_chunks(24, 1000);
  const double stray_count = get_chunk_count(cluster, 0);
  cluster.get_host(0).cut_power();
  ASSERT_TRUE(cluster.wait_until_replicated());
  for (size_t index = 1; index < 4; ++index) restart_with_empty_disk(cluster, index);
  cluster.get_network().partition_hosts({"data-0"}, {"data-1"});
  ASSERT_OK(cluster.restart_server(0));
  EXPECT_TRUE(cluster.wait_until([&] { return get_chunk_count(cluster, 2) == stray_count; }));
  cluster.get_world().advance_time(10s);
  EXPECT_EQ(get_chunk_count(cluster, 0), stray_count);
}

TEST(HealingTest, BackfillCoversSeveralPagesAndUncommittedChunks) {
  DataCluster cluster;
  cluster.get_host(1).crash_processes();
  const auto uncommitted =
      cluster.get_world().run_task(cluster.get_client_process(), cluster.write_uncommitted(1000));
  ASSERT_OK(uncommitted);
  for (int round = 0; round < 9; ++round) cluster.write_chunks(500, 10);
  ASSERT_OK(cluster.restart_server(1));
  ASSERT_TRUE(cluster.wait_until_replicated());
  EXPECT_EQ(get_chunk_count(cluster, 1), 4501);
  EXPECT_EQ(cluster.count_replicas(*uncommitted), 3);
}

TEST(HealingTest, WriteThatSpansABackfillReachesTheNewMember) {
  DataCluster cluster;
  cluster.get_host(2).crash_processes();
  cluster.write_chunks(1, 10);
  // The primary, data-0, stays in the old epoch, while data-1 moves on and is listed.
  sim::SimulatedNetwork& network = cluster.get_network();
  network.partition_hosts({"client"}, {"data-1", "data-2"});
  network.hold_frames("metadata-0", "data-0", [](const Frame& frame) {
    return frame.header.get_view().find("data-2") != std::string_view::npos;
  });
  ASSERT_OK(cluster.restart_server(2));
  ASSERT_TRUE(cluster.wait_until(
      [&] { return get_chunk_count(cluster, 2) == 0 && cluster.get_map().servers(2).is_up(); }));
  const auto write = cluster.get_client_process().start_task(cluster.write_uncommitted(1000));
  cluster.get_world().advance_time(1s);
  EXPECT_GT(get_chunk_count(cluster, 1), 1);
  EXPECT_FALSE(write.is_complete());

  network.release_frames("metadata-0", "data-0");
  ASSERT_TRUE(cluster.get_world().run_until_complete(write));
  ASSERT_OK(write.get_result());
  network.heal_partitions();
  EXPECT_EQ(cluster.count_replicas(*write.get_result()), 3);
}

TEST(HealingTest, EmptyDiskIsNoReplicaUntilItIsRebuilt) {
  DataCluster cluster({.shard_count = 2});
  const auto chunks = cluster.write_chunks(40, 20 * kKiB);
  for (size_t index = 0; index < 3; ++index) {
    restart_with_empty_disk(cluster, index);
    EXPECT_FALSE(cluster.get_status().is_fully_replicated());
    cluster.read_chunks(chunks);
    ASSERT_TRUE(cluster.wait_until_replicated());
    expect_replica_count(cluster, chunks, 3);
  }
}

TEST(HealingTest, OldDiskCatchesUpAndDropsItsGarbage) {
  DataCluster cluster;
  const auto deleted_chunks = cluster.write_chunks(10, 20 * kKiB);
  const sim::DiskImage old_image = cluster.get_disk(0).copy_image();
  for (const WrittenChunk& chunk : deleted_chunks) cluster.unreference_chunk(chunk);
  const auto chunks = cluster.write_chunks(10, 20 * kKiB);
  cluster.get_world().advance_time(3s);

  cluster.get_host(0).crash_processes();
  cluster.get_disk(0).restore_image(old_image);
  ASSERT_OK(cluster.restart_server(0));
  ASSERT_TRUE(cluster.wait_until_replicated());
  expect_replica_count(cluster, chunks, 3);
  EXPECT_EQ(cluster.get_metrics(1).get_value("capfs_data_repaired_chunks_total"), 0);
  EXPECT_TRUE(cluster.wait_until([&] { return get_chunk_count(cluster, 0) == 10; }, 3s));
}

TEST(HealingTest, DegradedWritesSurviveTotalPowerLossAndOneLostDisk) {
  DataCluster cluster({.metadata_server_count = 3});
  cluster.get_host(2).crash_processes();
  const auto chunks = cluster.write_chunks(40, 20 * kKiB);
  for (size_t index = 0; index < 3; ++index) {
    cluster.get_host(index).cut_power(sim::PowerLossMode::kDropUnsynced);
    cluster.get_metadata_host(index).cut_power(sim::PowerLossMode::kDropUnsynced);
  }
  for (size_t index = 0; index < 3; ++index) cluster.restart_metadata_server(index);
  restart_with_empty_disk(cluster, 0);
  ASSERT_OK(cluster.restart_server(2));
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.get_status().lost_chunk_count() == 40; }));
  EXPECT_EQ(cluster.get_status().tolerated_failure_count(), 0);
  EXPECT_ERROR(cluster.read_chunk(chunks.front()), ErrorCode::kUnavailable);

  ASSERT_OK(cluster.restart_server(1));
  ASSERT_TRUE(cluster.wait_until_replicated());
  expect_replica_count(cluster, chunks, 3);
}

TEST(HealingTest, LossOfEveryCopyIsReportedUntilTheChunksAreUnreferenced) {
  DataCluster cluster;
  const auto chunks = cluster.write_chunks(20, 1000);
  for (size_t index = 0; index < 3; ++index) restart_with_empty_disk(cluster, index);
  EXPECT_FALSE(cluster.wait_until_replicated(5s));
  EXPECT_EQ(cluster.get_status().lost_chunk_count(), 20);
  EXPECT_ERROR(cluster.read_chunk(chunks.front()), ErrorCode::kNotFound);
  for (const WrittenChunk& chunk : chunks) cluster.unreference_chunk(chunk);
  EXPECT_TRUE(cluster.wait_until_replicated());
}

TEST(HealingTest, DeadServersAreReplacedAndGiveUpTheirChunksWhenTheyReturn) {
  DataCluster cluster({.data_server_count = 5});
  const auto chunks = cluster.write_chunks(50, 20 * kKiB);
  cluster.get_host(0).cut_power();
  cluster.get_host(3).cut_power();
  ASSERT_TRUE(cluster.wait_until_replicated());
  cluster.read_chunks(chunks);
  expect_replica_count(cluster, chunks, 3);

  ASSERT_OK(cluster.restart_server(0));
  EXPECT_TRUE(cluster.wait_until([&] { return get_chunk_count(cluster, 0) == 0; }));
  expect_replica_count(cluster, chunks, 3);
  cluster.restart_client();
  cluster.write_chunks(30, 1000);
  EXPECT_GT(get_chunk_count(cluster, 0), 0);
}

TEST(HealingTest, ReplacedServerReturnsTheOnlyCopy) {
  DataCluster cluster({.data_server_count = 4});
  const auto chunks = cluster.write_chunks(24, 1000);
  const auto sole_copy_count = static_cast<uint64_t>(get_chunk_count(cluster, 0));
  cluster.get_host(0).cut_power();
  ASSERT_TRUE(cluster.wait_until_replicated());
  for (size_t index = 1; index < 4; ++index) restart_with_empty_disk(cluster, index);
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.get_status().lost_chunk_count() == 24; }));

  ASSERT_OK(cluster.restart_server(0));
  EXPECT_TRUE(cluster.wait_until(
      [&] { return cluster.get_status().lost_chunk_count() == 24 - sole_copy_count; }));
  EXPECT_EQ(std::ranges::count_if(
                chunks, [&](const auto& chunk) { return cluster.read_chunk(chunk).has_value(); }),
            sole_copy_count);
}

TEST(HealingTest, ReadWaitsForTheMembersThatAreDownInsteadOfTheirSpares) {
  DataCluster cluster({.data_server_count = 6});
  const WrittenChunk chunk = cluster.write_chunks(1, 1000).at(0);
  const proto::Copyset copyset = cluster.get_map().copysets(chunk.reference.copyset_id());
  for (const auto& member : copyset.members()) cluster.get_host(member.server_index()).cut_power();
  restart_with_empty_disk(cluster, copyset.members(0).server_index());
  cluster.get_world().advance_time(30s);
  EXPECT_ERROR(cluster.read_chunk(chunk), ErrorCode::kUnavailable);

  ASSERT_OK(cluster.restart_server(copyset.members(1).server_index()));
  ASSERT_TRUE(cluster.wait_until_replicated());
  EXPECT_EQ(cluster.count_replicas(chunk), 3);
}

TEST(HealingTest, AddedServerReceivesNewChunks) {
  DataCluster cluster;
  const auto chunks = cluster.write_chunks(5, 1000);
  cluster.add_server_to_config();
  ASSERT_OK(cluster.restart_server(3));
  cluster.restart_metadata_server(0);
  ASSERT_TRUE(cluster.wait_until_replicated());
  cluster.read_chunks(chunks);
  cluster.get_world().advance_time(1s);
  expect_replica_count(cluster, cluster.write_chunks(20, 1000), 3);
  EXPECT_GT(get_chunk_count(cluster, 3), 0);
}

TEST(HealingTest, FailingDiskIsExcludedAndBackfilledOnceItWorks) {
  DataCluster cluster;
  cluster.get_disk(1).set_conditions({.sync_error_rate = 1});
  const auto chunks = cluster.write_chunks(10, 1000);
  EXPECT_EQ(get_chunk_count(cluster, 1), 0);
  cluster.get_disk(1).set_conditions({});
  ASSERT_TRUE(cluster.wait_until_replicated());
  expect_replica_count(cluster, chunks, 3);
}

TEST(HealingTest, SegmentThatIsUnreadableAtStartIsLoadedAndReplicatedLater) {
  DataCluster cluster;
  cluster.get_host(2).crash_processes();
  const auto uncommitted =
      cluster.get_world().run_task(cluster.get_client_process(), cluster.write_uncommitted(1000));
  ASSERT_OK(uncommitted);
  cluster.get_host(0).crash_processes();
  restart_with_empty_disk(cluster, 1);
  ASSERT_OK(cluster.restart_server(2));
  // A directory in the position of the segment makes each attempt to open it fail.
  sim::SimulatedDisk& disk = cluster.get_disk(0);
  ASSERT_OK(disk.rename(get_segment_path(1), "hidden"));
  ASSERT_OK(disk.create_directory(get_segment_path(1)));
  ASSERT_OK(cluster.restart_server(0));
  cluster.get_world().advance_time(5s);
  EXPECT_EQ(cluster.count_replicas(*uncommitted), 0);

  ASSERT_OK(disk.remove(get_segment_path(1)));
  ASSERT_OK(disk.rename("hidden", get_segment_path(1)));
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.count_replicas(*uncommitted) == 3; }));
}

TEST(HealingTest, FailedDiskIsNoReplicaAndIsReplacedWithoutAnyWrite) {
  DataCluster cluster({.data_server_count = 4});
  const auto chunks = cluster.write_chunks(20, 1000);
  cluster.get_disk(0).set_conditions({.write_error_rate = 1, .sync_error_rate = 1});
  ASSERT_TRUE(cluster.wait_until([&] { return !cluster.get_status().is_fully_replicated(); }, 6s));
  ASSERT_TRUE(cluster.wait_until_replicated());
  EXPECT_EQ(cluster.get_status().servers(0).state(), proto::DataServerStatus::STATE_DOWN);
  cluster.get_host(0).crash_processes();
  expect_replica_count(cluster, chunks, 3);
}

TEST(HealingTest, ServerThatIsExcludedRepeatedlyIsReplaced) {
  DataCluster cluster({.data_server_count = 4, .map_options = {}});
  cluster.get_network().partition_hosts({"data-0"}, {"data-1", "data-2", "data-3"});
  EXPECT_TRUE(cluster.wait_until(
      [&] {
        std::ignore = cluster.write_chunk(1000);
        return cluster.get_status().servers(0).copyset_count() == 0;
      },
      200s));
}

TEST(HealingTest, DiskThatTakesNoWritesReturnsTheOnlyCopy) {
  DataCluster cluster;
  const auto chunks = cluster.write_chunks(5, 1000);
  cluster.get_disk(0).set_conditions({.write_error_rate = 1, .sync_error_rate = 1});
  ASSERT_TRUE(cluster.wait_until([&] { return !cluster.get_map().servers(0).is_up(); }));
  for (const size_t index : {1, 2}) restart_with_empty_disk(cluster, index);
  EXPECT_TRUE(cluster.wait_until(
      [&] { return get_chunk_count(cluster, 1) == 5 && get_chunk_count(cluster, 2) == 5; }));
}

TEST(HealingTest, MembersThatAllTakeNoWritesSendTheirChunksToASpare) {
  for (const uint32_t replica_count : {1, 3}) {
    DataCluster cluster(
        {.data_server_count = 2 * size_t{replica_count}, .replica_count = replica_count});
    const WrittenChunk chunk = cluster.write_chunks(1, 1000).at(0);
    const proto::Copyset copyset = cluster.get_map().copysets(chunk.reference.copyset_id());
    for (const auto& member : copyset.members()) {
      cluster.get_disk(member.server_index())
          .set_conditions({.write_error_rate = 1, .sync_error_rate = 1});
    }
    cluster.get_world().advance_time(2min);
    for (const auto& member : copyset.members())
      cluster.get_host(member.server_index()).cut_power();
    EXPECT_GE(cluster.count_replicas(chunk), 1);
  }
}

TEST(HealingTest, LastMemberThatTakesNoWritesSendsItsChunksToASpare) {
  DataCluster cluster({.data_server_count = 6});
  const WrittenChunk chunk = cluster.write_chunks(1, 1000).at(0);
  const auto members = cluster.get_map().copysets(chunk.reference.copyset_id()).members();
  cluster.get_disk(members[0].server_index())
      .set_conditions({.write_error_rate = 1, .sync_error_rate = 1});
  cluster.get_world().advance_time(6s);
  for (const int position : {1, 2}) cluster.get_host(members[position].server_index()).cut_power();
  cluster.get_world().advance_time(1min);
  cluster.get_host(members[0].server_index()).cut_power();
  EXPECT_EQ(cluster.count_replicas(chunk), 3);
  cluster.restart_client();
  EXPECT_OK(cluster.read_chunk(chunk));
}

// Whether and how the second member that has stored the chunk returns.
enum class SecondCopy : uint8_t { kDown, kEmptyDisk, kEmptyDiskAndRestart, kOldDisk };

class UncommittedChunkTest : public testing::TestWithParam<SecondCopy> {};
INSTANTIATE_TEST_SUITE_P(, UncommittedChunkTest,
                         testing::Values(SecondCopy::kDown, SecondCopy::kEmptyDisk,
                                         SecondCopy::kEmptyDiskAndRestart, SecondCopy::kOldDisk));

TEST_P(UncommittedChunkTest, MemberWithTheLastCopyIsNotReplaced) {
  DataCluster cluster;
  const sim::DiskImage old_image = cluster.get_disk(1).copy_image();
  cluster.get_host(2).crash_processes();
  const auto chunk =
      cluster.get_world().run_task(cluster.get_client_process(), cluster.write_uncommitted(1000));
  ASSERT_OK(chunk);
  for (const size_t index : {0, 1}) cluster.get_host(index).crash_processes();
  for (const size_t index : {3, 4}) {
    cluster.add_server_to_config();
    ASSERT_OK(cluster.restart_server(index));
  }
  cluster.restart_metadata_server(0);
  ASSERT_OK(cluster.restart_server(2));
  if (GetParam() == SecondCopy::kOldDisk) {
    cluster.get_disk(1).restore_image(old_image);
  } else if (GetParam() != SecondCopy::kDown) {
    restart_with_empty_disk(cluster, 1);
  }
  if (GetParam() >= SecondCopy::kEmptyDiskAndRestart) ASSERT_OK(cluster.restart_server(1));
  EXPECT_FALSE(cluster.wait_until_replicated());
  EXPECT_NE(find_member(cluster.get_map().copysets(chunk->reference.copyset_id()), 0), nullptr);

  ASSERT_OK(cluster.restart_server(0));
  if (GetParam() == SecondCopy::kDown) {
    // To the servers, this is the case of kOldDisk with the two roles exchanged.
    EXPECT_FALSE(cluster.wait_until_replicated());
    EXPECT_GE(cluster.count_replicas(*chunk), 2);
    cluster.commit_chunk(*chunk);
  }
  ASSERT_TRUE(cluster.wait_until_replicated());
  EXPECT_EQ(cluster.count_replicas(*chunk), 3);
}

TEST(HealingTest, ReplacedMembersAcknowledgeNoWrite) {
  DataCluster cluster({.data_server_count = 5});
  for (const size_t index : {2, 3, 4}) cluster.get_host(index).crash_processes();
  for (const WrittenChunk& chunk : cluster.write_chunks(4, 1000)) cluster.unreference_chunk(chunk);
  cluster.get_world().advance_time(2s);
  for (const WrittenChunk& chunk : cluster.write_chunks(4, 1000)) cluster.unreference_chunk(chunk);
  cluster.get_network().partition_hosts({"data-0", "data-1"},
                                        {"metadata-0", "data-2", "data-3", "data-4"});
  cluster.get_network().partition_hosts({"client"}, {"metadata-0", "data-2", "data-3", "data-4"});
  for (const size_t index : {2, 3, 4}) ASSERT_OK(cluster.restart_server(index));
  const auto count_memberships = [&] {
    const auto status = cluster.get_status();
    return status.servers(0).copyset_count() + status.servers(1).copyset_count();
  };
  cluster.get_world().advance_time(1min);
  EXPECT_GT(count_memberships(), 0);
  cluster.get_world().advance_time(1h);
  ASSERT_EQ(count_memberships(), 0);
  EXPECT_FALSE(cluster.write_chunk(1000));
}

TEST(HealingTest, MajorityThatRestartsReplacesTheThirdMember) {
  DataCluster cluster({.data_server_count = 4});
  const auto chunks = cluster.write_chunks(20, 1000);
  for (size_t index = 0; index < 4; ++index) cluster.get_host(index).cut_power();
  for (size_t index = 1; index < 4; ++index) ASSERT_OK(cluster.restart_server(index));
  ASSERT_TRUE(cluster.wait_until_replicated());
  expect_replica_count(cluster, chunks, 3);
}

TEST(HealingTest, CopyOnAPreviousDiskDoesNotCountForAWrite) {
  DataCluster cluster;
  cluster.get_network().partition_hosts({"client"}, {"data-1", "data-2"});
  cluster.write_chunks(1, 1000);
  cluster.get_network().hold_frames("data-0", "data-1",
                                    [](const Frame& frame) { return !frame.payload.empty(); });
  // The listing of data-0 misses the chunk too.
  cluster.get_disk(0).set_conditions({.operation_delay = {600ms, 600ms}});
  const auto write = cluster.get_client_process().start_task(cluster.write_uncommitted(1000));
  // The first attempts may go to the servers that the client cannot reach.
  ASSERT_TRUE(cluster.wait_until([&] { return get_chunk_count(cluster, 2) == 2; }, 1s));
  ASSERT_EQ(get_chunk_count(cluster, 0), 1);
  cluster.get_disk(0).set_conditions({});
  restart_with_empty_disk(cluster, 2);
  ASSERT_TRUE(cluster.wait_until_replicated());
  cluster.get_network().release_frames("data-0", "data-1");
  ASSERT_TRUE(cluster.get_world().run_until_complete(write));
  ASSERT_OK(write.get_result());
  cluster.get_network().heal_partitions();
  EXPECT_EQ(cluster.count_replicas(*write.get_result()), 3);
}

TEST(ScrubTest, SteadyWriterDoesNotKeepTheScrubFromOldChunks) {
  DataCluster cluster({.server_options = {.scrub_interval = 20s}});
  cluster.write_chunks(1, 1000);
  cluster.write_chunks(99, 1000);
  std::vector<WrittenChunk> recent_chunks;
  for (int step = 0; step < 90; ++step) {
    if (step == 10) damage_first_chunk(cluster, 0);
    for (const WrittenChunk& chunk : std::exchange(recent_chunks, cluster.write_chunks(100, 10))) {
      cluster.unreference_chunk(chunk);
    }
    cluster.get_world().advance_time(500ms);
  }
  EXPECT_EQ(cluster.get_metrics(0).get_value("capfs_data_damaged_chunks_total"), 1);
}

TEST(ScrubTest, ScrubbingRepairsSlotsAndIdentityFiles) {
  DataCluster cluster({.server_options = {.scrub_interval = 5s}});
  const auto chunks = cluster.write_chunks(1, 1000);
  for (size_t index = 0; index < 3; ++index) {
    cluster.get_disk(index).flip_bit(get_segment_path(1), kSlotSize + 40);
  }
  for (const char* path : {"identity.0", "identity.1"}) {
    cluster.get_disk(0).flip_bit(path, 20);
    cluster.get_world().advance_time(12s);
  }
  for (size_t index = 0; index < 3; ++index) cluster.get_host(index).cut_power();
  for (size_t index = 0; index < 3; ++index) ASSERT_OK(cluster.restart_server(index));
  expect_replica_count(cluster, chunks, 3);
}

TEST(ScrubTest, PassContinuesAfterRestartsAndStatusShowsItsAge) {
  DataCluster cluster({.server_options = {.scrub_interval = 10min}});
  cluster.write_chunks(100, 1000);
  // Each process saves its position once, after a tenth of the chunks.
  for (int restart_count = 0; restart_count < 11; ++restart_count) {
    if (restart_count < 10) EXPECT_FALSE(cluster.get_status().servers(0).has_scrub_age_seconds());
    ASSERT_OK(cluster.restart_server(0));
    cluster.get_world().advance_time(61s);
  }
  ASSERT_OK(cluster.restart_server(0));
  cluster.get_world().advance_time(100s);
  const proto::DataServerStatus server = cluster.get_status().servers(0);
  EXPECT_GE(server.scrub_age_seconds(), 100);
  EXPECT_LE(server.scrub_age_seconds(), 230);
}

TEST(ScrubTest, TimeOfTheReadsDoesNotExtendThePass) {
  DataCluster cluster({.server_options = {.scrub_interval = 20s}});
  cluster.write_chunks(200, 1000);
  cluster.get_disk(0).set_conditions({.operation_delay = {20ms, 20ms}});
  const auto get_scrubbed_count = [&] {
    return cluster.get_metrics(0).get_value("capfs_data_scrubbed_chunks_total");
  };
  const double initial_count = get_scrubbed_count();
  cluster.get_world().advance_time(100s);
  EXPECT_NEAR(get_scrubbed_count() - initial_count, 5 * 200, 20);
}

TEST(ScrubTest, DefaultRateCoversTenTerabytesInOneInterval) {
  const DataServerOptions options;
  EXPECT_GE(options.scrub_bytes_per_second * (options.scrub_interval / 1s), 10 * 1024 * kGiB);
}

TEST(ScrubTest, KnownDamageSurvivesARestart) {
  DataCluster cluster;
  const WrittenChunk chunk = cluster.write_chunks(1, 1000).at(0);
  // The first restart seals the segment, so the second one verifies no record.
  for (size_t index = 0; index < 3; ++index) {
    ASSERT_OK(cluster.restart_server(index));
    damage_first_chunk(cluster, index);
  }
  cluster.get_world().advance_time(2s);
  EXPECT_EQ(cluster.count_replicas(chunk), 0);
  cluster.get_world().advance_time(1s);
  for (size_t index = 0; index < 3; ++index) ASSERT_OK(cluster.restart_server(index));
  EXPECT_FALSE(cluster.wait_until_replicated(10s));
  EXPECT_EQ(cluster.get_status().lost_chunk_count(), 1);
}

TEST(ScrubTest, ScrubbingRepairsBitRotThatNoClientReads) {
  DataCluster cluster({.server_options = {.scrub_interval = 20s}});
  const auto first_chunk = cluster.write_chunks(1, 200 * kKiB);
  cluster.write_chunks(19, 200 * kKiB);
  damage_first_chunk(cluster, 0);
  damage_first_chunk(cluster, 2);
  cluster.get_world().advance_time(25s);
  for (const size_t index : {0, 2}) {
    EXPECT_EQ(cluster.get_metrics(index).get_value("capfs_data_repaired_chunks_total"), 1);
    EXPECT_NEAR(cluster.get_metrics(index).get_value("capfs_data_scrubbed_chunks_total"), 25, 2);
  }
  expect_replica_count(cluster, first_chunk, 3);
}

TEST(ScrubTest, ChunkThatIsDamagedEverywhereFailsAndIsReported) {
  DataCluster cluster;
  const WrittenChunk chunk = cluster.write_chunks(1, 200 * kKiB).at(0);
  for (size_t index = 0; index < 3; ++index) damage_first_chunk(cluster, index);
  EXPECT_ERROR(cluster.read_chunk(chunk), ErrorCode::kNotFound);
  EXPECT_OK(cluster.read_chunk(chunk, BlockRange{1, 4}));
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.get_status().lost_chunk_count() == 1; }));
  cluster.unreference_chunk(chunk);
  EXPECT_TRUE(cluster.wait_until_replicated());
}

TEST(CollectionTest, DiskUseReturnsToTheLiveDataAndThenNothingHappens) {
  DataCluster cluster({.shard_count = 2, .server_options = {.garbage_retention = 0s}});
  auto chunks = cluster.write_chunks(64, 252 * kKiB);
  const auto uncommitted = cluster.get_world().run_task(cluster.get_client_process(),
                                                        cluster.write_uncommitted(252 * kKiB));
  ASSERT_OK(uncommitted);
  for (; chunks.size() > 7; chunks.pop_back()) cluster.unreference_chunk(chunks.back());
  chunks.push_back(*uncommitted);
  cluster.get_world().advance_time(3s);
  EXPECT_LT(cluster.get_disk(0).get_used_bytes(), (8 * 256 * kKiB) + (5 * kSlotTableSize));
  expect_replica_count(cluster, chunks, 3);

  const char* const examined_metric = "capfs_data_collection_examined_chunks_total";
  const double examined_count = cluster.get_metrics(0).get_value(examined_metric);
  const uint64_t written_bytes = cluster.get_disk(0).get_statistics().written_bytes;
  const uint64_t metadata_bytes =
      cluster.get_metadata_host(0).get_disk().get_statistics().written_bytes;
  cluster.get_world().advance_time(30s);
  EXPECT_EQ(cluster.get_metrics(0).get_value(examined_metric), examined_count);
  EXPECT_EQ(cluster.get_disk(0).get_statistics().written_bytes, written_bytes);
  EXPECT_EQ(cluster.get_metadata_host(0).get_disk().get_statistics().written_bytes, metadata_bytes);
}

TEST(CollectionTest, RecreatedMetadataCannotCollectTheOldChunks) {
  DataCluster cluster;
  const auto chunks = cluster.write_chunks(5, 1000);
  cluster.get_metadata_host(0).crash_processes();
  cluster.get_metadata_host(0).get_disk().erase_all();
  for (const WrittenChunk& chunk : chunks) cluster.unreference_chunk(chunk);
  cluster.restart_metadata_server(0);
  ASSERT_OK(cluster.restart_server(0));
  cluster.get_world().advance_time(20s);
  expect_replica_count(cluster, chunks, 3);
  EXPECT_FALSE(cluster.get_status().is_writable());
}

TEST(FullDiskTest, FullDiskRefusesWritesKeepsDataAndRecoversAfterDeletion) {
  DataCluster cluster;
  cluster.get_disk(1).set_conditions({.capacity_bytes = 8 * kMiB});
  std::vector<WrittenChunk> chunks;
  Result<WrittenChunk> chunk = cluster.write_chunk(300 * kKiB);
  for (; chunk; chunk = cluster.write_chunk(300 * kKiB)) chunks.push_back(*chunk);
  EXPECT_ERROR(chunk, ErrorCode::kNoSpace);
  cluster.get_world().advance_time(1s);
  EXPECT_TRUE(cluster.get_status().servers(1).is_full());
  EXPECT_FALSE(cluster.get_status().is_writable());
  EXPECT_ERROR(cluster.write_chunk(1), ErrorCode::kNoSpace);

  // Not even the reserve is left.
  cluster.get_disk(1).set_conditions({.capacity_bytes = cluster.get_disk(1).get_used_bytes()});
  ASSERT_OK(cluster.restart_server(1));
  ASSERT_TRUE(cluster.wait_until_replicated());
  expect_replica_count(cluster, chunks, 3);
  for (; chunks.size() > 5; chunks.pop_back()) cluster.unreference_chunk(chunks.back());
  cluster.get_world().advance_time(3s);
  EXPECT_OK(cluster.write_chunk(300 * kKiB));
  expect_replica_count(cluster, chunks, 3);
}

TEST(HealingTest, ReadWaitsForAReplacedMemberUntilItsSpareIsFilled) {
  DataCluster cluster({.data_server_count = 6});
  const WrittenChunk chunk = cluster.write_chunks(1, 1000).at(0);
  const auto get_members = [&] {
    return cluster.get_map().copysets(chunk.reference.copyset_id()).members();
  };
  const auto members = get_members();
  // The spare cannot copy the chunk before the other two members lose it.
  const std::vector<std::string> sources{cluster.get_host(members[1].server_index()).get_name(),
                                         cluster.get_host(members[2].server_index()).get_name()};
  for (const std::string& source : sources) {
    for (size_t index = 0; index < 6; ++index) {
      cluster.get_network().hold_frames(source, cluster.get_host(index).get_name(),
                                        [](const Frame& frame) { return !frame.payload.empty(); });
    }
  }
  cluster.get_host(members[0].server_index()).cut_power();
  ASSERT_TRUE(cluster.wait_until(
      [&] { return get_members()[0].server_index() != members[0].server_index(); }));
  for (const int position : {1, 2})
    restart_with_empty_disk(cluster, members[position].server_index());
  cluster.get_world().advance_time(5s);
  EXPECT_ERROR(cluster.read_chunk(chunk), ErrorCode::kUnavailable);

  ASSERT_OK(cluster.restart_server(members[0].server_index()));
  cluster.get_world().advance_time(500ms);
  EXPECT_OK(cluster.read_chunk(chunk));
}

TEST(HealingTest, ReadWaitsForASpareThatWentDownBeforeItWasComplete) {
  constexpr ServerIndex kLastIndex = 5;  // The planner considers it last for replacement.
  DataCluster cluster({.data_server_count = kLastIndex + 1});
  const auto get_copyset = [&](const WrittenChunk& chunk) {
    return cluster.get_map().copysets(chunk.reference.copyset_id());
  };
  const auto chunks = cluster.write_chunks(24, 1000);
  const auto chunk = std::ranges::find_if(chunks, [&](const WrittenChunk& candidate) {
    return find_member(get_copyset(candidate), kLastIndex) != nullptr;
  });
  ASSERT_NE(chunk, chunks.end());
  const proto::Copyset original = get_copyset(*chunk);
  ASSERT_EQ(original.members(2).server_index(), kLastIndex);

  cluster.get_host(original.members(0).server_index()).cut_power();
  ASSERT_TRUE(cluster.wait_until(
      [&] { return get_copyset(*chunk).members(0).has_replaced_server_index(); }));
  const ServerIndex spare_index = get_copyset(*chunk).members(0).server_index();
  ASSERT_TRUE(cluster.wait_until([&] { return cluster.count_replicas(*chunk) == 3; }));
  // The next spare cannot copy the chunk before the original members lose it.
  for (size_t index = 0; index <= kLastIndex; ++index) {
    cluster.get_network().hold_frames(
        cluster.get_host(original.members(1).server_index()).get_name(),
        cluster.get_host(index).get_name(),
        [](const Frame& frame) { return !frame.payload.empty(); });
  }
  cluster.get_host(spare_index).cut_power();
  cluster.get_host(kLastIndex).cut_power();
  cluster.get_world().advance_time(4s);
  ASSERT_TRUE(get_copyset(*chunk).members(0).has_replaced_server_index());
  for (const int position : {1, 2, 0})
    restart_with_empty_disk(cluster, original.members(position).server_index());
  cluster.get_world().advance_time(1s);
  EXPECT_ERROR(cluster.read_chunk(*chunk), ErrorCode::kUnavailable);

  ASSERT_OK(cluster.restart_server(spare_index));
  cluster.get_world().advance_time(500ms);
  EXPECT_OK(cluster.read_chunk(*chunk));
}

TEST(FullDiskTest, LostRequestDoesNotDelayTheRefusal) {
  DataCluster cluster;
  cluster.get_disk(1).set_conditions({.capacity_bytes = 100 * kKiB});
  cluster.get_world().advance_time(2s);
  bool has_held_frame = false;
  for (size_t index = 0; index < 3; ++index) {
    cluster.get_network().hold_frames(
        "client", cluster.get_host(index).get_name(), [&](const Frame& frame) {
          return !frame.payload.empty() && !std::exchange(has_held_frame, true);
        });
  }
  const Duration start_time = cluster.get_world().get_time();
  EXPECT_ERROR(cluster.write_chunk(1000), ErrorCode::kNoSpace);
  EXPECT_LT((cluster.get_world().get_time() - start_time) / 1ms, 1000);
}

TEST(FullDiskTest, RefusedWritesStoreNothingOnTheOtherMembers) {
  DataCluster cluster;
  cluster.get_disk(1).set_conditions({.capacity_bytes = 100 * kKiB});
  cluster.get_world().advance_time(2s);
  for (int count = 0; count < 10; ++count) {
    EXPECT_ERROR(cluster.write_chunk(1000), ErrorCode::kNoSpace);
  }
  for (const size_t index : {0, 2}) {
    EXPECT_EQ(cluster.get_metrics(index).get_value("capfs_data_written_bytes_total"), 0);
  }
}

TEST(FullDiskTest, WritesGoToTheCopysetsThatHaveRoom) {
  DataCluster cluster({.data_server_count = 5});
  cluster.get_disk(1).set_conditions({.capacity_bytes = 100 * kKiB});
  expect_replica_count(cluster, cluster.write_chunks(20, 100 * kKiB), 3);
  EXPECT_TRUE(cluster.get_status().is_writable());
}

}  // namespace
}  // namespace capfs
