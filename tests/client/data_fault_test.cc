#include "client/access_fixture.h"
#include "protocol/cluster.pb.h"

namespace capfs::sim {
namespace {

using DataFaultTest = ShardedFixture;

TEST_F(DataFaultTest, ShardLeaderThatNoDataServerReachesStopsNoNewSession) {
  cluster->get_network().partition_hosts({cluster->find_leader_host(1)->get_name()},
                                         cluster->list_data_hosts());
  const std::string data = generate_bytes(100 * kKiB);
  const auto save = get_reader().start(get_reader().save_file("/1/file", data));
  ASSERT_TRUE(get_world().run_until_complete(save, 30s));
  EXPECT_TRUE(has_content(read_file(get_writer(), "/1/file"), data));
}

TEST_F(DataFaultTest, CompactionOutlastsTransientReadErrors) {
  std::string data = generate_bytes(32 * kKiB);
  save_file(get_writer(), "/file", data);
  SimulatedClient& client = get_reader();
  const FileHandle handle = open_file(client, "/file", true);
  for (size_t offset = 0; offset < data.size(); offset += 100) {
    data[offset] = 'x';
    write_range(client, handle, offset, "x");
  }
  set_data_disk_conditions({.read_error_rate = 1});
  const auto sync = client.start(client.get_client().sync(handle));
  get_world().advance_time(3s);
  set_data_disk_conditions({});
  ASSERT_TRUE(get_world().run_until_complete(sync));
  EXPECT_OK(sync.get_result());
  EXPECT_GT(client.get_metric("capfs_client_compactions_total"), 0);
  EXPECT_TRUE(has_content(read_file(get_writer(), "/file"), data));
}

// The writer's buffered writes need a compaction, and every data server fails its reads.
class UnreadableSegmentTest : public ClientFixture {
 protected:
  void SetUp() override {
    ClientFixture::SetUp();
    data = generate_bytes(32 * kKiB);
    save_file(get_reader(), "/file", data);
    handle = open_file(get_writer(), "/file", true);
    for (size_t offset = 0; offset < data.size(); offset += 100) {
      data[offset] = 'x';
      write_range(get_writer(), handle, offset, "x");
    }
    set_data_disk_conditions({.read_error_rate = 1});
    const auto sync = get_writer().start(get_writer().get_client().sync(handle));
    ASSERT_TRUE(get_world().run_until_complete(sync, 2min));
    EXPECT_ERROR(sync.get_result(), ErrorCode::kIoError);
  }

  std::string data;
  FileHandle handle = 0;
};

TEST_F(UnreadableSegmentTest, WritesStayBufferedUntilItIsReadable) {
  EXPECT_ERROR(get_writer().run(get_writer().get_client().sync_all()), ErrorCode::kIoError);
  EXPECT_ERROR(read_file(get_reader(), "/file"), ErrorCode::kIoError);
  get_world().advance_time(5min);
  set_data_disk_conditions({});
  get_world().advance_time(1min);
  EXPECT_OK(sync_file(get_writer(), handle));
  EXPECT_TRUE(has_content(read_file(get_reader(), "/file"), data));
}

TEST_F(UnreadableSegmentTest, WriterRemovesTheFile) {
  get_writer().get_client().close(handle);
  EXPECT_OK(get_writer().run(get_writer().remove_path("/file")));
  const auto shutdown = get_writer().start(get_writer().get_client().shut_down());
  EXPECT_TRUE(get_world().run_until_complete(shutdown, 20s));
}

TEST_F(UnreadableSegmentTest, WriterTruncatesTheFile) {
  EXPECT_OK(get_writer().run(get_writer().truncate_path("/file", 0)));
  EXPECT_TRUE(has_content(read_file(get_reader(), "/file"), ""));
}

// The writer has a buffered write that its uploads cannot save.
class BlockedUploadTest : public ClientFixture {
 protected:
  void write_without_upload() {
    data = generate_bytes(100 * kKiB);
    write_range(get_writer(), open_file(get_writer(), "/file", true), 0, data);
  }
  void SetUp() override {
    ClientFixture::SetUp();
    save_file(get_writer(), "/file", generate_bytes(50 * kKiB));
  }

