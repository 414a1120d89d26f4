#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/cluster_config.h"
#include "protocol/replica.pb.h"
#include "rpc/endpoint.h"

namespace capfs {

// What the assigned servers of one shard report, and its leaving servers while one of them leads.
struct ShardSurvey {
  // Requires `leader_index`.
  const proto::GetReplicaStatusResponse& get_leader() const {
    return *replicas.at(leader_index.value());
  }
  // Returns how many more up-to-date voters may fail, after those on `stopping_indices`, with a
  // majority left. Returns nullopt if there is no leader or no such majority.
  std::optional<size_t> count_spare_voters(const std::set<uint32_t>& stopping_indices = {}) const;
  // True if the leader can commit. For that, a voter need not have applied its log.
  bool has_majority() const;

  // By server index.
  std::map<uint32_t, Result<proto::GetReplicaStatusResponse>> replicas;
  std::optional<uint32_t> leader_index;
};

// Asks all replicas at once. `config` must outlive the task.
Task<ShardSurvey> survey_shard(EventLoop* loop, RpcEndpoint* endpoint, const ClusterConfig* config,
                               ShardId shard_id, Duration timeout);
// Surveys all shards at once. Returns the surveys by shard ID.
Task<std::vector<ShardSurvey>> survey_shards(EventLoop* loop, RpcEndpoint* endpoint,
                                             ClusterConfig config, Duration timeout);

}  // namespace capfs
