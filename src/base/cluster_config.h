#pragma once

#include <fmt/format.h>

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/units.h"

namespace capfs {

struct Address {
  std::string host;
  uint16_t port = 0;

  std::string format() const {
    return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port)
                                               : fmt::format("[{}]:{}", host, port);
  }
  auto operator<=>(const Address&) const = default;
};

struct ServerConfig {
  std::string name;  // Unique in the cluster, such as "metadata-0".
  Address address;
  std::string failure_domain;
};

// The settings that every process of a cluster shares.
struct ClusterConfig {
  // Each metadata server hosts one replica of every shard, on consecutive ports.
  Address get_replica_address(size_t server_index, ShardId shard_id) const {
    const Address& base = metadata_servers.at(server_index).address;
    return {base.host, static_cast<uint16_t>(base.port + shard_id)};
  }

  std::string cluster_id;
  uint32_t shard_count = 1;
  // If set, only this many shards get new directories. See "Adding shards" in docs/deployment.md.
  std::optional<uint32_t> placement_shard_count;
  uint32_t data_replica_count = 3;
  Duration lease_duration = 10s;
  std::vector<ServerConfig> metadata_servers;
  std::vector<ServerConfig> data_servers;
};

}  // namespace capfs
