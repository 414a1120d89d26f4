#include "client/chunk_io/transfer_window.h"

#include "client/client_fixture.h"
#include "data/client_counter.h"

namespace capfs::sim {
namespace {

Task<Result<void>> write_and_sync(SimulatedClient* client, FileHandle handle, std::string data) {
  CAPFS_CO_RETURN_IF_ERROR(co_await client->write_range(handle, 0, std::move(data)));
  co_return co_await client->get_client().sync(handle);
}

// Clients with large files saturate the links of the data servers, while the writer hands small
// files to the reader.
class CompetingTransferTest : public ClientFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr size_t kBulkClientCount = 4;
  static constexpr uint64_t kBulkSize = 48 * kMiB;
  static constexpr uint64_t kServerBytesPerSecond = 100 * kMiB;

  void SetUp() override {
    start_cluster({.seed = GetParam(),
                   .client_count = 2 + kBulkClientCount,
                   .client_options = {.peer_mode = PeerMode::kOff}});
    for (const std::string& host : cluster->list_data_hosts()) {
      cluster->get_network().set_host_rate(host, kServerBytesPerSecond);
    }
    measure_small_handoff();
  }

  Duration measure_small_handoff() {
    const Duration start_time = get_world().get_time();
    const std::string path = fmt::format("/small-{}", start_time.count());
    const std::string data = generate_bytes(kMiB);
    save_file(get_writer(), path, data);
    EXPECT_TRUE(has_content(read_file(get_reader(), path), data));
    return get_world().get_time() - start_time;
  }

  // `transfers` have just started, and pass `link_bytes` through the link of each server.
  template <typename T>
  void check_latency_and_throughput(const std::vector<PendingTask<T>>& transfers,
                                    uint64_t link_bytes) {
    const Duration start_time = get_world().get_time();
    const Duration link_duration(link_bytes * std::nano::den / kServerBytesPerSecond);
    get_world().advance_time(link_duration / 4);
    for (int round = 0; round < 3; ++round) {
      const int64_t latency_ms = measure_small_handoff() / 1ms;
      EXPECT_LT(latency_ms, 200) << "round=" << round;
    }
    for (const auto& transfer : transfers) {
      ASSERT_TRUE(get_world().run_until_complete(transfer));
      EXPECT_OK(transfer.get_result());
    }
    EXPECT_LT((get_world().get_time() - start_time) / 1ms, link_duration * 5 / 4 / 1ms);
  }
};

TEST_P(CompetingTransferTest, SmallHandoffPassesBulkTransfersThatKeepTheLinksBusy) {
  std::vector<FileHandle> handles;
  for (size_t index = 0; index < kBulkClientCount; ++index) {
    SimulatedClient& client = cluster->get_client(2 + index);
    const std::string path = fmt::format("/large-{}", index);
    handles.push_back(open_file(client, path, true));
    // Otherwise the first third of the file would be a short transfer.
    ASSERT_OK(client.run(client.truncate_path(path, kBulkSize)));
  }
  std::vector<PendingTask<Result<void>>> writes;
  for (size_t index = 0; index < kBulkClientCount; ++index) {
    SimulatedClient& client = cluster->get_client(2 + index);
    writes.push_back(
        client.start(write_and_sync(&client, handles[index], generate_bytes(kBulkSize))));
  }
  check_latency_and_throughput(writes, kBulkClientCount * kBulkSize);

  std::vector<PendingTask<Result<std::string>>> reads;
  for (size_t index = 0; index < kBulkClientCount; ++index) {
    SimulatedClient& client = cluster->get_client(2 + index);
    for (size_t file_index = 0; file_index < kBulkClientCount; ++file_index) {
      if (file_index == index) continue;
      reads.push_back(client.start(client.read_file(fmt::format("/large-{}", file_index))));
    }
  }
  check_latency_and_throughput(reads, reads.size() * kBulkSize / cluster->list_data_hosts().size());
}

INSTANTIATE_TEST_SUITE_P(Seeds, CompetingTransferTest, testing::Values(1, 2));

using SlowUplinkTest = ClientFixture;

TEST_F(SlowUplinkTest, FewUploadsShareIt) {
  SimulatedClient& writer = get_writer();
  cluster->get_network().set_host_rate("client-0", 10 * kMiB);
  const auto save = writer.start(writer.save_file("/image", generate_bytes(100 * kMiB)));
  const auto count_uploaded_chunks = [&] {
    return writer.get_metric("capfs_client_uploaded_bytes_total") / kMiB;
  };
  while (!save.is_complete() && count_uploaded_chunks() < 60) get_world().advance_time(10ms);
  const double pending_count = writer.get_metric("capfs_chunk_attempts_total") -
                               writer.get_metric("capfs_chunk_hedges_total") -
                               count_uploaded_chunks();
  EXPECT_LE(pending_count, 7);
  ASSERT_TRUE(get_world().run_until_complete(save));
  EXPECT_OK(save.get_result());
}

// A client that is alone saturates its own link with a large file, and also transfers small ones.
class OwnLinkTest : public ClientFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr uint64_t kBulkSize = 128 * kMiB;

