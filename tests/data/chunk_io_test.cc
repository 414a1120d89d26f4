#include "data/data_cluster.h"
#include "protocol/data.pb.h"
#include "support/block_content.h"

namespace capfs {
namespace {

proto::WriteChunkRequest make_write_request(const ChunkSlice& chunk, uint64_t sequence) {
  proto::WriteChunkRequest request;
  request.mutable_chunk()->mutable_id()->set_sequence(sequence);
  request.mutable_chunk()->set_digest(std::string(get_view(chunk.digest)));
  request.mutable_chunk()->set_size(chunk.chunk_size);
  request.set_block_hashes(chunk.block_hashes);
  return request;
}

TEST(ChunkIoTest, AcknowledgedChunkIsOnEveryMemberAndReadsBack) {
  DataCluster cluster;
  for (const size_t size : {1UL, 4060UL, 64 * kKiB, (64 * kKiB) + 1, kMiB - 1, kMiB}) {
    const auto chunk = cluster.write_chunk(size);
    ASSERT_OK(chunk);
    EXPECT_EQ(cluster.count_replicas(*chunk), 3);
    EXPECT_OK(cluster.read_chunk(*chunk));
    const uint32_t block_count = get_block_count(size);
    EXPECT_OK(cluster.read_chunk(*chunk, BlockRange{block_count - 1, block_count}));
  }
  EXPECT_EQ(cluster.get_status().tolerated_failure_count(), 2);
}

TEST(ChunkIoTest, ClientSendsEachChunkOnceAndSpreadsOverAllServers) {
  DataCluster cluster({.data_server_count = 7});
  cluster.read_chunks(cluster.write_chunks(70, 100 * kKiB));
  uint64_t sent_bytes = 0;
  for (size_t index = 0; index < 7; ++index) {
    const std::string& name = cluster.get_host(index).get_name();
    sent_bytes += cluster.get_network().get_link("client", name).sent_bytes;
    EXPECT_NEAR(cluster.get_metrics(index).get_value("capfs_data_chunks"), 30, 5);
    EXPECT_NEAR(cluster.get_metrics(index).get_value("capfs_data_read_bytes_total"),
                10 * 100 * kKiB, 4 * 100 * kKiB);
  }
  EXPECT_LT(sent_bytes, 71 * 100 * kKiB);
}

TEST(ChunkIoTest, UnwrittenChunkAndWrongDigestAreNotFound) {
  DataCluster cluster;
  const WrittenChunk chunk = cluster.write_chunks(1, 1000).at(0);
  WrittenChunk unwritten = chunk;
  unwritten.reference.mutable_id()->set_sequence(999);
  EXPECT_ERROR(cluster.read_chunk(unwritten), ErrorCode::kNotFound);
  WrittenChunk wrong_digest = chunk;
  wrong_digest.reference.mutable_digest()->back() ^= 1;
  EXPECT_ERROR(cluster.read_chunk(wrong_digest), ErrorCode::kNotFound);

  // The member that is down might have it.
  cluster.get_host(0).crash_processes();
  EXPECT_ERROR(cluster.read_chunk(unwritten), ErrorCode::kUnavailable);
}

TEST(ChunkIoTest, ServerRefusesCorruptOrMalformedWrites) {
  DataCluster cluster;
  const ChunkSlice chunk = hash_chunk(Buffer::copy_from("content"));
  const ChunkSlice other = hash_chunk(Buffer::copy_from("CONTENT"));
  const auto write = [&](const proto::WriteChunkRequest& request, const Buffer& payload) {
    return cluster.call_server<proto::WriteChunkResponse>(0, request, payload);
  };
  proto::WriteChunkRequest request = make_write_request(chunk, 1);
  EXPECT_ERROR(write(request, other.data), ErrorCode::kCorrupt);
  EXPECT_ERROR(write(request, {}), ErrorCode::kInvalidArgument);
  request.set_block_hashes(other.block_hashes);
  EXPECT_ERROR(write(request, other.data), ErrorCode::kCorrupt);
  request = make_write_request(chunk, 1);
  request.mutable_chunk()->set_copyset_id(500);
  EXPECT_ERROR(write(request, chunk.data), ErrorCode::kStaleEpoch);
  request.mutable_chunk()->mutable_id()->set_shard_id(kMaxShardCount);
  EXPECT_ERROR(write(request, chunk.data), ErrorCode::kInvalidArgument);
  EXPECT_EQ(cluster.get_metrics(0).get_value("capfs_data_chunks"), 0);

  EXPECT_OK(write(make_write_request(chunk, 1), chunk.data));
  EXPECT_OK(write(make_write_request(chunk, 1), chunk.data));
  EXPECT_ERROR(write(make_write_request(other, 1), other.data), ErrorCode::kAlreadyExists);
}

TEST(ChunkIoTest, ServerRefusesAMalformedCompressedBlock) {
  DataCluster cluster;
  const ChunkSlice chunk = make_encoded_chunk("zt");
  proto::WriteChunkRequest request = make_write_request(chunk, 1);
  const Buffer payload = pack_slice(chunk, request);
  for (const size_t offset : {size_t{0}, size_t{5}, payload.size() / 2}) {
    Buffer damaged_payload = Buffer::copy_from(payload.get_view());
    damaged_payload.get_mutable_data()[offset] ^= 1;
    EXPECT_ERROR(cluster.call_server<proto::WriteChunkResponse>(0, request, damaged_payload),
                 ErrorCode::kCorrupt);
  }
  EXPECT_OK(cluster.call_server<proto::WriteChunkResponse>(0, request, payload));
  for (size_t index = 0; index < 3; ++index) {
    EXPECT_EQ(cluster.get_metrics(index).get_value("capfs_data_stored_bytes"), payload.size());
  }
}

TEST(ChunkIoTest, ServerRefusesAWrongEncodingThatMatchesItsChecksum) {
  DataCluster cluster;
  ChunkSlice chunk = make_encoded_chunk("t");
  chunk.encoded.bytes = generate_blocks("r", chunk.encoded.bytes.size());
  chunk.payload_checksum = compute_payload_checksum(chunk.encoded);
  proto::WriteChunkRequest request = make_write_request(chunk, 1);
  const Buffer payload = pack_slice(chunk, request);
  EXPECT_ERROR(cluster.call_server<proto::WriteChunkResponse>(0, request, payload),
               ErrorCode::kCorrupt);
  EXPECT_ERROR(cluster.read_chunk({request.chunk(), chunk.data}), ErrorCode::kNotFound);

  request.mutable_chunk()->mutable_id()->set_sequence(2);
  request.clear_payload_crc32c();
  EXPECT_ERROR(cluster.call_server<proto::WriteChunkResponse>(0, request, payload),
               ErrorCode::kCorrupt);
}

TEST(ChunkIoTest, ReaderUsesAnotherReplicaAfterAMalformedCompressedBlock) {
  DataCluster cluster;
  const ChunkSlice chunk = make_encoded_chunk("tz");
  proto::WriteChunkRequest request = make_write_request(chunk, 1);
  const Buffer payload = pack_slice(chunk, request);
  ASSERT_OK(cluster.call_server<proto::WriteChunkResponse>(0, request, payload));
  int reply_count = 0;
  for (const char* source : {"data-0", "data-1", "data-2"}) {
    cluster.get_network().hold_frames(source, "client", [&](const Frame& frame) {
      if (!frame.payload.empty() && ++reply_count < 3) {
        const_cast<Frame&>(frame).payload = generate_blocks("r", frame.payload.size());
      }
      return false;
    });
  }
  EXPECT_OK(cluster.read_chunk({request.chunk(), chunk.data}));
  EXPECT_EQ(reply_count, 3);
}

TEST(ChunkIoTest, MemberRefusesChunkThatWasCorruptedWhileForwarded) {
  DataCluster cluster;
  bool has_corrupted = false;
  for (const char* source : {"data-0", "data-1", "data-2"}) {
    for (const char* destination : {"data-0", "data-1", "data-2"}) {
      // The frame shares its payload with the primary's own copy, so the filter replaces it.
      cluster.get_network().hold_frames(source, destination, [&](const Frame& frame) {
        if (frame.payload.empty() || std::exchange(has_corrupted, true)) return false;
        Buffer payload = Buffer::copy_from(frame.payload.get_view());
        payload.get_mutable_data()[0] ^= 1;
        const_cast<Frame&>(frame).payload = payload;
        return false;
      });
    }
  }
  const auto chunk = cluster.write_chunk(1000);
  ASSERT_OK(chunk);
  EXPECT_TRUE(has_corrupted);
  EXPECT_EQ(cluster.count_replicas(*chunk), 3);
}

TEST(ChunkIoTest, WorkerCannotListOrFetchWithoutDigest) {
  DataCluster cluster;
  EXPECT_ERROR(cluster.call_server<proto::ListChunksResponse>(0, proto::ListChunksRequest()),
               ErrorCode::kPermissionDenied);
  EXPECT_ERROR(cluster.call_server<proto::FetchChunkResponse>(0, proto::FetchChunkRequest()),
               ErrorCode::kPermissionDenied);
  EXPECT_ERROR(cluster.call_server<proto::ReadChunkResponse>(0, proto::ReadChunkRequest()),
               ErrorCode::kInvalidArgument);
}

TEST(ChunkIoTest, AllocatorErrorEndsTheWrite) {
  DataCluster cluster;
  auto write = cluster.get_chunk_io().write_chunk(
      hash_chunk(Buffer::copy_from("x")),
      [] { return Result<proto::ChunkId>(make_error(ErrorCode::kSessionFenced, "fenced")); },
      proto::TRANSFER_CLASS_BULK);
  EXPECT_ERROR(cluster.get_world().run_task(cluster.get_client_process(), std::move(write)),
               ErrorCode::kSessionFenced);
}

TEST(ChunkIoTest, TransfersContinueWhileTheMetadataIsDown) {
  DataCluster cluster;
  const auto chunks = cluster.write_chunks(4, 1000);
  cluster.get_metadata_host(0).cut_power();
  cluster.restart_client();
  cluster.read_chunks(chunks);
  cluster.write_chunks(4, 1000);

  cluster.get_host(0).cut_power();
  ASSERT_OK(cluster.restart_server(1));
  cluster.get_host(2).crash_processes();
  cluster.read_chunks(chunks);
  // No degraded epoch can be logged.
  EXPECT_ERROR(cluster.write_chunk(1000), ErrorCode::kUnavailable);
}

TEST(ChunkIoTest, MinorityTakesNoWrites) {
  DataCluster cluster;
  cluster.get_host(0).crash_processes();
  cluster.get_host(1).cut_power();
  EXPECT_ERROR(cluster.write_chunk(1000), ErrorCode::kUnavailable);
  EXPECT_FALSE(cluster.get_status().is_writable());
  ASSERT_OK(cluster.restart_server(1));
  EXPECT_OK(cluster.write_chunk(1000));
}

TEST(ChunkIoTest, SpaceIsCountedAfterReplication) {
  DataCluster cluster({.data_server_count = 6});
  const auto space = cluster.get_world().run_task(cluster.get_client_process(),
                                                  cluster.get_chunk_io().get_space());
  ASSERT_OK(space);
  EXPECT_EQ(space->total_bytes, 2 * sim::DiskConditions().capacity_bytes);
  EXPECT_LT(space->available_bytes, space->total_bytes);
}

enum class Failure : uint8_t { kCrash, kPowerLoss, kPause };

class FailoverTest : public testing::TestWithParam<std::tuple<Failure, size_t, size_t>> {
 protected:
  void fail_server() {
    sim::SimulatedHost& host = cluster.get_host(std::get<2>(GetParam()));
    switch (std::get<0>(GetParam())) {
      case Failure::kCrash:
        return host.crash_processes();
      case Failure::kPowerLoss:
        return host.cut_power();
      case Failure::kPause:
        return host.pause_processes();
    }
  }

