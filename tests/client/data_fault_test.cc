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
