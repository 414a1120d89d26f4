#include "data/data_cluster.h"

namespace capfs {
namespace {

constexpr uint64_t kLinkRate = 100 * kMiB;
constexpr size_t kServerCount = 6;
constexpr size_t kChunkCount = 120;
constexpr size_t kConcurrency = 6;
constexpr Duration kLinkDuration = Duration(1s) * kChunkCount * kMiB / kLinkRate;

// A client transfers chunks of 1 MiB, while one of six data servers is slow or unreachable.
class SlowServerAvoidanceTest : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    for (size_t index = 0; index < kServerCount; ++index) set_server_rate(index, kLinkRate);
    set_client_rate(kLinkRate);
  }

  void set_server_rate(size_t server_index, uint64_t bytes_per_second) {
    cluster.get_network().set_host_rate(cluster.get_host(server_index).get_name(),
                                        bytes_per_second);
  }
  void set_client_rate(uint64_t bytes_per_second) {
    cluster.get_network().set_host_rate("client", bytes_per_second);
  }

  Task<> write_chunks(size_t /*first_index*/) {
    for (size_t count = 0; count < kChunkCount / kConcurrency; ++count) {
      Result<WrittenChunk> chunk = co_await cluster.write_uncommitted(kMiB);
      EXPECT_OK(chunk);
      if (chunk) chunks.push_back(*std::move(chunk));
    }
  }

  Task<> read_chunks(size_t first_index) {
    for (size_t index = first_index; index < chunks.size(); index += kConcurrency) {
      const Duration start_time = cluster.get_world().get_time();
      EXPECT_OK(co_await cluster.read_and_compare(chunks[index]));
      max_read_latency = std::max(max_read_latency, cluster.get_world().get_time() - start_time);
    }
  }

  // Returns the simulated duration of kConcurrency instances of `transfer`, over kLinkDuration.
  double measure_transfers(Task<> (SlowServerAvoidanceTest::*transfer)(size_t)) {
    const Duration start_time = cluster.get_world().get_time();
    std::vector<sim::PendingTask<void>> tasks;
    tasks.reserve(kConcurrency);
    for (size_t index = 0; index < kConcurrency; ++index) {
      tasks.push_back(cluster.get_client_process().start_task((this->*transfer)(index)));
    }
    for (const auto& task : tasks) EXPECT_TRUE(cluster.get_world().run_until_complete(task, 10min));
    return std::chrono::duration<double>(cluster.get_world().get_time() - start_time) /
           kLinkDuration;
  }
  double measure_writes() { return measure_transfers(&SlowServerAvoidanceTest::write_chunks); }
  double measure_reads() { return measure_transfers(&SlowServerAvoidanceTest::read_chunks); }

  size_t count_chunks_on_server(ServerIndex server_index) {
    const proto::ClusterMap map = cluster.get_map();
    return std::ranges::count_if(chunks, [&](const WrittenChunk& chunk) {
      return find_member(map.copysets(chunk.reference.copyset_id()), server_index) != nullptr;
    });
  }

  DataCluster cluster{{.seed = GetParam(), .data_server_count = kServerCount}};
  std::vector<WrittenChunk> chunks;
  Duration max_read_latency{};
};

TEST_P(SlowServerAvoidanceTest, WritesAvoidASlowServerUntilItRecovers) {
  set_server_rate(0, kLinkRate / 50);
  EXPECT_LT(measure_writes(), 1.25);
  EXPECT_EQ(count_chunks_on_server(0), 0);

  set_server_rate(0, kLinkRate);
  cluster.get_world().advance_time(5s);
  measure_writes();
  EXPECT_GT(count_chunks_on_server(0), kChunkCount / 3);
}

TEST_P(SlowServerAvoidanceTest, PausedServerDoesNotStallTransfers) {
  measure_writes();
  cluster.get_host(0).pause_processes();
  EXPECT_LT(measure_reads(), 1.15);
  cluster.get_host(0).resume_processes();
  ASSERT_TRUE(cluster.wait_until_replicated());
  measure_writes();
  cluster.get_host(1).pause_processes();
  EXPECT_LT(measure_writes(), 1.2);
}

TEST_P(SlowServerAvoidanceTest, ReadsAvoidASlowServer) {
  measure_writes();
  set_server_rate(0, kLinkRate / 50);
  const double initial_count = cluster.get_metrics(0).get_value("capfs_data_read_bytes_total");
  EXPECT_LT(measure_reads(), 1.1);
  // The slow server needs 500 ms for a chunk.
  EXPECT_LT(max_read_latency / 1ms, 350);
  EXPECT_LE(cluster.get_metrics(0).get_value("capfs_data_read_bytes_total") - initial_count,
            3 * kMiB);
}

TEST_P(SlowServerAvoidanceTest, SlowClientLinkCausesNoHedge) {
  set_client_rate(kLinkRate / 50);
  measure_writes();
  measure_reads();
  EXPECT_EQ(cluster.get_client_metrics().get_value("capfs_chunk_hedges_total"), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SlowServerAvoidanceTest, testing::Values(1, 2));

}  // namespace
}  // namespace capfs
