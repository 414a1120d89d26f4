#include "metadata/replica/shard_survey.h"

#include <algorithm>

#include "base/shard_placement.h"

namespace capfs {
namespace {

Task<> query_replica(RpcEndpoint* endpoint, Address address, Duration timeout,
                     Result<proto::GetReplicaStatusResponse>* status) {
  auto reply = co_await endpoint->call<proto::GetReplicaStatusResponse>(
      std::move(address), proto::GetReplicaStatusRequest(), {.timeout = timeout});
  if (reply) {
    *status = std::move(reply->body);
  } else {
    *status = tl::unexpected(std::move(reply.error()));
  }
}

// A deposed leader may not have learned of the newer term yet.
void find_leader(ShardSurvey& survey) {
  for (const auto& [index, replica] : survey.replicas) {
    if (replica && replica->is_leading() &&
        (!survey.leader_index || replica->term() > survey.get_leader().term())) {
      survey.leader_index = index;
    }
  }
}

Task<> store_survey(Task<ShardSurvey> task, ShardSurvey* survey) { *survey = co_await task; }

// The leader's view lags by an election timeout, so each voter must also have answered itself.
std::optional<size_t> count_voters_above_majority(
    const ShardSurvey& survey,
    const std::function<bool(uint32_t, const proto::GetReplicaStatusResponse&)>& is_counted) {
  if (!survey.leader_index) return std::nullopt;
  size_t voter_count = 0;
  size_t remaining_count = 0;
  for (const proto::ReplicaMemberStatus& member : survey.get_leader().members()) {
    if (!member.is_voter()) continue;
    ++voter_count;
    const auto entry = survey.replicas.find(member.server_index());
    if (member.is_caught_up() && entry != survey.replicas.end() && entry->second &&
        entry->second->replica_id() == member.replica_id() &&
        !entry->second->is_waiting_after_restart() && is_counted(entry->first, *entry->second)) {
      ++remaining_count;
    }
  }
  const size_t majority_count = (voter_count / 2) + 1;
  if (remaining_count < majority_count) return std::nullopt;
  return remaining_count - majority_count;
}

}  // namespace

std::optional<size_t> ShardSurvey::count_spare_voters(
    const std::set<uint32_t>& stopping_indices) const {
  return count_voters_above_majority(*this, [&](uint32_t server_index, const auto& replica) {
    return !stopping_indices.contains(server_index) && !replica.is_replaying();
  });
}

bool ShardSurvey::has_majority() const {
  return count_voters_above_majority(*this, [](uint32_t, const auto&) { return true; }).has_value();
}

Task<ShardSurvey> survey_shard(EventLoop* loop, RpcEndpoint* endpoint, const ClusterConfig* config,
                               ShardId shard_id, Duration timeout) {
  const ShardPlacement placement = get_shard_placement(*config, shard_id);
  ShardSurvey survey;
  std::vector<Task<>> queries;
  for (const uint32_t index : placement.list_hosts()) {
    queries.push_back(query_replica(endpoint, config->get_replica_address(index, shard_id), timeout,
                                    &survey.replicas[index]));
  }
  co_await wait_for_all(*loop, std::move(queries));
  find_leader(survey);
  for (const uint32_t index : placement.leaving_server_indices) {
    const auto is_voter = [index](const proto::ReplicaMemberStatus& member) {
      return member.server_index() == index && member.is_voter();
    };
    if (!survey.leader_index || std::ranges::none_of(survey.get_leader().members(), is_voter)) {
      survey.replicas.erase(index);
    }
  }
  co_return survey;
}

Task<std::vector<ShardSurvey>> survey_shards(EventLoop* loop, RpcEndpoint* endpoint,
                                             ClusterConfig config, Duration timeout) {
  std::vector<ShardSurvey> surveys(config.shard_count);
  std::vector<Task<>> tasks;
  tasks.reserve(surveys.size());
  for (ShardId shard_id = 0; shard_id < config.shard_count; ++shard_id) {
    tasks.push_back(
        store_survey(survey_shard(loop, endpoint, &config, shard_id, timeout), &surveys[shard_id]));
  }
  co_await wait_for_all(*loop, std::move(tasks));
  co_return surveys;
}

}  // namespace capfs
