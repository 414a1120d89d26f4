#include "client/access_fixture.h"
#include "protocol/cluster.pb.h"
#include "protocol/shard.pb.h"

namespace capfs::sim {
namespace {

class RequiredMapTest : public ClientFixture {
 protected:
  // Requires the version after the current one, so every client's map is too old. Returns
  // RequireClusterMapResponse::has_older_chunks.
  bool require_next_map_version() {
    RawCaller server(*cluster, "server", {.role = Role::kServer});
    const auto map = server.call_shard<proto::GetClusterMapResponse>(kRootShardId,
                                                                     proto::GetClusterMapRequest());
    proto::RequireClusterMapRequest request;
    request.set_map_version(map.value().body.map().version() + 1);
    return server.call_shard<proto::RequireClusterMapResponse>(kRootShardId, request)
        .value()
        .body.has_older_chunks();
  }
};

TEST_F(RequiredMapTest, SessionOfALaterLeaderSendsNoChunkUnderAnOlderMap) {
  save_file(get_writer(), "/first", generate_bytes(100 * kKiB));
  get_writer().get_process().crash();
  get_reader().get_process().crash();
  get_world().advance_time(1min);
  ASSERT_FALSE(require_next_map_version());
  cluster->find_leader_host()->crash_processes();

  SimulatedClient& client = cluster->start_client(0);
  const auto save = client.start(client.save_file("/second", generate_bytes(100 * kKiB)));
  ASSERT_FALSE(get_world().run_until_complete(save, 30s));
  EXPECT_EQ(cluster->get_data_metric(0, "capfs_data_chunks"), 1);

  // Raises the version of the map.
  get_world().get_host("data-2").crash_processes();
  ASSERT_TRUE(get_world().run_until_complete(save, 30s));
  EXPECT_OK(save.get_result());
}

}  // namespace
}  // namespace capfs::sim
