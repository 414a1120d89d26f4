#include "data/data_cluster.h"

namespace capfs {
namespace {

constexpr size_t kChunkSize = 256 * kKiB;
constexpr size_t kWriterCount = 16;

// A client writes chunks to three data servers without a pause.
class SlowServerTest : public testing::Test {
 protected:
  Task<> write_until(TimePoint end_time, Duration pause) {
    EventLoop& loop = cluster.get_client_process().get_loop();
    while (loop.get_time() < end_time) {
      if (co_await cluster.write_uncommitted(kChunkSize)) ++written_count;
      co_await sleep_for(loop, pause);
    }
  }

  void start_writes(Duration duration, size_t writer_count = kWriterCount, Duration pause = 500ms) {
    sim::SimulatedProcess& process = cluster.get_client_process();
    for (size_t index = 0; index < writer_count; ++index) {
      writers.push_back(
          process.start_task(write_until(process.get_loop().get_time() + duration, pause)));
    }
  }

  void set_rate(size_t server_index, uint64_t bytes_per_second) {
    cluster.get_network().set_host_rate(cluster.get_host(server_index).get_name(),
                                        bytes_per_second);
  }

  bool wait_until_excluded(int server_index, Duration timeout) {
    for (Duration elapsed{}; elapsed < timeout; elapsed += 500ms) {
      cluster.get_world().advance_time(500ms);
      if (cluster.get_status().servers(server_index).is_slow()) return true;
    }
    return false;
  }

  size_t written_count = 0;
  DataCluster cluster;
  std::vector<sim::PendingTask<void>> writers;
};

TEST_F(SlowServerTest, SlowLinkExcludesItsServerUntilItRecovers) {
  set_rate(0, 256 * kKiB);
  start_writes(15s);
  ASSERT_TRUE(wait_until_excluded(0, 10s));
  const auto status = cluster.get_status();
  EXPECT_EQ(status.servers(0).state(), proto::DataServerStatus::STATE_DOWN);
  EXPECT_EQ(status.tolerated_failure_count(), 1);
  const size_t initial_count = written_count;
  cluster.get_world().advance_time(5s);
  EXPECT_GT(written_count - initial_count, 5 * kWriterCount);

  set_rate(0, kGiB);
  EXPECT_TRUE(cluster.wait_until_replicated(2min));
}

TEST_F(SlowServerTest, WritesThatStartedTogetherEndWithTheExclusion) {
  set_rate(0, 16 * kKiB);
  start_writes(1ms, /*writer_count=*/32);
  ASSERT_TRUE(wait_until_excluded(0, 10s));
  cluster.get_world().advance_time(2s);
  EXPECT_EQ(written_count, 32);
}

TEST_F(SlowServerTest, SlowDiskExcludesItsServer) {
  cluster.get_disk(1).set_conditions({.operation_delay = {400ms, 500ms}});
  start_writes(20s, /*writer_count=*/4);
  EXPECT_TRUE(wait_until_excluded(1, 20s));
}

TEST_F(SlowServerTest, SlowDiskThatServesManyReadsExcludesItsServer) {
  const WrittenChunk chunk = cluster.write_chunks(1, kMiB).at(0);
  for (const size_t index : {0, 1, 2}) {
    const Duration delay = index == 1 ? 400ms : 40ms;
    cluster.get_disk(index).set_conditions({.operation_delay = {delay, delay}});
  }
  start_writes(20s, /*writer_count=*/1, /*pause=*/0s);
  proto::ReadChunkRequest request;
  *request.mutable_chunk() = chunk.reference;
  request.set_end_block(get_block_count(chunk.reference.size()));
  EXPECT_TRUE(cluster.wait_until(
      [&] {
        EXPECT_OK(cluster.call_server<proto::ReadChunkResponse>(1, request));
        return cluster.get_status().servers(1).is_slow();
      },
      20s));
}

TEST_F(SlowServerTest, BottleneckOfASaturatedClusterIsNotExcluded) {
  set_rate(0, 2 * kMiB);
  set_rate(1, 6 * kMiB);
  set_rate(2, 6 * kMiB);
  start_writes(20s, kWriterCount, /*pause=*/0s);
  EXPECT_FALSE(wait_until_excluded(0, 20s));
}

TEST_F(SlowServerTest, SlowServerStaysIfAnotherIsDown) {
  cluster.get_host(2).crash_processes();
  set_rate(0, 256 * kKiB);
  start_writes(20s);
  EXPECT_FALSE(wait_until_excluded(0, 20s));
  EXPECT_GT(written_count, 0);
}

TEST_F(SlowServerTest, SlowServerStaysWhileAnotherLacksChunks) {
  cluster.get_host(2).crash_processes();
  cluster.write_chunks(4, kChunkSize);
  const auto is_listing = [](const Frame& frame) {
    const Result<Envelope> envelope = parse_envelope(frame.header.get_view());
    return envelope &&
           envelope->method_id == compute_method_id(proto::ListChunksRequest().GetTypeName());
  };
  for (const char* source : {"data-0", "data-1"}) {
    cluster.get_network().hold_frames("data-2", source, is_listing);
  }
  ASSERT_OK(cluster.restart_server(2));
  set_rate(0, 256 * kKiB);
  start_writes(20s);
  EXPECT_FALSE(wait_until_excluded(0, 20s));
}

TEST_F(SlowServerTest, FailureOfAnotherServerEndsTheExclusion) {
  set_rate(0, 256 * kKiB);
  start_writes(10s);
  ASSERT_TRUE(wait_until_excluded(0, 10s));
  cluster.get_host(1).crash_processes();
  cluster.get_world().advance_time(2s);
  const auto status = cluster.get_status();
  EXPECT_FALSE(status.servers(0).is_slow());
  EXPECT_TRUE(status.is_writable());
}

}  // namespace
}  // namespace capfs
