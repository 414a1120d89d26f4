#include "cli/cluster_status.h"

#include <algorithm>
#include <utility>

namespace capfs {
namespace {

constexpr Duration kElectionPollInterval = 50ms;
constexpr uint32_t kMaxUnsavedFileCount = 3;

bool can_elect_leader(const ShardStatus& shard) {
  const auto voter_count = std::ranges::count_if(shard.replicas, [](const auto& entry) {
    const auto& replica = entry.second;
    return replica && !replica->is_waiting_after_restart() &&
           replica->role() != proto::REPLICA_ROLE_JOINING &&
           replica->role() != proto::REPLICA_ROLE_FAILED;
  });
  return std::cmp_greater(2 * voter_count, shard.replicas.size());
}

class StatusQuery {
 public:
  StatusQuery(RpcCaller& caller, Duration timeout) : caller_(caller), timeout_(timeout) {}

  Task<ClusterStatus> query_cluster() {
    status_.config = caller_.get_config();
    status_.shards.resize(status_.config.shard_count);
    std::vector<Task<>> queries;
    queries.reserve(status_.shards.size());
    for (ShardId shard_id = 0; shard_id < status_.shards.size(); ++shard_id) {
      queries.push_back(query_shard(shard_id));
    }
    co_await wait_for_all(caller_.get_loop(), std::move(queries));
    co_return std::move(status_);
  }

 private:
  template <typename Response, typename Request>
  Task<Result<Response>> call_replica(ShardId shard_id, uint32_t server_index) {
    CAPFS_CO_ASSIGN_OR_RETURN(Reply<Response> reply,
                              co_await caller_.get_endpoint().call<Response>(
                                  status_.config.get_replica_address(server_index, shard_id),
                                  Request(), {.timeout = timeout_}));
    co_return std::move(reply.body);
  }

  // A change of leader is routine, so its outcome is reported and not its progress.
  Task<> query_shard(ShardId shard_id) {
    EventLoop& loop = caller_.get_loop();
    const TimePoint deadline = loop.get_time() + timeout_;
    const ShardStatus& shard = status_.shards[shard_id];
    while (true) {
      co_await sample_shard(shard_id);
      const bool is_complete = shard.statistics && (shard_id != kRootShardId || status_.data);
      if (is_complete || !can_elect_leader(shard) || loop.get_time() >= deadline) co_return;
      co_await sleep_for(loop, kElectionPollInterval);
    }
  }

  Task<> sample_shard(ShardId shard_id) {
    ShardStatus& shard = status_.shards[shard_id] = {
        co_await survey_shard(&caller_.get_loop(), &caller_.get_endpoint(), &status_.config,
                              shard_id, timeout_),
        std::nullopt};
    if (!shard.leader_index) co_return;

    auto statistics =
        co_await call_replica<proto::GetShardStatisticsResponse, proto::GetShardStatisticsRequest>(
            shard_id, *shard.leader_index);
    shard.is_leader_silent =
        has_error(statistics, ErrorCode::kTimeout) || has_error(statistics, ErrorCode::kOverloaded);
    if (statistics) shard.statistics = std::move(*statistics);
    if (shard_id != kRootShardId) co_return;
    auto data = co_await call_replica<proto::GetDataStatusResponse, proto::GetDataStatusRequest>(
        shard_id, *shard.leader_index);
    if (data) status_.data = std::move(*data);
  }

  RpcCaller& caller_;
  Duration timeout_;
  ClusterStatus status_;
};

}  // namespace

bool ClusterStatus::is_writable() const {
  for (const ShardStatus& shard : shards) {
    if (!shard.leader_index) return false;
  }
  return data && data->is_writable();
}

ClusterStatus query_cluster_status(RpcCaller& caller, Duration timeout) {
  std::ignore = caller.reload_config();  // Without a topology, the file's servers are reported.
  StatusQuery query(caller, timeout);
  ClusterStatus status = run_task_and_wait(caller.get_loop(), query.query_cluster());
  if (status.data &&
      std::ranges::any_of(status.data->servers(), &proto::DataServerStatus::is_full)) {
    Administrator administrator(caller.get_loop(), caller.get_endpoint(),
                                caller.get_mutable_config(), timeout);
    status.unsaved_files = run_task_and_wait(
        caller.get_loop(), list_unsaved_files(&administrator, kMaxUnsavedFileCount));
  }
  return status;
}

}  // namespace capfs