  std::string data;
};

TEST_F(BlockedUploadTest, WriterThatReachesNoDataServerIsEvicted) {
  cluster->get_network().partition_hosts({"client-0"}, cluster->list_data_hosts());
  write_without_upload();
  const auto read = get_reader().start(get_reader().read_file("/file"));
  ASSERT_TRUE(get_world().run_until_complete(read, 1min));
  EXPECT_ERROR(read.get_result(), ErrorCode::kLostWrite);
}

TEST_F(BlockedUploadTest, WriterOutlastsAnOutageOfAllDataServers) {
  for (const std::string& host : cluster->list_data_hosts())
    cluster->get_network().isolate_host(host);
  write_without_upload();
  const auto read = get_reader().start(get_reader().read_file("/file"));
  EXPECT_FALSE(get_world().run_until_complete(read, 5min));
  cluster->get_network().heal_partitions();
  ASSERT_TRUE(get_world().run_until_complete(read));
  EXPECT_TRUE(has_content(read.get_result(), data));
}

// The writer has a buffered write of 1 MiB, and rate-limited links to the data servers for 90 s.
class SlowUploadTest : public ClientFixture {
 protected:
  void set_uplink_conditions(const std::optional<LinkConditions>& conditions) {
    for (const std::string& host : cluster->list_data_hosts())
      cluster->get_network().set_link_conditions("client-0", host, conditions);
  }

  void start_upload(uint64_t bytes_per_second) {
    save_file(get_writer(), "/file", generate_bytes(50 * kKiB));
    set_uplink_conditions(LinkConditions{.bytes_per_second = bytes_per_second});
    data = generate_bytes(kMiB);
    handle = open_file(get_writer(), "/file", true);
    write_range(get_writer(), handle, 0, data);
  }

  void wait_and_remove_rate_limit() {
    get_world().advance_time(90s);
    set_uplink_conditions(std::nullopt);
    // The links must first deliver the frames of all abandoned attempts.
    get_world().advance_time(10min);
  }

  std::string data;
  FileHandle handle = 0;
};

TEST_F(SlowUploadTest, BrieflyDelayedPingsCauseNoEviction) {
  start_upload(256 * kKiB);
  const auto read = get_reader().start(get_reader().read_file("/file"));
  wait_and_remove_rate_limit();
  ASSERT_TRUE(read.is_complete());
  EXPECT_TRUE(has_content(read.get_result(), data));
  EXPECT_OK(sync_file(get_writer(), handle));
}

TEST_F(SlowUploadTest, SaturatedLinksCauseNoEvictionWithoutARevoke) {
  start_upload(10 * kKiB);
  wait_and_remove_rate_limit();
  EXPECT_OK(sync_file(get_writer(), handle));
  EXPECT_TRUE(has_content(read_file(get_reader(), "/file"), data));
}

TEST_F(SlowUploadTest, SaturatedLinksCauseNoEviction) {
  start_upload(10 * kKiB);
  const auto read = get_reader().start(get_reader().read_file("/file"));
  wait_and_remove_rate_limit();
  ASSERT_TRUE(read.is_complete());
  EXPECT_TRUE(has_content(read.get_result(), data));
  EXPECT_OK(sync_file(get_writer(), handle));
}

// The writer's flush must fetch a segment for a compaction. The parameter is `data_server_count`.
class BlockedCompactionTest : public ClientFixture, public testing::WithParamInterface<uint32_t> {
 protected:
  void SetUp() override {
    start_cluster({.data_server_count = GetParam(), .client_options = {.write_back_delay = 1h}});
    data = generate_bytes(kMiB);
    save_file(get_reader(), "/file", data);
    handle = open_file(get_writer(), "/file", true);
    for (size_t offset = 0; offset < 10'000; offset += 100) {
      data[offset] = 'x';
      write_range(get_writer(), handle, offset, "x");
    }
  }

  void set_writer_link_conditions(const std::optional<LinkConditions>& conditions) {
    for (const std::string& host : cluster->list_data_hosts()) {
      cluster->get_network().set_link_conditions("client-0", host, conditions);
      cluster->get_network().set_link_conditions(host, "client-0", conditions);
    }
  }

  // A read waits for the flush during `fault_duration`, and succeeds after `remove_fault`.
  void expect_no_eviction(Duration fault_duration, const std::function<void()>& remove_fault) {
    const auto read = get_reader().start(get_reader().read_file("/file"));
    EXPECT_FALSE(get_world().run_until_complete(read, fault_duration));
    remove_fault();
    ASSERT_TRUE(get_world().run_until_complete(read, 10min));
    EXPECT_TRUE(has_content(read.get_result(), data));
    expect_saved_writes();
  }

  void expect_saved_writes() {
    const auto sync = get_writer().start(get_writer().get_client().sync(handle));
    // A slow link must first deliver the replies to all abandoned attempts.
    ASSERT_TRUE(get_world().run_until_complete(sync, 2h));
    EXPECT_OK(sync.get_result());
    EXPECT_TRUE(has_content(read_file(get_reader(), "/file"), data));
    EXPECT_GT(get_writer().get_metric("capfs_client_compactions_total"), 0);
  }