  DataCluster cluster{{.data_server_count = std::get<1>(GetParam()), .metadata_server_count = 3}};
};

// The bounds are in simulated time, so they test the protocol's timeouts and not the machine.
TEST_P(FailoverTest, FailedServerDelaysWritesByLessThanOneSecond) {
  cluster.write_chunks(8, 10 * kKiB);
  for (const size_t count : {1, 32}) {
    const Duration start_time = cluster.get_world().get_time();
    fail_server();
    for (const WrittenChunk& chunk : cluster.write_chunks(count, 10 * kKiB)) {
      if (count == 1) EXPECT_OK(cluster.read_chunk(chunk));
    }
    EXPECT_LT((cluster.get_world().get_time() - start_time) / 1ms, 1000);
  }
  EXPECT_FALSE(cluster.get_status().is_fully_replicated());
}

TEST_P(FailoverTest, FailedServerDelaysReadsByLessThanHalfASecond) {
  const auto chunks = cluster.write_chunks(32, 10 * kKiB);
  const Duration start_time = cluster.get_world().get_time();
  fail_server();
  cluster.read_chunks(chunks);
  EXPECT_LT((cluster.get_world().get_time() - start_time) / 1ms, 500);
}

INSTANTIATE_TEST_SUITE_P(EachFailure, FailoverTest,
                         testing::Combine(testing::Values(Failure::kCrash, Failure::kPowerLoss,
                                                          Failure::kPause),
                                          testing::Values(3, 6), testing::Values(0, 1, 2)));

TEST(SlowClusterTest, SlowLinksCauseFewHedgesAndNoFailover) {
  for (const uint64_t link_rate : {16'000'000, 2'000'000}) {
    DataCluster cluster;
    const uint64_t map_version = cluster.get_map().version();
    cluster.get_network().set_default_conditions({.bytes_per_second = link_rate});
    for (int round = 0; round < 3; ++round) cluster.read_chunks(cluster.write_chunks(32, kMiB));
    EXPECT_LT(cluster.get_client_metrics().get_value("capfs_chunk_attempts_total"), 192 * 1.2)
        << "link_rate=" << link_rate;
    if (link_rate > 10'000'000) EXPECT_EQ(cluster.get_map().version(), map_version);
  }
}

TEST(SlowClusterTest, SlowDisksCauseFewHedgesAndNoFailover) {
  DataCluster cluster;
  const uint64_t map_version = cluster.get_map().version();
  for (size_t index = 0; index < 3; ++index) {
    cluster.get_disk(index).set_conditions({.operation_delay = {100ms, 400ms}});
  }
  for (int round = 0; round < 3; ++round) cluster.read_chunks(cluster.write_chunks(32, 10 * kKiB));
  EXPECT_LT(cluster.get_client_metrics().get_value("capfs_chunk_attempts_total"), 192 * 1.2);
  EXPECT_EQ(cluster.get_map().version(), map_version);
}

TEST(SlowClusterTest, RequestsAvoidOneSlowDisk) {
  DataCluster cluster({.data_server_count = 6});
  const auto chunks = cluster.write_chunks(20, 1000);
  cluster.get_disk(0).set_conditions({.operation_delay = {3s, 3s}});
  for (const WrittenChunk& chunk : chunks) {
    const Duration start_time = cluster.get_world().get_time();
    EXPECT_OK(cluster.read_chunk(chunk));
    EXPECT_OK(cluster.write_chunk(1000));
    EXPECT_LT((cluster.get_world().get_time() - start_time) / 1ms, 3000);
  }
}

void expect_write_after_lost_attempt(uint64_t seed, uint32_t min_copyset_count) {
  SCOPED_TRACE(fmt::format("seed={} min_copyset_count={}", seed, min_copyset_count));
  DataCluster cluster(
      {.seed = seed,
       .data_server_count = 6,
       .map_options = {.replacement_delay = 10s, .min_copyset_count = min_copyset_count}});
  // Opens every connection, so that the next request is lost on one.
  cluster.write_chunks(100, 1000);
  for (size_t index = 0; index < 6; ++index) cluster.get_host(index).cut_power();
  const auto write = cluster.get_client_process().start_task(cluster.write_uncommitted(1000));
  cluster.get_world().advance_time(10ms);
  // The servers answer pings at once, but refuse writes until they have a map.
  cluster.get_metadata_host(0).pause_processes();
  for (size_t index = 0; index < 6; ++index) ASSERT_OK(cluster.restart_server(index));
  cluster.get_world().advance_time(8s);
  cluster.get_metadata_host(0).resume_processes();
  ASSERT_TRUE(cluster.get_world().run_until_complete(write, 10s));
  EXPECT_OK(write.get_result());
}

// In about one seed of ten, the last permitted attempt is refused just before the new map arrives.
TEST(RebootTest, WriteContinuesAfterALostAttemptAndManyRefusals) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    expect_write_after_lost_attempt(seed, /*min_copyset_count=*/1);
    expect_write_after_lost_attempt(seed, ClusterMapOptions().min_copyset_count);
  }
}

