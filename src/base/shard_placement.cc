#include "base/shard_placement.h"

#include <algorithm>
#include <tuple>

namespace capfs {
namespace {

constexpr uint32_t kMaxDefaultReplicaCount = 5;

using ServerList = std::vector<uint32_t>;

class ShardPlanner {
 public:
  ShardPlanner(const ClusterConfig& config, std::vector<ServerList> shards)
      : servers_(config.metadata_servers),
        replica_count_(get_metadata_replica_count(config)),
        shards_(std::move(shards)),
        replica_counts_(servers_.size()),
        leader_counts_(servers_.size()) {
    for (ServerList& shard : shards_) {
      std::erase_if(shard, [&](uint32_t index) { return !servers_[index].is_active(); });
      if (shard.size() > replica_count_) shard.resize(replica_count_);
      count_shard(shard, 1);
    }
  }

  // The result for a shard does not depend on the empty shards that follow it.
  void fill_shards() {
    for (ServerList& shard : shards_) {
      count_shard(shard, -1);
      while (shard.size() < replica_count_) {
        const std::optional<uint32_t> index = select_server(shard);
        if (!index) break;
        shard.push_back(*index);
      }
      count_shard(shard, 1);
    }
  }

  // Each step lowers the domain conflicts or the variance of a count, so the loops end.
  void balance_shards() {
    // The fullest servers give first, so that few replicas move.
    for (int min_count = std::ranges::max(replica_counts_); min_count > 0; --min_count) {
      const auto move_shard = [&](ServerList& shard) { return move_replica(shard, min_count); };
      while (std::ranges::count_if(shards_, move_shard) > 0) {
      }
    }
    while (std::ranges::count_if(shards_, [&](auto& shard) { return move_leader(shard); }) > 0) {
    }
  }

  const std::vector<ServerList>& get_shards() const { return shards_; }

 private:
  void count_shard(const ServerList& shard, int increment) {
    for (const uint32_t index : shard) replica_counts_[index] += increment;
    if (!shard.empty()) leader_counts_[shard.front()] += increment;
  }

  int64_t count_same_domain(uint32_t index, const ServerList& members) const {
    const std::string& domain = servers_[index].failure_domain;
    return std::ranges::count_if(members, [&](uint32_t member) {
      return !domain.empty() && servers_[member].failure_domain == domain;
    });
  }

  std::optional<uint32_t> select_server(const ServerList& members) const {
    std::optional<std::tuple<int64_t, int, int, uint32_t>> best;
    for (uint32_t index = 0; index < servers_.size(); ++index) {
      if (!servers_[index].is_active() || std::ranges::count(members, index) != 0) continue;
      const std::tuple cost{count_same_domain(index, members),
                            members.empty() ? leader_counts_[index] : 0, replica_counts_[index],
                            index};
      if (!best || cost < *best) best = cost;
    }
    return best ? std::optional(std::get<3>(*best)) : std::nullopt;
  }

  bool move_replica(ServerList& shard, int min_source_count) {
    for (size_t position = shard.size(); position-- > 0;) {
      const uint32_t source = shard[position];
      if (replica_counts_[source] < min_source_count) continue;
      ServerList others = shard;
      std::erase(others, source);
      const uint32_t destination = select_server(others).value_or(source);
      if (std::pair(count_same_domain(destination, others), replica_counts_[destination] + 1) <
          std::pair(count_same_domain(source, others), replica_counts_[source])) {
        count_shard(shard, -1);
        shard[position] = destination;
        count_shard(shard, 1);
        return true;
      }
    }
    return false;
  }

  bool move_leader(ServerList& shard) {
    const auto best =
        std::ranges::min_element(shard, {}, [&](uint32_t index) { return leader_counts_[index]; });
    if (best == shard.end() || leader_counts_[*best] + 1 >= leader_counts_[shard.front()]) {
      return false;
    }
    count_shard(shard, -1);
    std::swap(shard.front(), *best);
    count_shard(shard, 1);
    return true;
  }

  const std::vector<ServerConfig>& servers_;
  uint32_t replica_count_;
  std::vector<ServerList> shards_;
  std::vector<int> replica_counts_;
  std::vector<int> leader_counts_;
};

}  // namespace

uint32_t count_active_servers(const std::vector<ServerConfig>& servers) {
  return std::ranges::count_if(servers, &ServerConfig::is_active);
}

uint32_t get_metadata_replica_count(const ClusterConfig& config) {
  return config.metadata_replica_count.value_or(
      std::min(count_active_servers(config.metadata_servers), kMaxDefaultReplicaCount));
}

ShardPlacement get_shard_placement(const ClusterConfig& config, ShardId shard_id) {
  if (shard_id < config.shard_placements.size()) return config.shard_placements[shard_id];
  if (shard_id >= config.shard_count) return {};
  ShardPlanner planner(config, std::vector<ServerList>(shard_id + 1));
  planner.fill_shards();
  return {.server_indices = planner.get_shards().back()};
}

std::vector<Address> list_replica_addresses(const ClusterConfig& config, ShardId shard_id) {
  std::vector<Address> addresses;
  for (const uint32_t index : get_shard_placement(config, shard_id).list_hosts()) {
    addresses.push_back(config.get_replica_address(index, shard_id));
  }
  return addresses;
}

bool is_shard_unformed(const ClusterConfig& config, ShardId shard_id) {
  return shard_id < config.shard_placements.size() &&
         config.shard_placements[shard_id].incarnation == 0;
}

void place_shards(ClusterConfig& config) {
  // Processes without a topology compute the first placement, so it is not balanced any further.
  const bool is_first_placement = config.shard_placements.empty();
  config.shard_placements.resize(config.shard_count);
  std::vector<ServerList> shards;
  shards.reserve(config.shard_count);
  for (const ShardPlacement& shard : config.shard_placements)
    shards.push_back(shard.server_indices);
  ShardPlanner planner(config, std::move(shards));
  planner.fill_shards();
  if (!is_first_placement) planner.balance_shards();
  for (ShardId shard_id = 0; shard_id < config.shard_count; ++shard_id) {
    ShardPlacement& shard = config.shard_placements[shard_id];
    ServerList previous_hosts = shard.list_hosts();
    shard.server_indices = planner.get_shards()[shard_id];
    std::erase_if(previous_hosts, [&](uint32_t index) { return shard.is_assigned(index); });
    shard.leaving_server_indices = std::move(previous_hosts);
  }
}

}  // namespace capfs
