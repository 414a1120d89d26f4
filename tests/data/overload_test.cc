// Many clients on data servers of a finite capacity. The servers are kCostFactor times slower than
// the default, so that kClientCount clients load them as 3,000 would.

#include "base/backoff.h"
#include "data/data_cluster.h"
#include "protocol/data.pb.h"

namespace capfs {
namespace {

constexpr size_t kClientCount = 150;
constexpr size_t kServerCount = 6;
constexpr int kCostFactor = 20;
// A request costs more than a packet, because its chunk is read, checked and encrypted.
constexpr sim::HostCosts kServerCosts{.message_time = 150us};
// Reads per second of all servers. Each has a request, a reply and an acknowledgement.
constexpr double kCapacity =
    kServerCount *
    (1.0s / (kCostFactor * ((3 * kServerCosts.packet_time) + kServerCosts.message_time)));
constexpr double kLightRate = kCapacity / 4;
constexpr size_t kMaxPendingReadCount = 32;

struct LoadClient {
  LoadClient(sim::SimulatedHost& host, const ClusterConfig& config)
      : process(host.start_process(Role::kWorker)),
        endpoint(process.get_loop(), process.get_transport()),
        chunk_io(ChunkIo::create(process.get_loop(), endpoint, metrics, config)) {}

  sim::SimulatedProcess& process;
  Metrics metrics;
  RpcEndpoint endpoint;
  std::unique_ptr<ChunkIo> chunk_io;
  size_t pending_count = 0;
};

struct LoadResult {
  double reads_per_second = 0;  // Of those that ended while the load ran.
  Duration max_latency{};
  Duration drain_duration{};  // From the end of the load to that of its last read.
};

class DataOverloadTest : public testing::Test {
 protected:
  void SetUp() override {
    network.set_default_conditions({.latency = {900us, 1100us}});
    chunks = cluster.write_chunks(200, kKiB);
    for (size_t index = 0; index < kServerCount; ++index) {
      data_hosts.push_back(cluster.get_host(index).get_name());
      processors.push_back(
          &network.set_host_costs(data_hosts.back(), kServerCosts.scale_by(kCostFactor)));
    }
    for (size_t index = 0; index < kClientCount; ++index) {
      client_hosts.push_back(fmt::format("load-{}", index));
      clients.emplace_back(world.get_host(client_hosts.back()), cluster.get_config());
    }
    for (size_t index = 0; index < 3; ++index) {
      metadata_hosts.push_back(cluster.get_metadata_host(index).get_name());
    }
    world.advance_time(10s);
    initial_map_version = cluster.get_map().version();
    for (const std::string& host : metadata_hosts) {
      heartbeat_counts.push_back(count_messages<proto::HeartbeatRequest>({host}, data_hosts));
    }
  }
  void TearDown() override { world.crash_all_processes(); }

  // Repeats the read like ChunkFetcher.
  Task<> read_chunk(LoadClient* client) {
    const WrittenChunk& chunk = chunks[world.get_random().generate() % chunks.size()];
    const Duration start_time = world.get_time();
    ++client->pending_count;
    while (true) {
      const auto slice = co_await client->chunk_io->read_chunk(chunk.reference, {0, 1}, nullptr,
                                                               proto::TRANSFER_CLASS_UNLIMITED);
      if (slice) break;
      EXPECT_ERROR(slice, ErrorCode::kUnavailable);
      co_await sleep_for(client->process.get_loop(), 100ms);
    }
    --client->pending_count;
    ++read_count;
    max_latency = std::max(max_latency, world.get_time() - start_time);
  }

  // An open loop, which skips a read while kMaxPendingReadCount are running.
  Task<> start_reads(LoadClient* client, double rate, Duration end_time) {
    EventLoop& loop = client->process.get_loop();
    const auto mean_interval = duration_cast<Duration>(1.0s * kClientCount / rate);
    while (true) {
      co_await sleep_for(loop, generate_jitter(loop, 2 * mean_interval));
      if (world.get_time() >= end_time) co_return;
      if (client->pending_count < kMaxPendingReadCount)
        client->process.spawn_task(read_chunk(client));
    }
  }

  LoadResult run_load(double rate, Duration duration) {
    read_count = 0;
    max_latency = 0s;
    const Duration end_time = world.get_time() + duration;
    for (LoadClient& client : clients)
      client.process.spawn_task(start_reads(&client, rate, end_time));
    world.advance_time(duration);
    const double reads_per_second = static_cast<double>(read_count) / (duration / 1.0s);
    while (std::ranges::any_of(clients, &LoadClient::pending_count) &&
           world.get_time() < end_time + 60s) {
      world.advance_time(100ms);
    }
    return {reads_per_second, max_latency, world.get_time() - end_time};
  }

