#include "client/sharded_fixture.h"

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

}  // namespace
}  // namespace capfs::sim
