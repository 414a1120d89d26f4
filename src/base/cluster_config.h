#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/units.h"

namespace capfs {

// Selects one of the endpoints that share a port; see rpc/channel_router.h.
using ChannelId = uint16_t;

struct Address {
  std::string host;
  uint16_t port = 0;
  ChannelId channel = 0;

  Address get_socket_address() const { return {host, port}; }
  // Omits the channel.
  std::string format() const {
    return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port)
                                               : fmt::format("[{}]:{}", host, port);
  }
  auto operator<=>(const Address&) const = default;
};

inline constexpr uint32_t kMaxShardCount = 1024;
inline constexpr uint32_t kMaxReplicaCount = 9;

// The values are part of the wire and disk formats. A removed server keeps its index.
enum class ServerState : uint8_t { kActive = 0, kDraining = 1, kRemoved = 2 };

struct ServerConfig {
  bool is_active() const { return state == ServerState::kActive; }
  bool is_removed() const { return state == ServerState::kRemoved; }
  bool operator==(const ServerConfig&) const = default;

  std::string name;  // Unique in the cluster, such as "metadata-0".
  Address address;
  std::string failure_domain;
  ServerState state = ServerState::kActive;
};

// The hosts of one shard, as indices into ClusterConfig::metadata_servers.
struct ShardPlacement {
  bool is_assigned(uint32_t index) const { return std::ranges::count(server_indices, index) != 0; }
  bool is_host(uint32_t index) const { return std::ranges::count(list_hosts(), index) != 0; }
  std::vector<uint32_t> list_hosts() const {
    std::vector<uint32_t> hosts = server_indices;
    hosts.insert(hosts.end(), leaving_server_indices.begin(), leaving_server_indices.end());
    return hosts;
  }

  // The servers that are assigned a voter. The first is the preferred leader.
  std::vector<uint32_t> server_indices;
  // The servers that keep their replicas until the assigned ones are the only members.
  std::vector<uint32_t> leaving_server_indices;
  // The group that the root shard has chosen; 0 before that. The replica IDs of its first members,
  // by server index, are kept until it is fully replicated.
  uint64_t incarnation = 0;
  std::vector<uint64_t> initial_replica_ids;
};

// The settings that every process of a cluster shares: those of cluster.toml, until
// install_topology() replaces the servers and shards with those of the running cluster.
struct ClusterConfig {
  // Channel 0 belongs to the server itself.
  Address get_replica_address(size_t server_index, ShardId shard_id) const {
    const Address& base = metadata_servers.at(server_index).address;
    return {base.host, base.port, static_cast<ChannelId>(1 + shard_id)};
  }
  uint32_t get_placement_shard_count() const { return placement_shard_count.value_or(shard_count); }
  // Requires a topology.
  size_t count_hosted_shards(uint32_t server_index) const {
    return std::ranges::count_if(shard_placements,
                                 [&](const auto& shard) { return shard.is_host(server_index); });
  }

  std::string cluster_id;
  uint32_t shard_count = 1;
  std::optional<uint32_t> metadata_replica_count;  // See get_metadata_replica_count().
  uint32_t data_replica_count = 3;
  Duration lease_duration = 10s;
  std::vector<ServerConfig> metadata_servers;
  std::vector<ServerConfig> data_servers;

  // The remaining fields come from the topology. Its version is 0 until one is installed.
  uint64_t topology_version = 0;
  uint64_t root_incarnation = 0;
  std::vector<ShardPlacement> shard_placements;  // By shard ID; see get_shard_placement().
  // Only this many shards get new directories. The others are still forming.
  std::optional<uint32_t> placement_shard_count;
  // Increases when the chunks are to be rebalanced.
  uint64_t rebalance_generation = 0;
};

}  // namespace capfs
