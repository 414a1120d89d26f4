#include <gmock/gmock.h>

#include <set>

#include "base/shard_placement.h"
#include "metadata/topology/topology_changes.h"
#include "rpc/topology/topology.h"
#include "support/result_assertions.h"

namespace capfs {
namespace {

ServerConfig make_server(std::string_view role, size_t index, size_t domain_count) {
  const std::string name = fmt::format("{}-{}", role, index);
  return {name, {name, 7000}, fmt::format("rack-{}", index % domain_count)};
}

ClusterConfig make_config(size_t server_count, size_t domain_count, uint32_t shard_count,
                          uint32_t replica_count) {
  ClusterConfig config{
      .cluster_id = "test", .shard_count = shard_count, .metadata_replica_count = replica_count};
  for (size_t index = 0; index < server_count; ++index) {
    config.metadata_servers.push_back(make_server("metadata", index, domain_count));
    config.data_servers.push_back(make_server("data", index, domain_count));
  }
  place_shards(config);
  return config;
}

void expect_even_placement(const ClusterConfig& config, int max_difference) {
  std::vector<int> replica_counts(config.metadata_servers.size());
  std::vector<int> leader_counts(config.metadata_servers.size());
  for (const ShardPlacement& shard : config.shard_placements) {
    std::set<std::string> domains;
    for (const uint32_t index : shard.server_indices) {
      ++replica_counts[index];
      domains.insert(config.metadata_servers[index].failure_domain);
    }
    ++leader_counts[shard.server_indices.front()];
    EXPECT_EQ(domains.size(), get_metadata_replica_count(config));
  }
  for (const std::vector<int>& counts : {replica_counts, leader_counts}) {
    EXPECT_LE(std::ranges::max(counts) - std::ranges::min(counts), max_difference)
        << testing::PrintToString(counts);
  }
}

TEST(ShardPlacementTest, ReplicasSpanFailureDomainsAndAreBalanced) {
  for (const auto& [server_count, domain_count, shard_count, replica_count] :
       {std::array{20, 20, 64, 5},
        {20, 5, 64, 5},
        {20, 4, 32, 3},
        {24, 8, 64, 3},
        {32, 32, 32, 5},
        {5, 5, 7, 3}}) {
    const ClusterConfig config =
        make_config(server_count, domain_count, shard_count, replica_count);
    expect_even_placement(config, 2);
    ClusterConfig file = config;
    file.shard_placements.clear();
    for (ShardId shard_id = 0; shard_id < config.shard_count; ++shard_id) {
      EXPECT_EQ(get_shard_placement(file, shard_id).server_indices,
                config.shard_placements[shard_id].server_indices);
    }
  }
}

TEST(ShardPlacementTest, NewServerGetsItsShareAndLittleElseMoves) {
  ClusterConfig config = make_config(20, 20, 64, 5);
  config.metadata_servers.push_back(make_server("metadata", 20, 21));
  place_shards(config);
  expect_even_placement(config, 2);
  size_t move_count = 0;
  for (const ShardPlacement& shard : config.shard_placements)
    move_count += shard.leaving_server_indices.size();
  EXPECT_LE(move_count, config.count_hosted_shards(20) + 4);
}

TEST(TopologyChangeTest, RefusalsNameTheCause) {
  const ClusterConfig config = make_config(4, 3, 2, 3);
  proto::GetDataStatusResponse data;
  const auto get_refusal = [&](const proto::ChangeTopologyRequest& request) {
    const Result<ClusterConfig> result = plan_topology_change(config, request, data);
    return result ? "" : result.error().message;
  };
  proto::ChangeTopologyRequest request;
  request.mutable_drain_servers()->add_names("data-1");
  EXPECT_THAT(get_refusal(request), testing::HasSubstr("only 2 failure domains"));
  request.mutable_drain_servers()->set_allows_shared_failure_domain(true);
  EXPECT_EQ(get_refusal(request), "");
  data.add_servers()->set_name("data-1");
  data.mutable_servers(0)->set_stored_bytes(1);
  EXPECT_THAT(get_refusal(request), testing::HasSubstr("0 bytes free"));
  data.mutable_servers(0)->set_stored_bytes(0);
  data.mutable_servers(0)->set_unmovable_copyset_count(2);
  EXPECT_EQ(get_refusal(request), "") << "a server that is down can be drained";
  data.mutable_servers(0)->set_state(proto::DataServerStatus::STATE_UP);
  EXPECT_THAT(get_refusal(request), testing::HasSubstr("room for 2 copysets of data-1"));

  ServerConfig server{"data-9", {"metadata-0", 7000}, "rack"};
  *request.mutable_add_server()->mutable_server() = encode_server(server);
  EXPECT_THAT(get_refusal(request), testing::HasSubstr("also the address of metadata-0"));
  server.name = "metadata-1";
  *request.mutable_add_server()->mutable_server() = encode_server(server);
  EXPECT_THAT(get_refusal(request), testing::HasSubstr("belongs to the server at"));
  request.mutable_set_shards()->set_replica_count(5);
  EXPECT_THAT(get_refusal(request), testing::HasSubstr("5 replicas need"));
}

TEST(TopologyTest, MalformedAndForeignTopologiesAreRefused) {
  ClusterConfig config = make_config(3, 3, 2, 3);
  config.topology_version = 1;
  proto::ClusterTopology topology = encode_topology(config);
  topology.set_version(2);
  topology.set_incarnation(7);
  EXPECT_ERROR(install_topology(topology, config), ErrorCode::kInvalidArgument);
  topology.set_incarnation(config.root_incarnation);
  topology.mutable_shards(1)->add_leaving_server_indices(3);
  EXPECT_ERROR(install_topology(topology, config), ErrorCode::kCorrupt);
  EXPECT_EQ(config.topology_version, 1);
}

}  // namespace
}  // namespace capfs