  static Duration get_link_duration(uint64_t size) {
    return Duration(size * std::nano::den / GetParam());
  }

  // Runs `transfer_small_file` beside `bulk`, which has just started.
  template <typename T>
  void check_latency_and_throughput(const PendingTask<T>& bulk,
                                    const std::function<void()>& transfer_small_file) {
    const Duration start_time = get_world().get_time();
    get_world().advance_time(get_link_duration(kBulkSize / 2));
    const Duration small_start_time = get_world().get_time();
    transfer_small_file();
    EXPECT_LT((get_world().get_time() - small_start_time) / 1ms,
              (get_link_duration(4 * kMiB) + 80ms) / 1ms);
    ASSERT_TRUE(get_world().run_until_complete(bulk));
    EXPECT_OK(bulk.get_result());
    EXPECT_LT((get_world().get_time() - start_time) / 1ms,
              (get_link_duration(kBulkSize * 21 / 20) + 50ms) / 1ms);
  }
};

TEST_P(OwnLinkTest, SmallTransferPassesABulkTransferThatKeepsTheLinkBusy) {
  cluster->get_network().set_host_rate("client-0", GetParam());
  cluster->get_network().set_host_rate("client-1", GetParam());
  // The first write waits for the data servers to join.
  save_file(get_writer(), "/first", generate_bytes(kMiB));
  const std::string small_data = generate_bytes(kMiB);
  check_latency_and_throughput(
      get_writer().start(get_writer().save_file("/large", generate_bytes(kBulkSize))),
      [&] { save_file(get_writer(), "/small", small_data); });
  check_latency_and_throughput(get_reader().start(get_reader().read_file("/large")), [&] {
    EXPECT_TRUE(has_content(read_file(get_reader(), "/small"), small_data));
  });
}

INSTANTIATE_TEST_SUITE_P(LinkRates, OwnLinkTest, testing::Values(50 * kMiB, 125 * kMiB, kGiB));

using BusySwarmTest = ClientFixture;

TEST_F(BusySwarmTest, MembersShortenTheirQueuesWhileTheyFetchSmallFiles) {
  constexpr size_t kReaderCount = 8;
  constexpr int kRoundCount = 8;
  // The first small fetch shortens the window, and the queue then has to drain.
  constexpr int kWarmUpRoundCount = 2;
  // The mean of one seed varies between 12 and 46 ms.
  constexpr uint64_t kSeedCount = 4;
  Duration total_latency{};
  for (uint64_t seed = 1; seed <= kSeedCount; ++seed) {
    start_cluster({.seed = seed,
                   .client_count = 1 + kReaderCount,
                   .client_options = {.readers_per_data_server = 0}});
    save_file(get_writer(), "/large", generate_bytes(64 * kMiB));
    std::vector<PendingTask<Result<std::string>>> reads;
    for (size_t index = 1; index <= kReaderCount; ++index) {
      SimulatedClient& client = cluster->get_client(index);
      cluster->get_network().set_host_rate(client.get_host().get_name(), 50 * kMiB);
      reads.push_back(client.start(client.read_file("/large")));
    }
    const Duration start_time = get_world().get_time();
    get_world().advance_time(300ms);
    for (int round = 0; round < kRoundCount; ++round) {
      const std::string path = fmt::format("/small-{}", round);
      const std::string data = generate_bytes(200 * kKiB);
      save_file(get_writer(), path, data);
      const Duration read_time = get_world().get_time();
      EXPECT_TRUE(has_content(read_file(get_reader(), path), data));
      if (round >= kWarmUpRoundCount) total_latency += get_world().get_time() - read_time;
      get_world().advance_time(30ms);
    }
    for (const auto& read : reads) {
      ASSERT_TRUE(get_world().run_until_complete(read));
      EXPECT_OK(read.get_result());
    }
    EXPECT_LT((get_world().get_time() - start_time) / 1ms, 1900) << "seed=" << seed;
  }
  // With the usual window, the mean is 65 ms and the large reads take 1,635 ms.
  EXPECT_LT(total_latency / (kSeedCount * (kRoundCount - kWarmUpRoundCount)) / 1ms, 30);
}

