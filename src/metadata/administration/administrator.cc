#include "metadata/administration/administrator.h"

#include <algorithm>
#include <array>
#include <set>

#include "base/text.h"
#include "metadata/replica/shard_survey.h"
#include "rpc/topology/topology.h"

namespace capfs {
namespace {

constexpr Duration kCallTimeout = 5s;
constexpr Duration kRetryDelay = 100ms;
constexpr Duration kSurveyTimeout = 2s;

void add_data_progress(const ClusterConfig& config, const proto::GetDataStatusResponse& data,
                       ChangeProgress& progress) {
  progress.moving_copyset_count = data.moving_copyset_count();
  progress.remaining_move_bytes = data.remaining_move_bytes();
  progress.is_rebalancing = data.balanced_generation() < config.rebalance_generation;
  for (const proto::DataServerStatus& status : data.servers()) {
    const auto server = std::ranges::find(config.data_servers, status.name(), &ServerConfig::name);
    if (server == config.data_servers.end()) continue;
    if (!server->is_active()) {
      if (!status.is_drained()) progress.draining_servers.push_back(status);
      if (status.unmovable_copyset_count() > 0) {
        progress.obstacles.push_back(fmt::format(
            "no destination has room for {} copysets of {}, the largest of {} bytes",
            status.unmovable_copyset_count(), status.name(), status.max_unmovable_copyset_bytes()));
      }
    } else if (status.state() == proto::DataServerStatus::STATE_DOWN || status.is_full()) {
      progress.obstacles.push_back(
          fmt::format("{} is {}", status.name(), status.is_full() ? "full" : "down"));
    }
  }
  if (data.lost_chunk_count() > 0) {
    progress.obstacles.push_back(fmt::format("{} chunks are lost", data.lost_chunk_count()));
  }
}

Task<> record_first_error(Task<Result<void>> task, Result<void>* first_error) {
  Result<void> result = co_await task;
  if (*first_error) *first_error = std::move(result);
}

}  // namespace

Task<Result<void>> Administrator::run_concurrently(std::vector<Task<Result<void>>> tasks) {
  Result<void> first_error;
  std::vector<Task<>> recorders;
  recorders.reserve(tasks.size());
  for (auto& task : tasks) recorders.push_back(record_first_error(std::move(task), &first_error));
  co_await wait_for_all(loop_, std::move(recorders));
  co_return first_error;
}

Task<Result<void>> Administrator::run_on_shards(
    const std::function<Task<Result<void>>(ShardId)>& make_task,
    std::optional<uint32_t> shard_count) {
  std::vector<Task<Result<void>>> tasks;
  while (tasks.size() < shard_count.value_or(config_.shard_count))
    tasks.push_back(make_task(tasks.size()));
  return run_concurrently(std::move(tasks));
}

LeaderRetryPolicy Administrator::make_retry_policy() {
  const auto is_transient = [](const Error& error) {
    return !LeaderClient::is_from_leader(error) || error.code == ErrorCode::kBusy;
  };
  return {.timeout = timeout_,
          .call_timeout = kCallTimeout,
          .retry_delay = kRetryDelay,
          .is_hedged = true,
          .is_transient = is_transient,
          .prepare_retry = [this] { return try_fetch_topology(); }};
}

Task<> Administrator::try_fetch_topology() {
  std::ignore = co_await fetch_topology(&loop_, &endpoint_, &config_, kSurveyTimeout);
}

Task<Result<void>> Administrator::refresh_topology() {
  CAPFS_CO_ASSIGN_OR_RETURN(const auto response, co_await call_shard<proto::GetTopologyResponse>(
                                                     kRootShardId, proto::GetTopologyRequest()));
  co_return install_topology(response.topology(), config_);
}

Task<Result<void>> Administrator::change_topology(proto::ChangeTopologyRequest request) {
  CAPFS_CO_ASSIGN_OR_RETURN(const auto response, co_await call_shard<proto::ChangeTopologyResponse>(
                                                     kRootShardId, std::move(request)));
  co_return install_topology(response.topology(), config_);
}

Task<Result<ChangeProgress>> Administrator::get_progress() {
  CAPFS_CO_RETURN_IF_ERROR(co_await refresh_topology());
  CAPFS_CO_ASSIGN_OR_RETURN(const auto data, co_await call_shard<proto::GetDataStatusResponse>(
                                                 kRootShardId, proto::GetDataStatusRequest()));
  const ClusterConfig config = config_;
  ChangeProgress progress;
  add_data_progress(config, data, progress);
  progress.forming_shard_count = config.shard_count - config.get_placement_shard_count();
  const auto surveys = co_await survey_shards(&loop_, &endpoint_, config, kSurveyTimeout);
  std::set<uint32_t> silent_indices;
  for (ShardId shard_id = 0; shard_id < config.get_placement_shard_count(); ++shard_id) {
    const ShardSurvey& survey = surveys[shard_id];
    const ShardPlacement& placement = config.shard_placements[shard_id];
    // A shard that only gains replicas has no leaving server.
    if (!survey.leader_index)
      progress.obstacles.push_back(fmt::format("shard {} has no leader", shard_id));
    const bool lacks_voters =
        !survey.leader_index ||
        std::cmp_less(std::ranges::count_if(survey.get_leader().members(),
                                            &proto::ReplicaMemberStatus::is_voter),
                      placement.server_indices.size());
    if (!placement.leaving_server_indices.empty() || lacks_voters) ++progress.moving_shard_count;
  }
  for (const ShardSurvey& survey : surveys) {
    for (const auto& [index, replica] : survey.replicas) {
      if (!replica) silent_indices.insert(index);
    }
  }
  for (const uint32_t index : silent_indices) {
    progress.obstacles.push_back(
        fmt::format("{} does not run all its replicas", config.metadata_servers[index].name));
  }
  co_return progress;
}

Task<Result<std::vector<std::string>>> Administrator::list_stop_hazards(
    std::vector<std::string> names) {
  CAPFS_CO_RETURN_IF_ERROR(co_await refresh_topology());
  const ClusterConfig config = config_;
  std::set<uint32_t> metadata_indices;
  proto::GetDataStatusRequest request;
  for (const std::string& name : names) {
    const auto server = std::ranges::find(config.metadata_servers, name, &ServerConfig::name);
    if (server != config.metadata_servers.end()) {
      metadata_indices.insert(server - config.metadata_servers.begin());
    } else if (std::ranges::count(config.data_servers, name, &ServerConfig::name) != 0) {
      request.add_stopping_server_names(name);
    } else {
      co_return make_error(ErrorCode::kNotFound, "the cluster has no server \"{}\"",
                           escape_bytes(name));
    }
  }
  std::vector<std::string> hazards;
  const auto surveys = co_await survey_shards(&loop_, &endpoint_, config, kSurveyTimeout);
  for (ShardId shard_id = 0; shard_id < config.shard_count; ++shard_id) {
    const ShardPlacement& placement = config.shard_placements[shard_id];
    if (std::ranges::any_of(metadata_indices,
                            [&](uint32_t index) { return placement.is_host(index); }) &&
        !surveys[shard_id].count_spare_voters(metadata_indices)) {
      hazards.push_back(
          fmt::format("Shard {} would have no majority of up-to-date replicas.", shard_id));
    }
  }
  CAPFS_CO_ASSIGN_OR_RETURN(const auto data, co_await call_shard<proto::GetDataStatusResponse>(
                                                 kRootShardId, std::move(request)));
  if (data.endangered_copyset_count() > 0) {
    hazards.push_back(fmt::format("{} copysets would have no majority of up-to-date members.",
                                  data.endangered_copyset_count()));
  }
  co_return hazards;
}

}  // namespace capfs