  // Opens all connections, and waits until no server is busy.
  void warm_up() {
    run_load(kLightRate, 15s);
    world.advance_time(10s);
  }

  // The result counts the frames with a `Message` that `sources` send to `destinations` from now
  // on.
  template <typename Message>
  std::shared_ptr<size_t> count_messages(const std::vector<std::string>& sources,
                                         const std::vector<std::string>& destinations) {
    auto count = std::make_shared<size_t>();
    const uint32_t method_id = compute_method_id(Message().GetTypeName());
    for (const std::string& source : sources) {
      for (const std::string& destination : destinations) {
        sim::FrameFilter& filter = network.get_link(source, destination).hold_filter;
        filter = [count, method_id, previous_filter = filter](const Frame& frame) {
          if (parse_envelope(frame.header.get_view())->method_id == method_id) ++*count;
          return previous_filter && previous_filter(frame);
        };
      }
    }
    return count;
  }

  // Only the root shard's leader sends heartbeats.
  size_t count_leaders() const {
    return std::ranges::count_if(heartbeat_counts, [](const auto& count) { return *count > 0; });
  }

  void expect_no_failover() {
    EXPECT_EQ(cluster.get_map().version(), initial_map_version);
    EXPECT_EQ(count_leaders(), 1);
  }

  Duration get_max_queue_delay() const {
    return std::ranges::max(processors |
                            std::views::transform(&sim::HostProcessor::get_queue_delay));
  }

