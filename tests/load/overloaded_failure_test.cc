// Deaths and pauses while the load is three times the peak rate.

#include "load/overload_fixture.h"

namespace capfs::sim {
namespace {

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

template <typename T>
Task<> measure_delay(World* world, Task<Result<T>> operation, std::vector<Duration>* delays) {
  const Duration start_time = world->get_time();
  EXPECT_OK(co_await std::move(operation));
  delays->push_back(world->get_time() - start_time);
}

class OverloadedFailoverTest : public OverloadedWriterTest {
 protected:
  // Stops the root shard's leader, the writer and 5% of the clients at the same instant.
  void expect_bounded_delays(const std::function<void(SimulatedHost&)>& stop_host) {
    constexpr size_t kSurvivorCount = kClientCount * 95 / 100;
    constexpr Duration kMaxFailoverDelay = 2s;
    // Varies the phase of the pacing, which oscillates.
    const Duration death_delay = 3s + (GetParam() * 1370 % 6000 * 1ms);
    const Duration lease_duration = cluster.get_config().lease_duration;
    SimulatedClient& reader = cluster.get_client(0);
    ASSERT_OK(reader.run(reader.save_file("/uncached", "x")));
    std::vector<Duration> failover_delays;
    std::vector<Duration> conflict_delays;
    world.schedule_callback(death_delay, [&] {
      stop_host(*cluster.find_leader_host());
      stop_host(writer.get_host());
      for (size_t index = 0; index < kClientCount; ++index) {
        SimulatedClient& client = cluster.get_client(index);
        if (index < kSurvivorCount) {
          client.get_process().spawn_task(
              measure_delay(&world, client.stat_path("/uncached"), &failover_delays));
        } else {
          stop_host(client.get_host());
        }
      }
    });
    // The bound is for one request. This one also revokes the directory from every client, so it
    // follows the failover, and its delay counts from the deaths.
    world.schedule_callback(death_delay + kMaxFailoverDelay, [&] {
      reader.get_process().spawn_task(
          measure_delay(&world, reader.remove_path("/file"), &conflict_delays));
    });
    const nlohmann::ordered_json report =
        run_opens(3 * peak_rate, death_delay + lease_duration + 2s);
    EXPECT_GT(report.at("skipped_count"), 0);
    EXPECT_EQ(report.at("lease_lapse_count"), 0);
    EXPECT_EQ(report.at("lost_session_count"), 0);
    ASSERT_EQ(failover_delays.size(), kSurvivorCount);
    ASSERT_EQ(conflict_delays.size(), 1);
    const Duration conflict_delay = kMaxFailoverDelay + conflict_delays.back();
    RecordProperty("failover_ms", std::to_string(failover_delays.back() / 1ms));
    RecordProperty("conflict_ms", std::to_string(conflict_delay / 1ms));
    EXPECT_GT(failover_delays[kSurvivorCount / 2] / 1ms, 400);
    EXPECT_LE(failover_delays.back() / 1ms, kMaxFailoverDelay / 1ms);
    EXPECT_GT(conflict_delay / 1ms, (lease_duration - 500ms) / 1ms);
    EXPECT_LE(conflict_delay / 1ms, (lease_duration + 1s) / 1ms);
  }
};

TEST_P(OverloadedFailoverTest, PowerLossOfLeaderHolderAndClientsKeepsBothBounds) {
  expect_bounded_delays([](SimulatedHost& host) { host.cut_power(); });
}

// Every client sees its connection fail at the same time.
TEST_P(OverloadedFailoverTest, CrashOfLeaderHolderAndClientsKeepsBothBounds) {
  expect_bounded_delays([](SimulatedHost& host) { host.crash_processes(); });
}

TEST(SlowHandshakeTest, RestartedServersEvictNoClientWhoseHandshakeTheyDefer) {
  SimulatedFarm farm({.client_count = kClientCount}, make_cold_step(1, 10));
  SimulatedCluster& cluster = farm.get_cluster();
  ASSERT_OK(farm.prepare_files());
  // All clients then need three leases to connect to one server.
  farm.set_server_costs({.handshake_time = 200ms});
  for (size_t index = 0; index < 3; ++index) cluster.start_metadata_server(index);
  cluster.get_world().advance_time(120s);
  EXPECT_GT(farm.get_processors().back()->get_deferred_handshake_count(), 0);
  EXPECT_NE(cluster.find_leader_host(), nullptr);
  EXPECT_EQ(cluster.sum_metadata_metric("capfs_shard_evictions_total"), 0);
}

TEST(SlowHandshakeTest, RevokeForAClientWhoseHandshakeIsDeferredDoesNotMakeItStuck) {
  SimulatedFarm farm({.client_count = kClientCount}, make_cold_step(1, 10));
  SimulatedCluster& cluster = farm.get_cluster();
  ASSERT_OK(cluster.get_client(0).run(cluster.get_client(0).save_file("/file", "first")));
  for (size_t index = 0; index < kClientCount; ++index) {
    ASSERT_OK(cluster.get_client(index).run(cluster.get_client(index).read_file("/file")));
  }
  farm.set_server_costs({.handshake_time = 200ms});
  for (size_t index = 0; index < 3; ++index) cluster.start_metadata_server(index);
  // Some of these writers are among the first to connect.
  std::vector<PendingTask<Result<void>>> writes;
  for (size_t index = 0; index < kClientCount; index += 10) {
    SimulatedClient& writer = cluster.get_client(index);
    writes.push_back(writer.start(writer.save_file("/file", "second")));
  }
  cluster.get_world().advance_time(120s);
  EXPECT_EQ(cluster.sum_metadata_metric("capfs_shard_evictions_total"), 0);
  for (const auto& write : writes) {
    ASSERT_TRUE(write.is_complete());
    EXPECT_OK(write.get_result());
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, OverloadedFailoverTest, testing::Values(1, 2));
INSTANTIATE_TEST_SUITE_P(Seeds, OverloadedWriterTest, testing::Values(1, 2));

}  // namespace
}  // namespace capfs::sim