  std::string data;
  FileHandle handle = 0;
};

TEST_P(BlockedCompactionTest, IsolatedWriterFailsWaitersAndKeepsItsWrites) {
  cluster->get_network().partition_hosts({"client-0"}, cluster->list_data_hosts());
  const auto read = get_reader().start(get_reader().read_file("/file"));
  ASSERT_TRUE(get_world().run_until_complete(read, 1min));
  EXPECT_ERROR(read.get_result(), ErrorCode::kIoError);
  const auto removal = get_reader().start(get_reader().remove_path("/file"));
  ASSERT_TRUE(get_world().run_until_complete(removal, 10s));
  EXPECT_ERROR(removal.get_result(), ErrorCode::kIoError);
  get_world().advance_time(2min);
  cluster->get_network().heal_partitions();
  expect_saved_writes();
}

TEST_P(BlockedCompactionTest, ShortPartitionCausesNoEviction) {
  cluster->get_network().partition_hosts({"client-0"}, cluster->list_data_hosts());
  expect_no_eviction(14s, [&] { cluster->get_network().heal_partitions(); });
}

TEST_P(BlockedCompactionTest, OutageOfAllDataServersCausesNoEviction) {
  for (const std::string& host : cluster->list_data_hosts())
    cluster->get_network().isolate_host(host);
  expect_no_eviction(2min, [&] { cluster->get_network().heal_partitions(); });
}

TEST_P(BlockedCompactionTest, StaggeredRestartOfAllDataServersCausesNoEviction) {
  crash_data_servers();
  expect_no_eviction(1min, [&] {
    for (uint32_t index = 0; index < GetParam(); ++index) {
      cluster->start_data_server(index);
      get_world().advance_time(45s);
    }
  });
}

TEST_P(BlockedCompactionTest, PausedDataServersCauseNoEviction) {
  for (const std::string& host : cluster->list_data_hosts())
    get_world().get_host(host).pause_processes();
  expect_no_eviction(2min, [&] {
    for (const std::string& host : cluster->list_data_hosts())
      get_world().get_host(host).resume_processes();
  });
}

TEST_P(BlockedCompactionTest, SlowDataDisksCauseNoEviction) {
  set_data_disk_conditions({.operation_delay = {40s, 50s}});
  expect_no_eviction(1min, [&] { set_data_disk_conditions({}); });
}

TEST_P(BlockedCompactionTest, DelayedChunksCauseNoEviction) {
  hold_chunks(get_writer());
  set_writer_link_conditions(LinkConditions{.latency = {400ms, 900ms}});
  expect_no_eviction(2min, [&] { release_chunks(get_writer()); });
}

TEST_P(BlockedCompactionTest, SlowInterfaceCausesNoEviction) {
  cluster->get_network().set_host_rate("client-0", 10 * kKiB);
  const auto read = get_reader().start(get_reader().read_file("/file"));
  get_world().advance_time(90s);
  cluster->get_network().set_host_rate("client-0", kGiB);
  expect_saved_writes();
}

TEST_P(BlockedCompactionTest, SlowLinksCauseNoEviction) {
  set_writer_link_conditions(LinkConditions{.bytes_per_second = 10 * kKiB});
  const auto read = get_reader().start(get_reader().read_file("/file"));
  get_world().advance_time(90s);
  set_writer_link_conditions(std::nullopt);
  expect_saved_writes();
}

INSTANTIATE_TEST_SUITE_P(DataServerCounts, BlockedCompactionTest, testing::Values(3U, 7U));

using SlowFetchTest = ClientFixture;

TEST_F(SlowFetchTest, ReadEndsBesideABusyWriter) {
  save_file(get_writer(), "/file", generate_bytes(128 * kKiB));
  const FileHandle writer_handle = open_file(get_writer(), "/file", true);
  const FileHandle reader_handle = open_file(get_reader(), "/file", false);
  hold_chunks(get_reader());
  const auto read = get_reader().start(
      get_reader().get_client().read({.handle = reader_handle, .offset = 0, .size = 128 * kKiB}));
  // Each fetch takes up to 3 s, and a write always waits.
  for (int round = 0; round < 10 && !read.is_complete(); ++round) {
    const auto write =
        get_writer().start(get_writer().write_range(writer_handle, 0, generate_bytes(128 * kKiB)));
    get_world().advance_time(3s);
    release_chunks(get_reader());
    get_world().advance_time(1ms);
    hold_chunks(get_reader());
    get_world().advance_time(200ms);
  }
  ASSERT_TRUE(read.is_complete());
  EXPECT_OK(read.get_result());
  EXPECT_GE(get_reader().get_metric("capfs_client_revokes_total"), 2);
}

TEST_F(SlowFetchTest, ReaderThatReachesNoDataServerDelaysNoWriteForLong) {
  save_file(get_writer(), "/file", generate_bytes(128 * kKiB));
  const FileHandle handle = open_file(get_writer(), "/file", true);
  cluster->get_network().partition_hosts({"client-1"}, cluster->list_data_hosts());
  const auto read = get_reader().start(get_reader().read_file("/file"));
  for (int round = 0; round < 200; ++round) {
    const auto write =
        get_writer().start(get_writer().write_range(handle, 0, generate_bytes(50'000)));
    ASSERT_TRUE(get_world().run_until_complete(write, 3s)) << "round=" << round;
    get_world().advance_time(500ms);
  }
  EXPECT_FALSE(read.is_complete());
}

class ShortLeaseFetchTest : public ClientFixture {
 protected:
  void SetUp() override { start_cluster({.lease_duration = 500ms}); }
};

TEST_F(ShortLeaseFetchTest, RevokeThatWaitsForAReadEndsNoSession) {
  save_file(get_writer(), "/file", generate_bytes(128 * kKiB));
  const FileHandle handle = open_file(get_writer(), "/file", true);
  save_file(get_reader(), "/output", "old");
  const FileHandle output = open_file(get_reader(), "/output", true);
  hold_chunks(get_reader());
  write_range(get_reader(), output, 0, generate_bytes(128 * kKiB));
  get_reader().get_kernel_cache().invalidation_delay = 200ms;
  const auto read = get_reader().start(get_reader().read_file("/file"));
  // The revokes start at different phases of the renewal interval.
  for (int round = 0; round < 200; ++round) {
    get_world().advance_time(500ms + (round * 1ms));
    write_range(get_writer(), handle, 0, generate_bytes(128 * kKiB));
  }
  release_chunks(get_reader());
  EXPECT_OK(sync_file(get_reader(), output));
  EXPECT_TRUE(get_world().run_until_complete(read));
}

// An uncommitted chunk is stored on "data-0", which dies, and on "data-1", whose disk is reverted.
class UncommittedCopyTest : public ClientFixture {
 protected:
  void SetUp() override {
    start_cluster({.data_server_count = 3, .client_options = {.write_back_delay = 1h}});
    save_file(get_writer(), "/file", generate_bytes(100 * kKiB));
    old_image = get_world().get_host("data-1").get_disk().copy_image();
    get_world().get_host("data-2").crash_processes();
    handle = open_file(get_writer(), "/file", true);
    write_range(get_writer(), handle, 0, generate_bytes(kMiB));
    get_world().advance_time(5s);
    crash_data_servers();
    get_world().get_host("data-1").get_disk().restore_image(old_image);
    for (const size_t index : {1, 2}) cluster->start_data_server(index);
    get_world().advance_time(1min);
  }

  proto::GetDataStatusResponse get_status() {
    RawCaller administrator(*cluster, "administrator", {.role = Role::kAdministrator});
    return administrator
        .call_shard<proto::GetDataStatusResponse>(kRootShardId, proto::GetDataStatusRequest())
        .value()
        .body;
  }

  DiskImage old_image;
  FileHandle handle = 0;
};

TEST_F(UncommittedCopyTest, OldDiskIsNoReplicaBeforeOrAfterTheCommit) {
  EXPECT_EQ(get_status().tolerated_failure_count(), 0);
  EXPECT_OK(sync_file(get_writer(), handle));
  EXPECT_EQ(get_status().tolerated_failure_count(), 0);
  get_world().advance_time(1min);
  EXPECT_EQ(get_status().tolerated_failure_count(), 0);
  EXPECT_EQ(get_status().lost_chunk_count(), 1);

  cluster->start_data_server(0);
  get_world().advance_time(5s);
  EXPECT_TRUE(get_status().is_fully_replicated());
}

TEST_F(UncommittedCopyTest, OldDiskIsAReplicaOnceTheChunkIsDropped) {
  EXPECT_OK(get_writer().run(get_writer().truncate_path("/file", 0)));
  get_world().advance_time(1min);
  EXPECT_EQ(get_status().tolerated_failure_count(), 1);
}

}  // namespace
}  // namespace capfs::sim
