// The conclusions that `capfs status` draws from a ClusterStatus, as text and as JSON.

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/text.h"
#include "cli/cluster_status.h"
#include "cli/inspection/descriptions.h"

namespace capfs {
namespace {

using Json = nlohmann::ordered_json;
using DataServerStatus = proto::DataServerStatus;

struct ReplicaSummary {
  std::string state;
  std::string problem;  // Follows the server's name. Empty for a healthy replica.
};

std::string describe_restart_wait(const ClusterConfig& config, uint32_t server_index,
                                  const proto::GetReplicaStatusResponse& replica) {
  std::vector<std::string_view> names;
  for (const uint32_t index : replica.unanswered_server_indices()) {
    if (index < config.metadata_servers.size()) {
      names.push_back(config.metadata_servers[index].name);
    }
  }
  return fmt::format(
      "has restarted, and does not vote until a majority of the group, itself excluded, has "
      "answered (no answer from: {}). Start those servers. If they are lost and this disk is not "
      "an old copy, run `capfs override-restart-wait --name {}`",
      fmt::join(names, ", "), config.metadata_servers[server_index].name);
}

ReplicaSummary summarize_replica(const ClusterConfig& config, const ShardStatus& shard,
                                 uint32_t server_index) {
  const auto& replica = shard.replicas.at(server_index);
  if (!replica) return {"unreachable", "is unreachable: " + replica.error().message};
  if (replica->role() == proto::REPLICA_ROLE_FAILED) {
    return {"failed", "has a storage error: " + replica->failure_message()};
  }
  if (replica->role() == proto::REPLICA_ROLE_JOINING) {
    return {"joining",
            "has not joined the group; it needs a leader or, in a new shard, all of its "
            "servers"};
  }
  if (replica->is_waiting_after_restart()) {
    return {"waiting", describe_restart_wait(config, server_index, *replica)};
  }
  if (shard.leader_index == server_index) return {"leader", ""};
  if (!shard.leader_index) return {"electing", ""};
  const bool is_caught_up =
      std::ranges::any_of(shard.get_leader().members(), [&](const auto& member) {
        return member.replica_id() == replica->replica_id() && member.is_voter() &&
               member.is_caught_up();
      });
  if (is_caught_up) return {"follower", ""};
  return {"catching-up", "is catching up with the leader"};
}

void add_shard_problems(const ClusterConfig& config, const ShardStatus& shard, ShardId shard_id,
                        std::vector<std::string>& problems) {
  const size_t initial_count = problems.size();
  if (!shard.leader_index) problems.push_back(fmt::format("Shard {} has no leader.", shard_id));
  for (const auto& [index, replica] : shard.replicas) {
    const std::string problem = summarize_replica(config, shard, index).problem;
    if (problem.empty()) continue;
    problems.push_back(
        fmt::format("Shard {}: {} {}.", shard_id, config.metadata_servers[index].name, problem));
  }
  if (problems.size() > initial_count) return;
  if (!shard.get_leader().is_fully_replicated()) {
    problems.push_back(fmt::format("Shard {} is changing its membership.", shard_id));
  } else if (!shard.statistics) {
    problems.push_back(fmt::format("The leader of shard {} does not serve requests.", shard_id));
  } else if (shard.statistics->is_restoring()) {
    problems.push_back(fmt::format("Shard {} is being restored.", shard_id));
  }
}

void add_data_problems(const proto::GetDataStatusResponse& data,
                       std::vector<std::string>& problems) {
  if (data.lost_chunk_count() > 0) {
    problems.push_back(fmt::format("Chunks without an intact copy: {}.", data.lost_chunk_count()));
  }
  if (!data.is_writable()) problems.emplace_back("The data servers do not accept writes.");
  if (!data.is_fully_replicated()) {
    problems.push_back(
        fmt::format("The data is not fully replicated: {} of {} copysets are degraded.",
                    data.degraded_copyset_count(), data.copyset_count()));
  }
  if (data.is_writable() && data.is_fully_replicated()) return;
  for (const DataServerStatus& server : data.servers()) {
    if (server.state() == DataServerStatus::STATE_UP && !server.is_full()) continue;
    problems.push_back(fmt::format("{} is {}{}.", server.name(), get_state_name(server),
                                   server.is_full() ? ", and its disk is full" : ""));
  }
}

bool is_collection_paused(const std::vector<ShardStatus>& shards) {
  return std::ranges::any_of(shards, [](const ShardStatus& shard) {
    return shard.statistics && shard.statistics->is_collection_paused();
  });
}

uint64_t count_incomplete_files(const std::vector<ShardStatus>& shards) {
  uint64_t file_count = 0;
  for (const ShardStatus& shard : shards) {
    if (shard.statistics) file_count += shard.statistics->incomplete_file_count();
  }
  return file_count;
}

std::string format_shard_text(const ClusterConfig& config, const ShardStatus& shard,
                              ShardId shard_id) {
  std::string text = fmt::format("\nShard {}", shard_id);
  if (const auto& statistics = shard.statistics) {
    text += fmt::format(": {} inodes, {}, {} sessions, {} capabilities", statistics->inode_count(),
                        format_bytes(statistics->allocated_bytes()), statistics->session_count(),
                        statistics->holder_count());
  }
  for (const auto& [index, replica] : shard.replicas) {
    text += fmt::format("\n  {:<12} {:<12} {}", config.metadata_servers[index].name,
                        summarize_replica(config, shard, index).state,
                        config.get_replica_address(index, shard_id).format());
  }
  return text + "\n";
}

std::string format_data_text(const ClusterConfig& config,
                             const proto::GetDataStatusResponse& data) {
  std::string text = fmt::format("\nData: {} copies of each chunk; disk losses tolerated now: {}\n",
                                 config.data_replica_count, data.tolerated_failure_count());
  for (const DataServerStatus& server : data.servers()) {
    text += fmt::format("  {:<12} {:<12} {} chunks, {} stored, {} free{}\n", server.name(),
                        get_state_name(server), server.chunk_count(),
                        format_bytes(server.stored_bytes()), format_bytes(server.available_bytes()),
                        server.is_full() ? " (full)" : "");
  }
  return text;
}

Json convert_shard_to_json(const ClusterConfig& config, const ShardStatus& shard,
                           ShardId shard_id) {
  Json json{{"shard_id", shard_id}, {"leader", nullptr}, {"replicas", Json::array()}};
  if (shard.leader_index) json["leader"] = config.metadata_servers[*shard.leader_index].name;
  for (const auto& [index, replica] : shard.replicas) {
    Json& replica_json = json["replicas"].emplace_back(
        Json{{"name", config.metadata_servers[index].name},
             {"address", config.get_replica_address(index, shard_id).format()},
             {"state", summarize_replica(config, shard, index).state}});
    if (replica) {
      replica_json.update({{"term", replica->term()},
                           {"commit_index", replica->commit_index()},
                           {"applied_index", replica->applied_index()},
                           {"snapshot_index", replica->snapshot_index()}});
    }
  }
  if (const auto& statistics = shard.statistics) {
    json.update({{"session_count", statistics->session_count()},
                 {"holder_count", statistics->holder_count()},
                 {"waiting_request_count", statistics->waiting_request_count()},
                 {"inode_count", statistics->inode_count()},
                 {"incomplete_file_count", statistics->incomplete_file_count()},
                 {"allocated_bytes", statistics->allocated_bytes()},
                 {"revoke_count", statistics->revoke_count()},
                 {"write_revoke_count", statistics->write_revoke_count()},
                 {"eviction_count", statistics->eviction_count()}});
  }
  return json;
}

Json convert_data_to_json(const proto::GetDataStatusResponse& data) {
  Json servers = Json::array();
  for (const DataServerStatus& server : data.servers()) {
    servers.push_back({{"name", server.name()},
                       {"state", get_state_name(server)},
                       {"is_full", server.is_full()},
                       {"chunk_count", server.chunk_count()},
                       {"stored_bytes", server.stored_bytes()},
                       {"available_bytes", server.available_bytes()},
                       {"total_bytes", server.total_bytes()}});
  }
  return {{"is_writable", data.is_writable()},
          {"is_fully_replicated", data.is_fully_replicated()},
          {"tolerated_failure_count", data.tolerated_failure_count()},
          {"copyset_count", data.copyset_count()},
          {"degraded_copyset_count", data.degraded_copyset_count()},
          {"lost_chunk_count", data.lost_chunk_count()},
          {"servers", std::move(servers)}};
}

}  // namespace

std::vector<std::string> ClusterStatus::list_problems() const {
  std::vector<std::string> problems;
  for (ShardId shard_id = 0; shard_id < shards.size(); ++shard_id) {
    add_shard_problems(config, shards[shard_id], shard_id, problems);
  }
  if (data) {
    add_data_problems(*data, problems);
  } else {
    problems.emplace_back("The state of the data servers is unknown: shard 0 did not report it.");
  }
  return problems;
}

std::string ClusterStatus::format_text() const {
  const std::vector<std::string> problems = list_problems();
  std::string_view summary = is_writable() ? "degraded, but accepts writes" : "not writable";
  if (problems.empty()) summary = "healthy";
  std::string text = fmt::format("The cluster {} is {}.\n", config.cluster_id, summary);
  for (const std::string& problem : problems) text += fmt::format("  {}\n", problem);
  if (is_collection_paused(shards))
    text += "No chunk is deleted until `capfs collection resume`.\n";
  if (const uint64_t file_count = count_incomplete_files(shards); file_count > 0) {
    text += fmt::format(
        "Incomplete files: {}. They lost buffered writes; replace them or run `capfs recover`.\n",
        file_count);
  }
  for (ShardId shard_id = 0; shard_id < shards.size(); ++shard_id) {
    text += format_shard_text(config, shards[shard_id], shard_id);
  }
  return data ? text + format_data_text(config, *data) : text;
}

std::string ClusterStatus::format_json() const {
  const std::vector<std::string> problems = list_problems();
  Json json{{"cluster_id", config.cluster_id},
            {"is_healthy", problems.empty()},
            {"is_writable", is_writable()},
            {"problems", problems},
            {"incomplete_file_count", count_incomplete_files(shards)},
            {"is_collection_paused", is_collection_paused(shards)},
            {"shards", Json::array()},
            {"data", data ? convert_data_to_json(*data) : Json()}};
  for (ShardId shard_id = 0; shard_id < shards.size(); ++shard_id) {
    json["shards"].push_back(convert_shard_to_json(config, shards[shard_id], shard_id));
  }
  return json.dump(2, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace) + "\n";
}

}  // namespace capfs
