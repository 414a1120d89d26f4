#pragma once

#include "base/cluster_config.h"
#include "protocol/cluster.pb.h"
#include "protocol/topology.pb.h"
#include "rpc/leader_retry.h"

namespace capfs {

// What remains of the changes to the topology.
struct ChangeProgress {
  bool is_finished() const {
    return forming_shard_count == 0 && moving_shard_count == 0 && moving_copyset_count == 0 &&
           !is_rebalancing && draining_servers.empty();
  }

  size_t forming_shard_count = 0;
  size_t moving_shard_count = 0;
  size_t moving_copyset_count = 0;
  uint64_t remaining_move_bytes = 0;
  bool is_rebalancing = false;
  // The data servers that still have copysets or chunks to give away.
  std::vector<proto::DataServerStatus> draining_servers;
  // Why the work may not advance.
  std::vector<std::string> obstacles;
};

// The calls of an administrator. Each is repeated across leader changes for up to `timeout`. Owned
// by `loop`. The constructor's references must outlive it, and it keeps `config` current.
class Administrator {
 public:
  Administrator(EventLoop& loop, RpcEndpoint& endpoint, ClusterConfig& config, Duration timeout)
      : loop_(loop), endpoint_(endpoint), config_(config), timeout_(timeout) {}

  EventLoop& get_loop() { return loop_; }
  RpcEndpoint& get_endpoint() { return endpoint_; }
  const ClusterConfig& get_config() const { return config_; }

  // Installs the newest topology, and after a success the one with the change.
  Task<Result<void>> refresh_topology();
  Task<Result<void>> change_topology(proto::ChangeTopologyRequest request);
  Task<Result<ChangeProgress>> get_progress();
  // Returns one sentence for each reason why stopping all of `names` would interrupt the service.
  Task<Result<std::vector<std::string>>> list_stop_hazards(std::vector<std::string> names);

  // `request` must be safe to repeat.
  template <typename Response, typename Request>
  Task<Result<Response>> call_shard(ShardId shard_id, Request request) {
    LeaderClient& leader =
        leaders_.try_emplace(shard_id, endpoint_, config_, shard_id).first->second;
    return call_leader_with_retries<Response>(&loop_, &leader, std::move(request),
                                              make_retry_policy());
  }

  // Both wait for all tasks, and return the first error. The default is every shard.
  Task<Result<void>> run_concurrently(std::vector<Task<Result<void>>> tasks);
  Task<Result<void>> run_on_shards(const std::function<Task<Result<void>>(ShardId)>& make_task,
                                   std::optional<uint32_t> shard_count = std::nullopt);

 private:
  LeaderRetryPolicy make_retry_policy();
  Task<> try_fetch_topology();

  EventLoop& loop_;
  RpcEndpoint& endpoint_;
  ClusterConfig& config_;
  Duration timeout_;
  std::map<ShardId, LeaderClient> leaders_;
};

}  // namespace capfs
