// Spares whose backfill does not end, with the default replacement delay.

#include "data/data_cluster.h"
#include "metadata/cluster_map/map_planner.h"
#include "protocol/shard.pb.h"

namespace capfs {
namespace {

constexpr Duration kDefaultReplacementDelay = ClusterMapOptions().replacement_delay;

// Holds each Request that a data server sends to the host `destination`.
template <typename Request>
void hold_server_requests(DataCluster& cluster, const std::string& destination) {
  for (const ServerConfig& server : cluster.get_config().data_servers) {
    cluster.get_network().hold_frames(server.address.host, destination, [](const Frame& frame) {
      const Result<Envelope> envelope = parse_envelope(frame.header.get_view());
      return envelope && envelope->method_id == compute_method_id(Request().GetTypeName());
    });
  }
}

// Two members of the copyset of `chunk` are down. A spare has the chunk, but is not complete, and
// later spares cannot copy it.
class UnfilledSpareTest : public testing::Test {
 protected:
  void SetUp() override {
    hold_server_requests<proto::ListLiveChunksRequest>(cluster,
                                                       cluster.get_metadata_host(0).get_name());
    for (const int position : {0, 1})
      cluster.get_host(original.members(position).server_index()).crash_processes();
    ASSERT_TRUE(cluster.wait_until([&] { return cluster.count_replicas(chunk) == 2; }));
    first_spare = find_active_spare().value();
    for (const ServerConfig& server : cluster.get_config().data_servers)
      hold_server_requests<proto::FetchChunkRequest>(cluster, server.address.host);
  }

  proto::Copyset get_copyset() { return cluster.get_map().copysets(chunk.reference.copyset_id()); }

  std::optional<ServerIndex> find_active_spare() {
    const proto::Copyset copyset = get_copyset();
    for (const proto::CopysetMember& member : copyset.members()) {
      const ServerIndex index = member.server_index();
      if (is_active(member) && cluster.is_server_running(index) &&
          find_member(original, index) == nullptr) {
        return index;
      }
    }
    return std::nullopt;
  }

  DataCluster cluster{{.data_server_count = 8, .map_options = {}}};
  WrittenChunk chunk = cluster.write_chunks(1, 1000).at(0);
  proto::Copyset original = get_copyset();
  ServerIndex first_spare = 0;
};

TEST_F(UnfilledSpareTest, ReadWaitsForASpareThatWasReplacedAfterTheDelay) {
  cluster.get_host(first_spare).crash_processes();
  cluster.get_world().advance_time(kDefaultReplacementDelay + 10s);
  ASSERT_EQ(find_member(get_copyset(), first_spare), nullptr);
  for (const int position : {2, 1, 0}) {
    const ServerIndex index = original.members(position).server_index();
    cluster.get_host(index).crash_processes();
    cluster.get_disk(index).erase_all();
    ASSERT_OK(cluster.restart_server(index));
  }
  cluster.get_world().advance_time(5s);
  EXPECT_ERROR(cluster.read_chunk(chunk), ErrorCode::kUnavailable);

  ASSERT_OK(cluster.restart_server(first_spare));
  cluster.get_world().advance_time(2s);
  EXPECT_OK(cluster.read_chunk(chunk));
}

TEST_F(UnfilledSpareTest, CopysetRegainsItsWriteQuorumAfterEachFailureOfASpare) {
  for (int failure_count = 0; failure_count < 3; ++failure_count) {
    cluster.get_host(find_active_spare().value()).crash_processes();
    ASSERT_TRUE(cluster.wait_until([&] { return find_active_spare().has_value(); }, 5s));
    EXPECT_TRUE(is_writable(get_copyset()));
  }
}

// Four servers whose backfills take minutes.
class SlowBackfillTest : public testing::Test {
 protected:
  static constexpr size_t kServerCount = 4;

  void SetUp() override {
    for (int round = 0; round < 8; ++round) cluster.write_chunks(500, 10);
    for (size_t index = 0; index < kServerCount; ++index)
      cluster.get_disk(index).set_conditions({.operation_delay = {100ms, 100ms}});
  }

  std::vector<ServerSet> list_member_sets() {
    const proto::ClusterMap map = cluster.get_map();
    std::vector<ServerSet> member_sets;
    std::ranges::transform(map.copysets(), std::back_inserter(member_sets), get_member_set);
    return member_sets;
  }

  double count_repaired_chunks() {
    double count = 0;
    for (size_t index = 0; index < kServerCount; ++index)
      count += cluster.get_metrics(index).get_value("capfs_data_repaired_chunks_total");
    return count;
  }

  void start_backfill() {
    const double initial_count = count_repaired_chunks();
    for (const size_t index : {1, 2}) cluster.get_host(index).crash_processes();
    ASSERT_TRUE(cluster.wait_until([&] { return count_repaired_chunks() > initial_count; }));
  }

  void expect_recovery_without_backfill() {
    EXPECT_TRUE(cluster.wait_until_replicated(20s));
    EXPECT_EQ(list_member_sets(), initial_member_sets);
    cluster.get_world().advance_time(5s);
    const double repaired_count = count_repaired_chunks();
    cluster.get_world().advance_time(30s);
    EXPECT_EQ(count_repaired_chunks(), repaired_count);
  }

  DataCluster cluster{{.data_server_count = kServerCount, .map_options = {}}};
  std::vector<ServerSet> initial_member_sets = list_member_sets();
};

TEST_F(SlowBackfillTest, EachReturnOfTheMembersCancelsTheBackfill) {
  for (int round = 0; round < 2; ++round) {
    start_backfill();
    for (const size_t index : {1, 2}) ASSERT_OK(cluster.restart_server(index));
    expect_recovery_without_backfill();
  }
}

TEST_F(SlowBackfillTest, ServersThatStartOneByOneRegainTheirPositions) {
  start_backfill();
  for (const size_t index : {0, 3}) cluster.get_host(index).crash_processes();
  for (const size_t index : {1, 2, 0, 3}) {
    cluster.get_world().advance_time(3s);
    ASSERT_OK(cluster.restart_server(index));
  }
  expect_recovery_without_backfill();
}

TEST_F(SlowBackfillTest, BackfillDoesNotDelayTheReconciliationOfOtherCopysets) {
  const uint32_t replaced_count = cluster.get_status().servers(0).copyset_count();
  ASSERT_LT(replaced_count, initial_member_sets.size());
  cluster.get_host(0).crash_processes();
  cluster.get_world().advance_time(kDefaultReplacementDelay + 2s);
  ASSERT_NE(list_member_sets(), initial_member_sets);
  ASSERT_OK(cluster.restart_server(3));
  cluster.get_world().advance_time(10s);
  EXPECT_EQ(cluster.get_status().degraded_copyset_count(), replaced_count);
}

}  // namespace
}  // namespace capfs
