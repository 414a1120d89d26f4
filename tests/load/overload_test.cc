// Metadata servers of a finite capacity. They are kCostFactor times slower than the default, so
// that kClientCount clients load them as 3,000 would.

#include <gtest/gtest.h>

#include "bench/load/load_report.h"
#include "bench/load/load_result.h"
#include "load/simulated_farm.h"
#include "protocol/limits.h"
#include "support/result_assertions.h"

namespace capfs::sim {
namespace {

using proto::LoadStep;

constexpr size_t kClientCount = 150;
constexpr int kCostFactor = 20;
constexpr double kNormalRate = 30;

LoadStep make_cold_step(uint32_t directory_count, uint32_t file_count) {
  LoadStep step;
  step.mutable_data_set()->set_directory_count(directory_count);
  step.mutable_data_set()->set_file_count(file_count);
  step.mutable_data_set()->set_max_file_bytes(kKiB);
  step.set_is_cold(true);
  step.set_max_concurrency(8);
  return step;
}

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
  farm.get_cluster().get_world().advance_time(20s);
  const auto report = describe_load(step, kClientCount, farm.run_step(LoadStep::KIND_RUN));
  EXPECT_EQ(report.at("lease_lapse_count"), 0);
  EXPECT_GE(report.at("local_failed_lookup_share"), 0.95);
  EXPECT_EQ(report.at("error_count"), 0);
}

// The parameter is the seed.
class OverloadTest : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    cluster.get_network().set_default_conditions({.latency = {900us, 1100us}});
    farm.set_server_costs(HostCosts().scale_by(kCostFactor));
    const Result<proto::LoadResult> preparation = farm.prepare_files();
    ASSERT_OK(preparation);
    ASSERT_EQ(preparation->totals().at("lease_lapses"), 0);
    ASSERT_EQ(count_evictions(), 0);
  }

  double count_evictions() const {
    return cluster.sum_metadata_metric("capfs_shard_evictions_total");
  }

  nlohmann::ordered_json run_opens(double rate, Duration duration, double burst_rate = 0,
                                   Duration burst_duration = 0s) {
    LoadStep& step = farm.get_step();
    step.mutable_rates()->set_open_count(rate);
    step.set_duration_ns(duration.count());
    step.clear_burst();
    if (burst_rate > 0) add_burst(step, burst_rate, burst_duration);
    const proto::LoadResult result = farm.run_step(LoadStep::KIND_RUN);
    EXPECT_OK(check_load_result(result));
    return describe_load(step, kClientCount, result);
  }

  // Raises the rate until a fifth of it is not completed. Returns the highest completed rate.
  double measure_peak_rate() {
    double peak_rate = 0;
    for (int rate = 100;; rate += rate / 2) {
      const double completed_rate = run_opens(rate, 4s).at("cold_opens_per_second");
      peak_rate = std::max(peak_rate, completed_rate);
      if (completed_rate < 0.8 * rate) return peak_rate;
    }
  }

  SimulatedFarm farm{{.seed = GetParam(),
                      .client_count = kClientCount,
                      .shard_count = 3,
                      .client_options = {.sibling_count = 0}},
                     make_cold_step(6, 1500)};
  SimulatedCluster& cluster = farm.get_cluster();
};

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

// A further client has a buffered write to "/file".
class OverloadedWriterTest : public OverloadTest {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(OverloadTest::SetUp());
    peak_rate = measure_peak_rate();
    ASSERT_OK(writer.run(writer.save_file("/file", "first")));
    handle = writer.run(writer.open_path("/file", /*is_writable=*/true)).value();
    ASSERT_OK(writer.run(writer.write_range(handle, 0, "stale")));
  }
  void TearDown() override { writer.get_process().crash(); }

  World& world = cluster.get_world();
  SimulatedClient writer{world,
                         world.get_host("writer"),
                         cluster.get_config(),
                         {.client_name = "writer", .instance_id = "writer"},
                         nullptr};
  double peak_rate = 0;
  FileHandle handle = 0;
};

TEST_P(OverloadedWriterTest, DeadHolderDelaysAReaderByAtMostALeaseAndASecond) {
  constexpr Duration kDeathDelay = 4s;
  const Duration max_delay = cluster.get_config().lease_duration + 1s;
  SimulatedClient& reader = cluster.get_client(0);
  std::vector<PendingTask<Result<proto::Attributes>>> requests;
  world.schedule_callback(kDeathDelay, [&] {
    writer.get_host().cut_power();
    requests.push_back(reader.start(reader.stat_path("/file")));
  });
  std::vector<bool> completions;
  for (const Duration delay : {max_delay / 2, max_delay}) {
    world.schedule_callback(kDeathDelay + delay,
                            [&] { completions.push_back(requests.at(0).is_complete()); });
  }
  EXPECT_GT(run_opens(3 * peak_rate, kDeathDelay + max_delay + 1s).at("skipped_count"), 0);
  EXPECT_EQ(completions, std::vector({false, true}));
}

// A paused client ends its session itself when it resumes. So the commit is sent before the pause,
// and the network delivers it after the lease: only the server can refuse it.
TEST_P(OverloadedWriterTest, CommitOfAWriterThatIsPausedPastItsLeaseIsRefused) {
  const std::vector<std::string> servers = cluster.list_metadata_hosts();
  for (const std::string& server : servers) cluster.get_network().hold_frames("writer", server);
  const auto sync = writer.start(writer.get_client().sync(handle));
  world.advance_time(100ms);
  ASSERT_GT(
      cluster.get_network().get_held_frame_count("writer", cluster.find_leader_host()->get_name()),
      0);
  writer.get_process().pause();
  const Duration pause_duration = cluster.get_config().lease_duration + 500ms;
  world.schedule_callback(pause_duration, [&] {
    for (const std::string& server : servers)
      cluster.get_network().release_frames("writer", server);
  });
  world.schedule_callback(pause_duration + 4s, [&] { writer.get_process().resume(); });
  const nlohmann::ordered_json report = run_opens(3 * peak_rate, pause_duration + 6s);
  EXPECT_GT(report.at("skipped_count"), 0);
  EXPECT_EQ(report.at("lost_session_count"), 0);

  ASSERT_TRUE(world.run_until_complete(sync));
  EXPECT_ERROR(sync.get_result(), ErrorCode::kLostWrite);
  SimulatedClient& reader = cluster.get_client(0);
  EXPECT_ERROR(reader.run(reader.read_file("/file")), ErrorCode::kLostWrite);
}

INSTANTIATE_TEST_SUITE_P(Seeds, OverloadedWriterTest, testing::Values(1, 2));
INSTANTIATE_TEST_SUITE_P(Seeds, OverloadTest, testing::Values(1, 2));

}  // namespace
}  // namespace capfs::sim
