#include "load/overload_fixture.h"
#include "protocol/limits.h"

namespace capfs::sim {
namespace {

using proto::LoadStep;

class IdleClientTest : public testing::TestWithParam<uint32_t> {};

TEST_P(IdleClientTest, CostsEachServerOneConnectionAndTwoPacketsPerSecond) {
  constexpr Duration kDuration = 60s;
  const uint32_t shard_count = GetParam();
  SimulatedFarm farm({.client_count = 1, .shard_count = shard_count},
                     make_cold_step(shard_count, shard_count));
  SimulatedCluster& cluster = farm.get_cluster();
  SimulatedNetwork& network = cluster.get_network();
  const std::string& client = cluster.get_client(0).get_host().get_name();
  farm.set_server_costs({});
  ASSERT_OK(farm.prepare_files());
  cluster.get_world().advance_time(kDuration);

  const auto count_packets = [&](const std::string& server) {
    return network.get_link(client, server).count_packets() +
           network.get_link(server, client).count_packets();
  };
  std::map<std::string, uint64_t> initial_counts;
  for (const std::string& server : cluster.list_metadata_hosts()) {
    initial_counts[server] = count_packets(server);
  }
  cluster.get_world().advance_time(kDuration);
  for (const auto& [server, initial_count] : initial_counts) {
    EXPECT_EQ(network.count_connections(server, client), 1) << server;
    EXPECT_LE(count_packets(server) - initial_count, 2 * kDuration / 1s) << server;
  }
  EXPECT_EQ(cluster.get_client(0).get_metric("capfs_client_lease_lapses_total"), 0);
  EXPECT_EQ(cluster.sum_metadata_metric("capfs_shard_evictions_total"), 0);
}

INSTANTIATE_TEST_SUITE_P(ShardCounts, IdleClientTest, testing::Values(4, 40));

TEST(NameFilterLoadTest, AllClientsFetchManyFiltersWithoutALapsedLease) {
  LoadStep step = make_cold_step(32, 1000);
  step.mutable_rates()->set_open_count(kNormalRate);
  step.set_duration_ns(Duration(5s).count());
  SimulatedFarm farm(
      {.client_count = kClientCount, .shard_count = 3, .client_options = {.sibling_count = 0}},
      step);
  farm.get_cluster().get_network().set_default_conditions({.latency = {900us, 1100us}});
  farm.set_server_costs(HostCosts().scale_by(kCostFactor));
  ASSERT_OK(farm.prepare_files());
  EXPECT_EQ(farm.run_step(LoadStep::KIND_CACHE_NAME_FILTERS).totals().at("lease_lapses"), 0);
  farm.get_cluster().get_world().advance_time(10s);
  const auto report = describe_load(step, kClientCount, farm.run_step(LoadStep::KIND_RUN));
  EXPECT_EQ(report.at("lease_lapse_count"), 0);
  EXPECT_GE(report.at("local_failed_lookup_share"), 0.95);
  EXPECT_EQ(report.at("error_count"), 0);
}

TEST(SiblingLoadTest, ShardWithManyActiveSessionsLimitsTheirPrefetches) {
  LoadStep step = make_cold_step(3, 1500);
  step.mutable_rates()->set_open_count(3000);
  step.set_duration_ns(Duration(1s).count());
  SimulatedFarm farm({.client_count = kClientCount}, step);
  ASSERT_OK(farm.prepare_files());
  farm.get_cluster().get_world().advance_time(5s);
  ASSERT_OK(check_load_result(farm.run_step(LoadStep::KIND_RUN)));
  double grant_count = 0;
  for (size_t index = 0; index < kClientCount; ++index) {
    grant_count += farm.get_cluster().get_client(index).get_metric(
        "capfs_client_prefetched_siblings_total", {{"kind", "capability"}});
  }
  // The clients' own budgets allow about 150,000.
  EXPECT_LT(grant_count, 25000);
  EXPECT_GT(grant_count, 5000);
}

TEST_P(OverloadTest, ThreeTimesThePeakRateKeepsThroughputAndSessions) {
  const double peak_rate = measure_peak_rate();
  ASSERT_GT(peak_rate, 3 * kNormalRate);
  cluster.get_world().advance_time(5s);
  const nlohmann::ordered_json report = run_opens(kNormalRate, 15s, 3 * peak_rate, 60s);
  const nlohmann::ordered_json& burst = report.at("burst");
  SCOPED_TRACE(fmt::format("peak_rate={} burst={}", peak_rate, burst.dump()));
  EXPECT_GT(report.at("skipped_count"), 0);
  EXPECT_GE(burst.at("opens_per_second"), 0.8 * peak_rate);
  EXPECT_LE(burst.at("recovery_s"), 5);
  EXPECT_LE(burst.at("p99_ms_after"), 2 * burst.at("p99_ms_before").get<double>());
  EXPECT_EQ(report.at("lost_session_count"), 0);
  EXPECT_EQ(count_evictions(), 0);
}

// Each read needs one query.
Task<> read_extent_pages(SimulatedClient* client, FileHandle handle, size_t* read_count) {
  for (uint64_t offset = 0;; offset += kExtentPageSpan) {
    EXPECT_OK(co_await client->read_range(handle, offset, 1));
    ++*read_count;
    co_await sleep_for(client->get_process().get_loop(), 1ms);
  }
}

TEST_P(OverloadTest, ContinuousQueriesKeepThePacketQueuesShort) {
  SimulatedClient& writer = cluster.get_client(0);
  ASSERT_OK(writer.run(writer.save_file("/sparse", "x")));
  ASSERT_OK(writer.run(writer.truncate_path("/sparse", kMaxFileSize)));
  std::vector<FileHandle> handles(kClientCount);
  for (size_t index = 0; index < kClientCount; ++index) {
    SimulatedClient& client = cluster.get_client(index);
    handles[index] = client.run(client.open_path("/sparse", /*is_writable=*/false)).value();
  }
  cluster.get_world().advance_time(20s);
  const double initial_term_sum = cluster.sum_metadata_metric("capfs_replica_term");
  size_t read_count = 0;
  for (size_t index = 0; index < kClientCount; ++index) {
    SimulatedClient& client = cluster.get_client(index);
    client.get_process().spawn_task(read_extent_pages(&client, handles[index], &read_count));
  }
  cluster.get_world().advance_time(10s);
  constexpr int kSampleCount = 100;
  Duration total_delay{};
  for (int index = 0; index < kSampleCount; ++index) {
    cluster.get_world().advance_time(100ms);
    for (const HostProcessor* processor : farm.get_processors()) {
      total_delay += processor->get_queue_delay();
    }
  }
  EXPECT_LT(total_delay / kSampleCount / 1ms, 150);
  EXPECT_GT(read_count, 10 * kClientCount);
  EXPECT_EQ(cluster.sum_metadata_metric("capfs_replica_term"), initial_term_sum);
  for (size_t index = 0; index < kClientCount; ++index) {
    EXPECT_EQ(cluster.get_client(index).get_metric("capfs_client_lease_lapses_total"), 0);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, OverloadTest, testing::Values(1, 2));

}  // namespace
}  // namespace capfs::sim
