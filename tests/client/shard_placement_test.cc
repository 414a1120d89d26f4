#include <set>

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

class AddShardsTest : public ShardedFixture {
 protected:
  void SetUp() override { start_cluster({}); }

  // One client writes a file in a new directory, and the other reads all files so far.
  void hand_off_file() {
    SimulatedClient& writer = cluster->get_client(paths_.size() % 2);
    SimulatedClient& reader = cluster->get_client(1 - (paths_.size() % 2));
    const std::string directory = fmt::format("/{}", paths_.size());
    const Result<InodeId> directory_id = writer.run(writer.create_path(directory, S_IFDIR | 0755));
    ASSERT_OK(directory_id);
    used_shard_ids.insert(get_shard_id(*directory_id));
    paths_.push_back(directory + "/file");
    save_file(writer, paths_.back(), content_);
    for (const std::string& path : paths_)
      EXPECT_TRUE(has_content(read_file(reader, path), content_));
  }

  void remount_clients() {
    for (size_t index = 0; index < cluster->get_client_count(); ++index) {
      SimulatedClient& client = cluster->get_client(index);
      ASSERT_OK(client.run(client.get_client().shut_down()));
      cluster->start_client(index);
      hand_off_file();
    }
  }

  std::set<ShardId> used_shard_ids;

 private:
  const std::string content_ = std::string(20 * kKiB, 'x');
  std::vector<std::string> paths_;
};

TEST_F(AddShardsTest, RollingRestartAddsShardsWhileClientsWork) {
  hand_off_file();
  cluster->set_shard_counts(kShardCount, 1);
  for (size_t index = 0; index < 3; ++index) {
    cluster->start_metadata_server(index);
    hand_off_file();
    get_world().advance_time(3s);
  }
  for (size_t index = 0; index < 3; ++index) {
    cluster->start_data_server(index);
    hand_off_file();
    get_world().advance_time(3s);
  }
  remount_clients();
  EXPECT_EQ(used_shard_ids.size(), 1);

  cluster->set_shard_counts(kShardCount, kShardCount);
  remount_clients();
  for (int round = 0; round < 20; ++round) hand_off_file();
  EXPECT_EQ(used_shard_ids.size(), kShardCount);
  check_shards();
}

}  // namespace
}  // namespace capfs::sim
