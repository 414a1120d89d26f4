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

INSTANTIATE_TEST_SUITE_P(Seeds, OverloadedWriterTest, testing::Values(1, 2));

}  // namespace
}  // namespace capfs::sim