TEST(RebootTest, WriteContinuesAfterALostAttemptAndRefusalsByEveryPrimary) {
  DataCluster cluster;
  cluster.write_chunks(100, 1000);
  const auto set_links_blocked = [&](const std::vector<std::string>& sources, bool is_blocked) {
    for (const std::string& source : sources) {
      for (const char* server : {"data-0", "data-1", "data-2"}) {
        cluster.get_network().get_link(source, server).is_blocked = is_blocked;
      }
    }
  };
  set_links_blocked({"client"}, true);
  const auto write = cluster.get_client_process().start_task(cluster.write_uncommitted(1000));
  cluster.get_world().advance_time(10ms);
  set_links_blocked({"client"}, false);
  // Each primary refuses while it cannot reach the other members, and the epoch cannot change.
  cluster.get_metadata_host(0).pause_processes();
  set_links_blocked({"data-0", "data-1", "data-2"}, true);
  cluster.get_world().advance_time(15s);
  set_links_blocked({"data-0", "data-1", "data-2"}, false);
  ASSERT_TRUE(cluster.get_world().run_until_complete(write, 20s));
  EXPECT_OK(write.get_result());
}

TEST(PartitionTest, WritesUseThePrimaryThatReachesBothOtherMembers) {
  DataCluster cluster;
  cluster.get_network().partition_hosts({"data-0"}, {"data-1"});
  for (const auto& chunk : cluster.write_chunks(12, 1000)) {
    EXPECT_EQ(cluster.count_replicas(chunk), 3);
  }
}

