#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/rpc_caller.h"
#include "metadata/inspection/inspection_calls.h"
#include "metadata/replica/shard_survey.h"
#include "protocol/cluster.pb.h"
#include "protocol/replica.pb.h"
#include "protocol/shard.pb.h"

namespace capfs {

struct ShardStatus : ShardSurvey {
  // Unset if no leader answered.
  std::optional<proto::GetShardStatisticsResponse> statistics;
  bool is_leader_silent = false;  // The request for `statistics` got no answer.
};

struct ClusterStatus {
  // Every shard has a leader, and the data servers accept writes.
  bool is_writable() const;
  // Returns one sentence for each reason why the cluster is not healthy. It is healthy if every
  // shard has a leader and caught-up replicas, and all data is fully replicated.
  std::vector<std::string> list_problems() const;

  // Without `is_verbose`, the length does not grow with the number of shards and servers.
  std::string format_text(bool is_verbose = false) const;
  std::string format_json() const;

  ClusterConfig config;
  std::vector<ShardStatus> shards;
  // Unset if no leader of the root shard answered.
  std::optional<proto::GetDataStatusResponse> data;
  std::vector<UnsavedFile> unsaved_files;  // Queried only if a data server is full.
};

// Above the 1 s for which a leader waits for the heartbeat of a data server before it reports.
inline constexpr Duration kStatusTimeout = 3s;

// Asks all replicas at once, and then the leaders. `timeout` applies to each call, and to the
// wait for a running election.
ClusterStatus query_cluster_status(RpcCaller& caller, Duration timeout = kStatusTimeout);

}  // namespace capfs
