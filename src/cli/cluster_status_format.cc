// The conclusions that `capfs status` draws from a ClusterStatus, as text and as JSON.

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/text.h"
#include "cli/cluster_status.h"
#include "cli/inspection/descriptions.h"
#include "protocol/trash.h"

namespace capfs {
namespace {

using Json = nlohmann::ordered_json;
using DataServerStatus = proto::DataServerStatus;

constexpr size_t kMaxListedServerCount = 8;
constexpr size_t kMaxPrintedProblemCount = 20;

struct ReplicaSummary {
  std::string state;
  std::string problem;  // Follows the server's name. Empty for a healthy replica.
};

// True if the server with `server_index` runs a replica that is no member for `replica`.
bool has_lost_member(const ShardStatus& shard, uint32_t server_index,
                     const proto::GetReplicaStatusResponse& replica) {
  const auto other = shard.replicas.find(server_index);
  return other != shard.replicas.end() && other->second &&
         other->second->role() != proto::REPLICA_ROLE_FAILED &&
         std::ranges::count(replica.members(), other->second->replica_id(),
                            &proto::ReplicaMemberStatus::replica_id) == 0;
}

std::string describe_restart_wait(const ClusterConfig& config, const ShardStatus& shard,
                                  uint32_t server_index,
                                  const proto::GetReplicaStatusResponse& replica) {
  std::vector<std::string> names;
  bool has_stopped_server = false;
  for (const uint32_t index : replica.unanswered_server_indices()) {
    if (index >= config.metadata_servers.size()) continue;
    names.push_back(config.metadata_servers[index].name);
    if (has_lost_member(shard, index, replica)) {
      names.back() += ", which runs but has lost its replica";
    } else {
      has_stopped_server = true;
    }
  }
  return fmt::format(
      "has restarted, and does not vote until enough other replicas have "
      "answered (no answer from: {}). {} this disk is not "
      "an old copy, run `capfs override-restart-wait --name {}`",
      fmt::join(names, ", "),
      has_stopped_server || names.empty() ? "Start those servers. If they are lost and" : "If",
      config.metadata_servers[server_index].name);
}

ReplicaSummary summarize_replica(const ClusterConfig& config, const ShardStatus& shard,
                                 uint32_t server_index) {
  const auto& replica = shard.replicas.at(server_index);
  if (has_error(replica, ErrorCode::kTimeout)) {
    return {"silent", "did not answer; it is overloaded, paused, disconnected or powered off"};
  }
  if (has_error(replica, ErrorCode::kOverloaded)) return {"overloaded", "is overloaded"};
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
    return {"waiting", describe_restart_wait(config, shard, server_index, *replica)};
  }
  if (shard.leader_index == server_index) return {"leader", ""};
  if (!shard.leader_index) return {"electing", ""};
  const bool is_caught_up =
      std::ranges::any_of(shard.get_leader().members(), [&](const auto& member) {
        return member.replica_id() == replica->replica_id() && member.is_voter() &&
               member.is_caught_up();
      });
  if (!is_caught_up) return {"catching-up", "is catching up with the leader"};
  if (replica->is_replaying()) return {"catching-up", "is still applying its log"};
  return {"follower", ""};
}

// True if a replica that may be running has not reported its state.
bool has_silent_replica(const ShardStatus& shard) {
  return std::ranges::any_of(shard.replicas, [](const auto& entry) {
    return has_error(entry.second, ErrorCode::kTimeout) ||
           has_error(entry.second, ErrorCode::kOverloaded);
  });
}

bool is_leader_unknown(const ShardStatus& shard) {
  return !shard.leader_index && has_silent_replica(shard);
}

bool is_shard_unavailable(const ShardStatus& shard) {
  return !shard.has_majority() && !has_silent_replica(shard);
}

// True if only missing answers keep the cluster from counting as writable.
bool is_writability_unknown(const ClusterStatus& status) {
  const auto is_silent = [](const ShardStatus& shard) {
    return is_leader_unknown(shard) || shard.is_leader_silent;
  };
  const auto has_leader = [](const ShardStatus& shard) { return shard.leader_index.has_value(); };
  return !status.is_writable() && (!status.data || status.data->is_writable()) &&
         std::ranges::none_of(status.shards, is_shard_unavailable) &&
         (std::ranges::any_of(status.shards, is_silent) ||
          std::ranges::all_of(status.shards, has_leader));
}

// Returns "Shard 3" or "Shards 0-5".
std::string format_shard_subject(const std::vector<ShardId>& shard_ids) {
  return "S" + format_shard_ids(shard_ids).substr(1);
}

// The shards that have the same problem share one sentence.
void add_shard_problems(const ClusterConfig& config, const std::vector<ShardStatus>& shards,
                        std::vector<std::string>& problems) {
  struct ReplicaProblem {
    std::string text;  // Of the first shard.
    std::vector<ShardId> shard_ids;
  };
  std::vector<ShardId> leaderless_ids;
  std::map<std::pair<uint32_t, std::string>, ReplicaProblem> replica_problems;
  std::map<std::string_view, std::vector<ShardId>> other_problems;
  for (ShardId shard_id = 0; shard_id < shards.size(); ++shard_id) {
    const ShardStatus& shard = shards[shard_id];
    bool has_problem = !shard.leader_index;
    if (is_leader_unknown(shard)) {
      other_problems["the leader is unknown, because a server did not answer"].push_back(shard_id);
    } else if (has_problem) {
      leaderless_ids.push_back(shard_id);
    }
    for (const auto& [index, replica] : shard.replicas) {
      const auto [state, text] = summarize_replica(config, shard, index);
      if (text.empty()) continue;
      has_problem = true;
      replica_problems.try_emplace({index, state}, ReplicaProblem{.text = text})
          .first->second.shard_ids.push_back(shard_id);
    }
    if (shard.is_leader_silent) {
      other_problems["the leader did not answer"].push_back(shard_id);
    } else if (shard.leader_index && !shard.statistics) {
      other_problems["the leader does not serve requests"].push_back(shard_id);
    } else if (!has_problem && !shard.get_leader().is_fully_replicated()) {
      other_problems["the membership is changing"].push_back(shard_id);
    } else if (shard.statistics && shard.statistics->is_restoring()) {
      other_problems["a restore is in progress"].push_back(shard_id);
    } else if (shard.statistics && shard.statistics->lacks_creation_token()) {
      other_problems["mounts wait for the creation token or a restore (see the leader's log)"]
          .push_back(shard_id);
    }
  }
  if (!leaderless_ids.empty()) {
    problems.push_back(fmt::format("{} {} no leader.", format_shard_subject(leaderless_ids),
                                   leaderless_ids.size() == 1 ? "has" : "have"));
  }
  for (const auto& [key, problem] : replica_problems) {
    problems.push_back(fmt::format("{}: {} {}.", format_shard_subject(problem.shard_ids),
                                   config.metadata_servers[key.first].name, problem.text));
  }
  for (const auto& [text, shard_ids] : other_problems) {
    problems.push_back(fmt::format("{}: {}.", format_shard_subject(shard_ids), text));
  }
}

// Returns the names of the servers in each state. "full" is a state of its own.
std::map<std::string_view, std::vector<std::string>> group_data_servers(
    const proto::GetDataStatusResponse& data) {
  std::map<std::string_view, std::vector<std::string>> names;
  for (const DataServerStatus& server : data.servers()) {
    const bool is_full = server.is_full() && server.state() == DataServerStatus::STATE_UP;
    names[is_full ? "full" : get_state_name(server)].push_back(server.name());
  }
  return names;
}

// Returns a sentence for each state other than "up".
std::vector<std::string> describe_impaired_servers(const proto::GetDataStatusResponse& data) {
  std::vector<std::string> sentences;
  for (auto& [state, names] : group_data_servers(data)) {
    if (state == "up") continue;
    const size_t server_count = names.size();
    names.resize(std::min(server_count, kMaxListedServerCount));
    sentences.push_back(fmt::format("{} {} {}.", format_list(names, server_count),
                                    server_count == 1 ? "is" : "are", state));
  }
  return sentences;
}

bool is_data_healthy(const proto::GetDataStatusResponse& data) {
  return data.is_writable() && data.is_fully_replicated();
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
  if (!is_data_healthy(data)) {
    std::ranges::move(describe_impaired_servers(data), std::back_inserter(problems));
  }
}

bool is_short_of_space(const proto::GetDataStatusResponse& data) {
  uint64_t total_bytes = 0;
  uint64_t available_bytes = 0;
  for (const DataServerStatus& server : data.servers()) {
    if (server.is_draining()) continue;
    if (server.is_full()) return true;
    total_bytes += server.total_bytes();
    available_bytes += server.available_bytes();
  }
  return count_missing_bytes(total_bytes, available_bytes) > 0;
}

bool is_collection_paused(const std::vector<ShardStatus>& shards) {
  return std::ranges::any_of(shards, [](const ShardStatus& shard) {
    return shard.statistics && shard.statistics->is_collection_paused();
  });
}

struct MetadataSummary {
  std::vector<ShardId> unanswered_shard_ids;
  std::vector<ShardId> overloaded_shard_ids;
  // The next six are sums over the shards that answered.
  uint64_t inode_count = 0;
  uint64_t allocated_bytes = 0;
  uint64_t waiting_request_count = 0;
  uint64_t incomplete_file_count = 0;
  uint64_t trash_entry_count = 0;
  uint64_t trash_bytes = 0;
  // Of the weakest shard. Unset if one is unavailable.
  std::optional<size_t> tolerated_failure_count = SIZE_MAX;
};

MetadataSummary summarize_metadata(const std::vector<ShardStatus>& shards) {
  MetadataSummary summary;
  for (ShardId shard_id = 0; shard_id < shards.size(); ++shard_id) {
    const ShardStatus& shard = shards[shard_id];
    std::optional<size_t> spare_count;
    if (shard.has_majority()) spare_count = shard.count_spare_voters().value_or(0);
    summary.tolerated_failure_count = std::min(summary.tolerated_failure_count, spare_count);
    if (!shard.statistics) {
      summary.unanswered_shard_ids.push_back(shard_id);
      continue;
    }
    if (shard.statistics->is_overloaded()) summary.overloaded_shard_ids.push_back(shard_id);
    summary.inode_count += shard.statistics->inode_count();
    summary.allocated_bytes += shard.statistics->allocated_bytes();
    summary.waiting_request_count += shard.statistics->waiting_request_count();
    summary.incomplete_file_count += shard.statistics->incomplete_file_count();
    summary.trash_entry_count += shard.statistics->trash_entry_count();
    summary.trash_bytes += shard.statistics->trash_bytes();
  }
  return summary;
}

std::string format_metadata_summary(const ClusterStatus& status, const MetadataSummary& summary) {
  std::set<uint32_t> server_indices;
  for (const ShardStatus& shard : status.shards) {
    for (const auto& [index, replica] : shard.replicas) server_indices.insert(index);
  }
  std::string text =
      fmt::format("\nMetadata: {} on {}.\n", format_count(status.shards.size(), "shard"),
                  format_count(server_indices.size(), "server"));
  if (std::ranges::any_of(status.shards, is_shard_unavailable)) {
    text += "  A shard is unavailable: it has no leader with a majority of up-to-date replicas.\n";
  } else if (!summary.tolerated_failure_count) {
    text += "  A shard may be unavailable: too few of its servers answered.\n";
  } else if (*summary.tolerated_failure_count == 0) {
    text += "  One more server failure can make a shard unavailable.\n";
  } else {
    text += fmt::format("  Every shard stays available through {}.\n",
                        format_count(*summary.tolerated_failure_count, "more server failure"));
  }
  if (summary.unanswered_shard_ids.size() == status.shards.size()) return text;
  if (!summary.unanswered_shard_ids.empty()) {
    text += fmt::format("  Without {}, which did not answer:",
                        format_shard_ids(summary.unanswered_shard_ids));
  }
  return text + fmt::format("{}{} with {}; {}{}.\n",
                            summary.unanswered_shard_ids.empty() ? "  " : " ",
                            format_count(summary.inode_count, "inode"),
                            format_bytes(summary.allocated_bytes),
                            format_count(summary.waiting_request_count, "waiting request"),
                            summary.waiting_request_count == 0 ? "" : " (see `capfs top`)");
}

std::string format_data_summary(const ClusterConfig& config,
                                const proto::GetDataStatusResponse& data) {
  const uint32_t replica_count =
      data.replica_count() == 0 ? config.data_replica_count : data.replica_count();
  std::string text =
      fmt::format("\nData: {} of each chunk, on {}.\n", format_count(replica_count, "replica"),
                  format_count(data.servers_size(), "server"));
  if (data.lost_chunk_count() > 0) {
    text += "  Some chunks have no intact replica; see `capfs fsck`.\n";
  } else if (data.tolerated_failure_count() == 0) {
    text += "  The loss of one more disk can lose data.\n";
  } else {
    text += fmt::format("  Every chunk survives the loss of {}.\n",
                        format_count(data.tolerated_failure_count(), "more disk"));
  }
  uint64_t stored_bytes = 0;
  uint64_t available_bytes = 0;
  bool is_partial = false;
  for (const DataServerStatus& server : data.servers()) {
    stored_bytes += server.stored_bytes();
    if (!server.is_draining()) available_bytes += server.available_bytes();
    is_partial |= server.state() == DataServerStatus::STATE_DOWN;
  }
  text += fmt::format("  The servers{} store {} and have {} free.\n", is_partial ? " that run" : "",
                      format_bytes(stored_bytes), format_bytes(available_bytes));
  // Otherwise these are among the problems.
  if (is_data_healthy(data)) {
    for (const std::string& sentence : describe_impaired_servers(data))
      text += "  " + sentence + "\n";
  }
  return text;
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

std::string format_scrub_age(const DataServerStatus& server) {
  if (!server.has_scrub_age_seconds()) return "";
  const std::chrono::duration<double> age(server.scrub_age_seconds());
  return fmt::format(", scrubbed {:.1f} h ago", age / 1h);
}

std::string format_data_text(const proto::GetDataStatusResponse& data) {
  std::string text = "\nData servers\n";
  for (const DataServerStatus& server : data.servers()) {
    text += fmt::format("  {:<12} {:<12} {} chunks, {} stored, {} free{}{}\n", server.name(),
                        get_state_name(server), server.chunk_count(),
                        format_bytes(server.stored_bytes()), format_bytes(server.available_bytes()),
                        server.is_full() ? " (full)" : "", format_scrub_age(server));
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
    json.update({{"is_overloaded", statistics->is_overloaded()},
                 {"session_count", statistics->session_count()},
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
    servers.push_back(
        {{"name", server.name()},
         {"state", get_state_name(server)},
         {"is_full", server.is_full()},
         {"chunk_count", server.chunk_count()},
         {"stored_bytes", server.stored_bytes()},
         {"available_bytes", server.available_bytes()},
         {"total_bytes", server.total_bytes()},
         {"scrub_age_seconds",
          server.has_scrub_age_seconds() ? Json(server.scrub_age_seconds()) : Json()}});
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
  add_shard_problems(config, shards, problems);
  if (data) {
    add_data_problems(*data, problems);
  } else {
    problems.emplace_back("The state of the data servers is unknown: shard 0 did not report it.");
  }
  return problems;
}

std::string ClusterStatus::format_text(bool is_verbose) const {
  const std::vector<std::string> problems = list_problems();
  std::string_view summary = is_writable() ? "degraded, but accepts writes" : "not writable";
  if (is_writability_unknown(*this))
    summary = "in an unknown state, because servers did not answer";
  const MetadataSummary metadata = summarize_metadata(shards);
  if (problems.empty()) summary = "healthy";
  std::string text = fmt::format("The cluster {} is {}.\n", config.cluster_id, summary);
  for (size_t index = 0; index < problems.size(); ++index) {
    if (index == kMaxPrintedProblemCount && !is_verbose) {
      text += fmt::format("  And {} more; see --verbose.\n", problems.size() - index);
      break;
    }
    text += fmt::format("  {}\n", problems[index]);
  }
  if (is_collection_paused(shards))
    text += "No chunk is deleted until `capfs collection resume`.\n";
  if (const auto& shard_ids = metadata.overloaded_shard_ids; !shard_ids.empty()) {
    text += fmt::format("{} {} overloaded, so requests wait; see `capfs top`.\n",
                        format_shard_subject(shard_ids), shard_ids.size() == 1 ? "is" : "are");
  }
  if (metadata.incomplete_file_count > 0) {
    text += fmt::format(
        "Incomplete files: {}{}. They lost buffered writes; replace them or run `capfs recover`.\n",
        metadata.unanswered_shard_ids.empty() ? "" : "at least ", metadata.incomplete_file_count);
  }
  if (metadata.trash_entry_count > 0 && data && is_short_of_space(*data)) {
    text += fmt::format(
        "Space is short, and the trash has about {} in {}; run `capfs trash purge PATH`, or add "
        "data servers.\n",
        format_bytes(metadata.trash_bytes), format_count(metadata.trash_entry_count, "removal"));
  }
  for (const UnsavedFile& file : unsaved_files) {
    text += fmt::format(
        "{} ({}) has writes of {} that wait for space; remove or truncate it, or see `capfs "
        "usage`.\n",
        escape_bytes(file.path), format_bytes(file.size), escape_bytes(file.client_name));
  }
  text += format_metadata_summary(*this, metadata);
  if (data) text += format_data_summary(config, *data);
  if (!is_verbose) return text;
  for (ShardId shard_id = 0; shard_id < shards.size(); ++shard_id) {
    text += format_shard_text(config, shards[shard_id], shard_id);
  }
  return data ? text + format_data_text(*data) : text;
}

std::string ClusterStatus::format_json() const {
  const std::vector<std::string> problems = list_problems();
  const MetadataSummary metadata = summarize_metadata(shards);
  const auto convert_total = [&](uint64_t sum) {
    return metadata.unanswered_shard_ids.empty() ? Json(sum) : Json();
  };
  Json json{{"cluster_id", config.cluster_id},
            {"is_healthy", problems.empty()},
            {"is_writable", is_writable()},
            {"problems", problems},
            {"unanswered_shard_ids", metadata.unanswered_shard_ids},
            {"incomplete_file_count", convert_total(metadata.incomplete_file_count)},
            {"trash_entry_count", convert_total(metadata.trash_entry_count)},
            {"trash_bytes", convert_total(metadata.trash_bytes)},
            {"is_collection_paused", is_collection_paused(shards)},
            {"unsaved_files", Json::array()},
            {"metadata",
             {{"is_available", metadata.tolerated_failure_count.has_value()},
              {"tolerated_failure_count", metadata.tolerated_failure_count.value_or(0)},
              {"inode_count", convert_total(metadata.inode_count)},
              {"allocated_bytes", convert_total(metadata.allocated_bytes)},
              {"waiting_request_count", convert_total(metadata.waiting_request_count)}}},
            {"shards", Json::array()},
            {"data", data ? convert_data_to_json(*data) : Json()}};
  for (ShardId shard_id = 0; shard_id < shards.size(); ++shard_id) {
    json["shards"].push_back(convert_shard_to_json(config, shards[shard_id], shard_id));
  }
  for (const UnsavedFile& file : unsaved_files) {
    json["unsaved_files"].push_back({{"path", escape_bytes(file.path)},
                                     {"client", escape_bytes(file.client_name)},
                                     {"size", file.size}});
  }
  return json.dump(2, ' ', /*ensure_ascii=*/true, Json::error_handler_t::replace) + "\n";
}

}  // namespace capfs