TEST(PartitionTest, LeaderThatReachesTooFewDataServersTransfersItsRole) {
  for (size_t index = 0; index < 3; ++index) {
    DataCluster cluster({.metadata_server_count = 3, .shard_count = 2});
    cluster.get_world().advance_time(10s);
    cluster.get_network().partition_hosts({cluster.get_metadata_host(index).get_name()},
                                          {"data-0", "data-1"});
    cluster.get_world().advance_time(20s);
    cluster.restart_client();
    cluster.read_chunks(cluster.write_chunks(4, 1000));
    EXPECT_TRUE(cluster.get_status().is_fully_replicated());
  }
}

TEST(PartitionTest, LeaderTransfersItsRoleAlsoAfterAnOutageOfTheDataServers) {
  for (size_t index = 0; index < 3; ++index) {
    DataCluster cluster({.metadata_server_count = 3});
    cluster.get_world().advance_time(10s);
    for (const char* name : {"data-0", "data-1"}) cluster.get_network().isolate_host(name);
    cluster.get_world().advance_time(15s);
    cluster.get_network().heal_partitions();
    cluster.get_world().advance_time(10s);
    cluster.get_network().partition_hosts({cluster.get_metadata_host(index).get_name()},
                                          {"data-0", "data-1"});
    cluster.get_world().advance_time(20s);
    EXPECT_TRUE(cluster.get_status().is_fully_replicated()) << "index=" << index;
  }
}

TEST(PartitionTest, ServerThatOnlyTheLeaderReachesIsExcluded) {
  DataCluster cluster;
  cluster.get_network().partition_hosts({"data-0"}, {"data-1", "data-2", "client"});
  EXPECT_TRUE(cluster.wait_until([&] { return cluster.write_chunk(1000).has_value(); }, 10s));
  cluster.get_network().heal_partitions();
  EXPECT_TRUE(cluster.wait_until_replicated());
}

}  // namespace
}  // namespace capfs