TEST_F(BusySwarmTest, MemberFetchesASmallFileInRanges) {
  start_cluster({.client_count = 2});
  save_file(get_writer(), "/large", generate_bytes(64 * kMiB));
  const std::string data = generate_bytes(kMiB);
  save_file(get_writer(), "/small", data);
  SimulatedClient& member = get_reader();
  const std::string member_name = member.get_host().get_name();
  cluster->get_network().set_host_rate(member_name, 50 * kMiB);
  const auto large_read = member.start(member.read_file("/large"));
  get_world().advance_time(300ms);
  const auto range_count = std::make_shared<int>(0);
  for (const std::string& host_name : cluster->list_data_hosts()) {
    cluster->get_network().hold_frames(host_name, member_name, [=](const Frame& frame) {
      if (frame.payload.size() == 128 * kKiB) ++*range_count;
      return false;
    });
  }
  EXPECT_TRUE(has_content(read_file(member, "/small"), data));
  EXPECT_EQ(*range_count, 8);
  EXPECT_FALSE(large_read.is_complete());
  ASSERT_TRUE(get_world().run_until_complete(large_read));
}

TEST_F(BusySwarmTest, LateMembersFetchASmallFileFromPeers) {
  constexpr size_t kReaderCount = 6;
  start_cluster(
      {.client_count = 1 + kReaderCount, .client_options = {.readers_per_data_server = 0.25}});
  save_file(get_writer(), "/large", generate_bytes(32 * kMiB));
  const std::string data = generate_bytes(kMiB);
  save_file(get_writer(), "/small", data);
  get_world().advance_time(10s);
  const auto range_count = std::make_shared<size_t>(0);
  std::vector<PendingTask<Result<std::string>>> large_reads;
  for (size_t index = 1; index <= kReaderCount; ++index) {
    SimulatedClient& member = cluster->get_client(index);
    const std::string member_name = member.get_host().get_name();
    cluster->get_network().set_host_rate(member_name, 10 * kMiB);
    large_reads.push_back(member.start(member.read_file("/large")));
    for (const std::string& host_name : cluster->list_data_hosts()) {
      cluster->get_network().hold_frames(host_name, member_name, [=](const Frame& frame) {
        if (frame.payload.size() == 128 * kKiB) ++*range_count;
        return false;
      });
    }
  }
  get_world().advance_time(300ms);
  std::vector<PendingTask<Result<std::string>>> small_reads;
  for (size_t index = 1; index <= kReaderCount; ++index) {
    SimulatedClient& member = cluster->get_client(index);
    small_reads.push_back(member.start(member.read_file("/small")));
  }
  for (const auto& read : small_reads) {
    ASSERT_TRUE(get_world().run_until_complete(read));
    EXPECT_TRUE(has_content(read.get_result(), data));
  }
  EXPECT_LT(*range_count, 8 * kReaderCount);
  for (const auto& read : large_reads) ASSERT_TRUE(get_world().run_until_complete(read));
}

using ShortTransferTest = ClientFixture;

// KB475: the call to the tracker marked a second data connection as open.
TEST_F(ShortTransferTest, OpensNoConnectionAfterConcurrentTrackerCalls) {
  constexpr int kFileCount = 8;
  start_cluster({.client_options = {.should_warm_connections = false}});
  std::vector<PendingTask<Result<std::string>>> reads;
  reads.reserve(kFileCount);
  for (int index = 0; index < kFileCount; ++index) {
    save_file(get_writer(), fmt::format("/small-{}", index), generate_bytes(kMiB));
  }
  for (int index = 0; index < kFileCount; ++index) {
    reads.push_back(get_reader().start(get_reader().read_file(fmt::format("/small-{}", index))));
  }
  for (const auto& read : reads) {
    ASSERT_TRUE(get_world().run_until_complete(read));
    EXPECT_OK(read.get_result());
  }
  for (const std::string& host_name : cluster->list_data_hosts()) {
    // One for chunks, and one for pings and the tracker.
    EXPECT_LE(
        cluster->get_network().count_connections(get_reader().get_host().get_name(), host_name), 2);
  }
}

