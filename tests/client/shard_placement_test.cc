#include "client/sharded_fixture.h"

namespace capfs::sim {
namespace {

using ShardPlacementTest = ShardedFixture;

TEST_F(ShardPlacementTest, LeadersReturnToTheirServersAfterARestart) {
  const std::vector<std::string> hosts = cluster->list_metadata_hosts();
  const auto is_balanced = [&] {
    for (ShardId shard_id = 0; shard_id < kShardCount; ++shard_id) {
      if (cluster->find_leader_host(shard_id) !=
          &get_world().get_host(hosts[shard_id % hosts.size()]))
        return false;
    }
    return true;
  };
  for (size_t index = 0; index < hosts.size(); ++index) {
    get_world().get_host(hosts[index]).crash_processes();
    add_file(fmt::format("/2/{}", index), 1);
    get_world().advance_time(3s);
    ASSERT_FALSE(is_balanced());
    cluster->start_metadata_server(index);
    get_world().advance_time(10s);
    ASSERT_TRUE(is_balanced());
  }
  EXPECT_EQ(get_writer().get_metric("capfs_client_lost_sessions_total"), 0);
}

}  // namespace
}  // namespace capfs::sim
