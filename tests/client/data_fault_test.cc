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