class TransferWindowTest : public testing::Test {
 protected:
  void TearDown() override { world.crash_all_processes(); }

  // Returns how many of 100 transfers of 1 MiB are admitted within `duration`, if none ends.
  size_t count_admissions(Duration duration = 1ms) {
    TaskScope admissions;
    TaskScope waiters;
    for (int index = 0; index < 100; ++index)
      waiters.spawn(window.admit_transfer(kMiB, &admissions));
    world.advance_time(duration);
    return 100 - waiters.get_task_count();
  }

  // Records the replies of a client that keeps its window full.
  void record_replies(Duration service_time, uint32_t client_count, Duration network_time = 0ms) {
    TaskScope admissions;
    TaskScope waiters;
    for (int index = 0; index < 100; ++index)
      waiters.spawn(window.admit_transfer(kMiB, &admissions));
    for (int index = 0; index < 200; ++index) {
      window.record_reply({.size = kMiB,
                           .latency = service_time + network_time,
                           .service_time = service_time,
                           .client_count = client_count,
                           .server_count = 6});
    }
  }

  World world{1};
  TransferWindow window{world.get_host("client").start_process().get_loop(),
                        proto::TRANSFER_CLASS_BULK};
};

TEST_F(TransferWindowTest, DelayInAServerShrinksItOnlyWithCompetitors) {
  record_replies(10ms, 100);
  EXPECT_EQ(count_admissions(), 64);
  record_replies(1s, 1);
  EXPECT_EQ(count_admissions(), 64);
  record_replies(1s, 100);
  EXPECT_EQ(count_admissions(), 2);
  record_replies(10ms, 100);
  EXPECT_EQ(count_admissions(), 64);
}

TEST_F(TransferWindowTest, DelayInTheNetworkShrinksItButALongRoundTripDoesNot) {
  record_replies(1ms, 1, /*network_time=*/100ms);
  EXPECT_EQ(count_admissions(), 64);
  record_replies(1ms, 1, /*network_time=*/300ms);
  EXPECT_EQ(count_admissions(), 3);
  record_replies(1ms, 1, /*network_time=*/100ms);
  EXPECT_EQ(count_admissions(), 64);
}

TEST_F(TransferWindowTest, PermitTimeoutFollowsTheLatency) {
  record_replies(20ms, 1);
  record_replies(0ms, 1, /*network_time=*/30ms);
  EXPECT_EQ(count_admissions(100ms), 3);
  EXPECT_EQ(count_admissions(150ms), 6);
}

TEST_F(TransferWindowTest, StuckTransfersDoNotBlockLaterOnes) {
  record_replies(10ms, 100);
  record_replies(1s, 100);
  EXPECT_EQ(count_admissions(600ms), 4);
}

TEST(ClientCounterTest, CountsRecentClientsOfEachClass) {
  ClientCounter counter;
  const auto record_request = [&](proto::TransferClass transfer_class, uint64_t client_id,
                                  int period_index) {
    proto::TransferTag tag;
    tag.set_transfer_class(transfer_class);
    tag.set_client_id(client_id);
    return counter.record_request(tag, TimePoint(period_index * ClientCounter::kPeriod));
  };
  EXPECT_EQ(record_request(proto::TRANSFER_CLASS_BULK, 1, 0), 1);
  EXPECT_EQ(record_request(proto::TRANSFER_CLASS_BULK, 1, 0), 1);
  EXPECT_EQ(record_request(proto::TRANSFER_CLASS_SHORT, 2, 0), 1);
  EXPECT_EQ(record_request(proto::TRANSFER_CLASS_UNLIMITED, 3, 0), 0);
  EXPECT_EQ(record_request(proto::TRANSFER_CLASS_BULK, 4, 0), 2);
  EXPECT_EQ(record_request(proto::TRANSFER_CLASS_BULK, 1, 1), 2);
  EXPECT_EQ(record_request(proto::TRANSFER_CLASS_BULK, 1, 2), 1);
}

}  // namespace
}  // namespace capfs::sim