  DataCluster cluster{
      {.data_server_count = kServerCount, .metadata_server_count = 3, .map_options = {}}};
  sim::World& world = cluster.get_world();
  sim::SimulatedNetwork& network = cluster.get_network();
  std::vector<WrittenChunk> chunks;
  std::deque<LoadClient> clients;
  std::vector<std::string> data_hosts;
  std::vector<std::string> metadata_hosts;
  std::vector<std::string> client_hosts;
  std::vector<const sim::HostProcessor*> processors;
  std::vector<std::shared_ptr<size_t>> heartbeat_counts;
  uint64_t initial_map_version = 0;
  size_t read_count = 0;
  Duration max_latency{};
};

TEST_F(DataOverloadTest, FiveTimesTheCapacityFromColdConnectionsKeepsThroughput) {
  const LoadResult overload = run_load(5 * kCapacity, 60s);
  EXPECT_GE(overload.reads_per_second, 0.8 * kCapacity);
  EXPECT_LE(overload.drain_duration / 1ms, 8000);
  world.advance_time(2s);
  const LoadResult light = run_load(kLightRate, 2s);
  EXPECT_LE(light.max_latency / 1ms, 100);
  expect_no_failover();
}

TEST_F(DataOverloadTest, SuddenOverloadOnOpenConnectionsCausesNoFailover) {
  warm_up();
  const LoadResult overload = run_load(5 * kCapacity, 20s);
  EXPECT_GE(overload.reads_per_second, 0.8 * kCapacity);
  expect_no_failover();
}

TEST_F(DataOverloadTest, ClientHasOneConnectionToEachServer) {
  warm_up();
  run_load(5 * kCapacity, 3s);
  size_t max_count = 0;
  for (const std::string& client : client_hosts) {
    for (const std::string& server : data_hosts) {
      max_count = std::max(max_count, network.count_connections(client, server));
    }
  }
  EXPECT_EQ(max_count, 1);
}

TEST_F(DataOverloadTest, PowerLossOfAllServersCostsLittleMoreThanItsDuration) {
  constexpr Duration kOutageDuration = 8s;
  warm_up();
  world.schedule_callback(1s, [&] {
    for (size_t index = 0; index < kServerCount; ++index) cluster.get_host(index).cut_power();
  });
  world.schedule_callback(1s + kOutageDuration, [&] {
    for (size_t index = 0; index < kServerCount; ++index) EXPECT_OK(cluster.restart_server(index));
  });
  const LoadResult result = run_load(kLightRate, 30s);
  EXPECT_LE(result.max_latency / 1ms, 30000);
  // Each server goes down once, and comes up once.
  EXPECT_LE(cluster.get_map().version() - initial_map_version, 2 * kServerCount);
}

TEST_F(DataOverloadTest, ClientsWithoutAnswersSendLessThanThoseWithAnswers) {
  constexpr Duration kDuration = 20s;
  warm_up();
  const auto ping_count = count_messages<proto::PingDataServerRequest>(client_hosts, data_hosts);
  const auto map_request_count =
      count_messages<proto::GetClusterMapRequest>(client_hosts, metadata_hosts);
  for (size_t index = 0; index < kServerCount; ++index) cluster.get_host(index).pause_processes();
  world.schedule_callback(kDuration, [&] {
    EXPECT_LT(*ping_count, kLightRate * (kDuration / 1s));
    EXPECT_LT(*map_request_count, 1.5 * kClientCount * (kDuration / 1s));
    for (size_t index = 0; index < kServerCount; ++index)
      cluster.get_host(index).resume_processes();
  });
  run_load(kLightRate, kDuration);
}

TEST_F(DataOverloadTest, DeadServerIsLeftWithinASecondAfterFewReports) {
  warm_up();
  const auto client_report_count =
      count_messages<proto::SuspectDataServer>(client_hosts, metadata_hosts);
  const auto server_report_count =
      count_messages<proto::SuspectDataServer>(data_hosts, {metadata_hosts.front()});
  world.schedule_callback(1s, [&] { cluster.get_host(0).cut_power(); });
  const LoadResult result = run_load(kLightRate, 1800ms);
  EXPECT_LT(result.max_latency / 1ms, 1000);
  EXPECT_FALSE(cluster.get_map().servers(0).is_up());
  EXPECT_EQ(*client_report_count, 0);
  EXPECT_LE(*server_report_count, 3 * kServerCount);
}

TEST_F(DataOverloadTest, DeadServerIsLeftDuringAnOverload) {
  warm_up();
  world.schedule_callback(10s, [&] { cluster.get_host(0).cut_power(); });
  const LoadResult result = run_load(5 * kCapacity, 20s);
  EXPECT_EQ(cluster.get_map().version(), initial_map_version + 1);
  EXPECT_FALSE(cluster.get_map().servers(0).is_up());
  EXPECT_LE(result.drain_duration / 1ms, 10000);
}

TEST_F(DataOverloadTest, WindowsKeepThePacketQueuesShort) {
  warm_up();
  world.schedule_callback(14s, [&] { EXPECT_LT(get_max_queue_delay() / 1ms, 1000); });
  run_load(5 * kCapacity, 15s);
}

TEST(DataOutageTest, EndedOutageDoesNotExtendTheSuspectTimeout) {
  constexpr size_t kCount = 4;
  DataCluster cluster({.data_server_count = kCount, .map_options = {}});
  sim::World& world = cluster.get_world();
  cluster.write_chunks(20, kKiB);
  for (size_t index = 0; index < kCount; ++index) cluster.get_host(index).pause_processes();
  world.advance_time(1400ms);
  for (size_t index = 0; index < kCount; ++index) cluster.get_host(index).resume_processes();
  world.advance_time(1s);
  cluster.get_host(0).cut_power();
  const Duration start_time = world.get_time();
  cluster.write_chunks(20, kKiB);
  EXPECT_FALSE(cluster.get_map().servers(0).is_up());
  EXPECT_LE((world.get_time() - start_time) / 1ms, 1500);
}

TEST(AbandonedReadTest, ServerDropsTheQueuedReadsOfACallerThatHasGivenUp) {
  constexpr int kReadCount = 200;
  DataCluster cluster({.data_server_count = 1, .replica_count = 1});
  const WrittenChunk chunk = cluster.write_chunks(1, kKiB).at(0);
  cluster.get_disk(0).set_conditions({.operation_delay = {50ms, 50ms}});
  TaskScope reads;
  const auto read = [](DataCluster* cluster, WrittenChunk chunk) -> Task<> {
    EXPECT_OK(co_await cluster->read_and_compare(std::move(chunk)));
  };
  for (int index = 0; index < kReadCount; ++index) reads.spawn(read(&cluster, chunk));
  cluster.get_world().advance_time(10ms);
  reads.cancel_all();
  cluster.get_world().advance_time(5s);
  EXPECT_GT(cluster.get_metrics(0).get_value("capfs_data_abandoned_requests_total"),
            kReadCount / 2);
  EXPECT_LT(cluster.get_metrics(0).get_value("capfs_data_read_bytes_total"), kReadCount / 2 * kKiB);
  EXPECT_OK(cluster.read_chunk(chunk));
}

}  // namespace
}  // namespace capfs
