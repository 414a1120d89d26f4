#pragma once

// Chooses the metadata servers of each shard. Pure functions.

#include "base/cluster_config.h"

namespace capfs {

uint32_t count_active_servers(const std::vector<ServerConfig>& servers);

// Returns the configured number of replicas of each shard. The default is one for each server, and
// at most five.
uint32_t get_metadata_replica_count(const ClusterConfig& config);

// Returns the placement in the topology or, before a topology is known, the one with which a
// cluster forms from `config`. It is empty for an unknown shard.
ShardPlacement get_shard_placement(const ClusterConfig& config, ShardId shard_id);

// Returns the addresses of the shard's hosts, the preferred leader first.
std::vector<Address> list_replica_addresses(const ClusterConfig& config, ShardId shard_id);

// Gives every shard get_metadata_replica_count() active servers, in different failure domains as
// far as possible, and evens out the replicas and the preferred leaders. A server that loses a
// replica becomes a leaving server of that shard.
void place_shards(ClusterConfig& config);

// True if the topology has the shard but has not chosen its group, so that it has no state.
bool is_shard_unformed(const ClusterConfig& config, ShardId shard_id);

}  // namespace capfs
