#include "metadata/cluster_map/data_status.h"

#include <algorithm>
#include <optional>

#include "metadata/cluster_map/map_planner.h"

namespace capfs {
namespace {

const proto::CopysetReport& find_report(const proto::HeartbeatResponse& response,
                                        CopysetId copyset_id) {
  const auto report =
      std::ranges::find(response.copysets(), copyset_id, &proto::CopysetReport::copyset_id);
  return report == response.copysets().end() ? proto::CopysetReport::default_instance() : *report;
}

proto::DataServerStatus make_server_status(const proto::DataServerEntry& server,
                                           const proto::HeartbeatResponse* response) {
  proto::DataServerStatus status;
  status.set_name(server.name());
  status.set_is_draining(!is_in_service(server));
  if (response == nullptr) return status;
  const bool is_registered = server.is_up() && server.boot_id() == response->boot_id();
  status.set_state(is_registered ? proto::DataServerStatus::STATE_UP
                                 : proto::DataServerStatus::STATE_RECOVERING);
  status.set_total_bytes(response->total_bytes());
  status.set_available_bytes(response->available_bytes());
  status.set_retained_garbage_bytes(response->retained_garbage_bytes());
  status.set_chunk_count(response->chunk_count());
  status.set_stored_bytes(response->stored_bytes());
  status.set_is_full(response->is_full());
  if (response->has_scrub_age_seconds())
    status.set_scrub_age_seconds(response->scrub_age_seconds());
  return status;
}

struct CopysetHealth {
  int up_count = 0;
  int member_count = 0;    // This and the next two exclude the incoming member of a move.
  int replica_count = 0;   // Members that have every chunk that they should have.
  int complete_count = 0;  // Replicas that have also compared with the newest member.
  int stopping_count = 0;
  int stopping_replica_count = 0;
  bool has_room = true;
  uint64_t lost_chunk_count = 0;
};

// Also marks the members that are not complete as recovering.
CopysetHealth assess_copyset(const proto::Copyset& copyset, CopysetId copyset_id,
                             HeartbeatResponses responses, const std::vector<bool>& is_stopping,
                             proto::GetDataStatusResponse& status) {
  CopysetHealth health;
  uint64_t latest_join_epoch = 0;
  for (const proto::CopysetMember& member : copyset.members()) {
    if (member.has_source_server_index()) continue;
    ++health.member_count;
    health.stopping_count += is_stopping[member.server_index()] ? 1 : 0;
    latest_join_epoch = std::max(latest_join_epoch, member.join_epoch());
  }
  for (const proto::CopysetMember& member : copyset.members()) {
    const proto::HeartbeatResponse* response = responses[member.server_index()];
    if (response == nullptr || !is_active(member)) continue;
    ++health.up_count;
    health.has_room = health.has_room && !response->is_full();
    if (member.has_source_server_index()) continue;
    const proto::CopysetReport& report = find_report(*response, copyset_id);
    health.lost_chunk_count = std::max(health.lost_chunk_count, report.lost_chunk_count());
    const bool is_replica = has_all_chunks(*response, copyset_id, member);
    health.replica_count += is_replica ? 1 : 0;
    health.stopping_replica_count += is_replica && is_stopping[member.server_index()] ? 1 : 0;
    if (is_replica && report.reconciled_epoch() >= latest_join_epoch) {
      ++health.complete_count;
    } else {
      status.mutable_servers(member.server_index())
          ->set_state(proto::DataServerStatus::STATE_RECOVERING);
    }
  }
  return health;
}

// True if each server that a drain of `source` could select for the copyset is up and lacks room
// for `copyset_bytes`. A drain selects only among the servers in the best failure domains.
bool lacks_destination(const proto::ClusterMap& map, HeartbeatResponses responses,
                       const proto::Copyset& copyset, ServerIndex source, uint64_t copyset_bytes) {
  ServerSet others = get_member_set(copyset);
  others.erase(source);
  std::optional<std::pair<int, bool>> best;
  for (int index = 0; index < map.servers_size(); ++index) {
    if (!is_in_service(map.servers(index)) || find_member(copyset, index) != nullptr) continue;
    const proto::HeartbeatResponse* response = responses[index];
    const bool lacks_room =
        response != nullptr &&
        response->available_bytes() + response->retained_garbage_bytes() <= copyset_bytes;
    const std::pair cost{count_same_domain(map, index, others), lacks_room};
    if (cost == std::pair{0, false}) return false;
    best = std::min(best.value_or(cost), cost);
  }
  return best && best->second;
}

void count_unmovable_copyset(const proto::ClusterMap& map, HeartbeatResponses responses,
                             const proto::Copyset& copyset, uint64_t copyset_bytes,
                             proto::GetDataStatusResponse& status) {
  for (const ServerIndex source : get_member_set(copyset)) {
    if (!lacks_destination(map, responses, copyset, source, copyset_bytes)) continue;
    proto::DataServerStatus& server = *status.mutable_servers(static_cast<int>(source));
    server.set_unmovable_copyset_count(server.unmovable_copyset_count() + 1);
    server.set_max_unmovable_copyset_bytes(
        std::max(server.max_unmovable_copyset_bytes(), copyset_bytes));
  }
}

void count_moves(const proto::ClusterMap& map, HeartbeatResponses responses,
                 proto::GetDataStatusResponse& status) {
  std::vector<uint32_t> copyset_counts(map.servers_size());
  for (int copyset_id = 0; copyset_id < map.copysets_size(); ++copyset_id) {
    uint64_t size = 0;
    uint64_t copied_bytes = 0;
    for (const proto::CopysetMember& member : map.copysets(copyset_id).members()) {
      ++copyset_counts[member.server_index()];
      for (const ServerIndex index : list_predecessors(member)) ++copyset_counts[index];
      const proto::HeartbeatResponse* response = responses[member.server_index()];
      const uint64_t bytes =
          response == nullptr ? 0 : find_report(*response, copyset_id).stored_bytes();
      size = std::max(size, bytes);
      if (member.has_source_server_index()) copied_bytes = bytes;
    }
    if (find_incoming_member(map.copysets(copyset_id)) == nullptr) {
      count_unmovable_copyset(map, responses, map.copysets(copyset_id), size, status);
      continue;
    }
    status.set_moving_copyset_count(status.moving_copyset_count() + 1);
    status.set_remaining_move_bytes(status.remaining_move_bytes() + size - copied_bytes);
  }
  for (int index = 0; index < map.servers_size(); ++index) {
    proto::DataServerStatus& server = *status.mutable_servers(index);
    server.set_copyset_count(copyset_counts[index]);
    server.set_is_drained(server.is_draining() && copyset_counts[index] == 0 &&
                          server.chunk_count() == 0);
  }
  status.set_balanced_generation(map.balanced_generation());
}

}  // namespace

bool has_all_chunks(const proto::HeartbeatResponse& response, CopysetId copyset_id,
                    const proto::CopysetMember& member) {
  const proto::CopysetReport& report = find_report(response, copyset_id);
  return report.reconciled_epoch() >= member.join_epoch() && report.damaged_chunk_count() == 0 &&
         report.lost_chunk_count() == 0 && !report.lacks_sources();
}

proto::GetDataStatusResponse compute_data_status(const proto::ClusterMap& map,
                                                 HeartbeatResponses responses,
                                                 const proto::GetDataStatusRequest& request) {
  proto::GetDataStatusResponse status;
  std::vector<bool> is_stopping;
  for (int index = 0; index < map.servers_size(); ++index) {
    *status.add_servers() = make_server_status(map.servers(index), responses[index]);
    is_stopping.push_back(
        std::ranges::count(request.stopping_server_names(), map.servers(index).name()) != 0);
  }
  std::optional<int> minimum_replica_count;
  for (int copyset_id = 0; copyset_id < map.copysets_size(); ++copyset_id) {
    const proto::Copyset& copyset = map.copysets(copyset_id);
    const CopysetHealth health =
        assess_copyset(copyset, copyset_id, responses, is_stopping, status);
    if (health.has_room && health.up_count >= get_write_quorum(copyset)) {
      status.set_is_writable(true);
    }
    if (health.stopping_count > 0 &&
        2 * (health.replica_count - health.stopping_replica_count) <= health.member_count) {
      status.set_endangered_copyset_count(status.endangered_copyset_count() + 1);
    }
    if (health.complete_count < health.member_count) {
      status.set_degraded_copyset_count(status.degraded_copyset_count() + 1);
    }
    status.set_lost_chunk_count(status.lost_chunk_count() + health.lost_chunk_count);
    minimum_replica_count =
        std::min(minimum_replica_count.value_or(health.replica_count), health.replica_count);
  }
  status.set_replica_count(count_replicas(map));
  status.set_copyset_count(map.copysets_size());
  status.set_is_fully_replicated(!map.copysets().empty() && status.degraded_copyset_count() == 0);
  status.set_tolerated_failure_count(std::max(minimum_replica_count.value_or(0) - 1, 0));
  count_moves(map, responses, status);
  for (int index = map.servers_size(); index-- > 0;) {
    if (is_removed(map.servers(index))) status.mutable_servers()->DeleteSubrange(index, 1);
  }
  return status;
}

Result<proto::GetDataSpaceResponse> compute_data_space(const proto::ClusterMap& map,
                                                       HeartbeatResponses responses) {
  uint64_t total_bytes = 0;
  uint64_t available_bytes = 0;
  uint32_t up_count = 0;
  for (int index = 0; index < map.servers_size(); ++index) {
    const proto::HeartbeatResponse* response = responses[index];
    if (response == nullptr || !is_in_service(map.servers(index))) continue;
    total_bytes += response->total_bytes();
    available_bytes += response->available_bytes();
    ++up_count;
  }
  if (up_count == 0) return make_error(ErrorCode::kBusy, "no data server is up");
  const uint32_t replica_count = std::max(count_replicas(map), 1U);
  proto::GetDataSpaceResponse space;
  space.set_total_bytes(total_bytes / std::min(replica_count, up_count));
  space.set_available_bytes(available_bytes / std::min(replica_count, up_count));
  return space;
}

}  // namespace capfs
