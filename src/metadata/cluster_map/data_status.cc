#include "metadata/cluster_map/data_status.h"

#include <algorithm>
#include <optional>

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
  if (response == nullptr) return status;
  const bool is_registered = server.is_up() && server.boot_id() == response->boot_id();
  status.set_state(is_registered ? proto::DataServerStatus::STATE_UP
                                 : proto::DataServerStatus::STATE_RECOVERING);
  status.set_total_bytes(response->total_bytes());
  status.set_available_bytes(response->available_bytes());
  status.set_chunk_count(response->chunk_count());
  status.set_stored_bytes(response->stored_bytes());
  status.set_is_full(response->is_full());
  return status;
}

struct CopysetHealth {
  int up_count = 0;
  int replica_count = 0;   // Members that have every chunk that they should have.
  int complete_count = 0;  // Replicas that have also compared with the newest member.
  bool has_room = true;
  uint64_t lost_chunk_count = 0;
};

// Also marks the members that are not complete as recovering.
CopysetHealth assess_copyset(const proto::Copyset& copyset, CopysetId copyset_id,
                             HeartbeatResponses responses, proto::GetDataStatusResponse& status) {
  CopysetHealth health;
  for (const proto::CopysetMember& member : copyset.members()) {
    const proto::HeartbeatResponse* response = responses[member.server_index()];
    if (response == nullptr || !is_active(member)) continue;
    ++health.up_count;
    health.has_room = health.has_room && !response->is_full();
    const proto::CopysetReport& report = find_report(*response, copyset_id);
    health.lost_chunk_count = std::max(health.lost_chunk_count, report.lost_chunk_count());
    const bool is_replica = report.reconciled_epoch() >= member.join_epoch() &&
                            report.damaged_chunk_count() == 0 && report.lost_chunk_count() == 0;
    health.replica_count += is_replica ? 1 : 0;
    if (is_replica && report.reconciled_epoch() >= get_latest_join_epoch(copyset)) {
      ++health.complete_count;
    } else {
      status.mutable_servers(member.server_index())
          ->set_state(proto::DataServerStatus::STATE_RECOVERING);
    }
  }
  return health;
}

}  // namespace

proto::GetDataStatusResponse compute_data_status(const proto::ClusterMap& map,
                                                 HeartbeatResponses responses) {
  proto::GetDataStatusResponse status;
  for (int index = 0; index < map.servers_size(); ++index) {
    *status.add_servers() = make_server_status(map.servers(index), responses[index]);
  }
  std::optional<int> minimum_replica_count;
  for (int copyset_id = 0; copyset_id < map.copysets_size(); ++copyset_id) {
    const proto::Copyset& copyset = map.copysets(copyset_id);
    const CopysetHealth health = assess_copyset(copyset, copyset_id, responses, status);
    if (health.has_room && health.up_count >= get_write_quorum(copyset)) {
      status.set_is_writable(true);
    }
    if (health.complete_count < copyset.members_size()) {
      status.set_degraded_copyset_count(status.degraded_copyset_count() + 1);
    }
    status.set_lost_chunk_count(status.lost_chunk_count() + health.lost_chunk_count);
    minimum_replica_count =
        std::min(minimum_replica_count.value_or(health.replica_count), health.replica_count);
  }
  status.set_copyset_count(map.copysets_size());
  status.set_is_fully_replicated(!map.copysets().empty() && status.degraded_copyset_count() == 0);
  status.set_tolerated_failure_count(std::max(minimum_replica_count.value_or(0) - 1, 0));
  return status;
}

Result<proto::GetDataSpaceResponse> compute_data_space(HeartbeatResponses responses,
                                                       uint32_t replica_count) {
  uint64_t total_bytes = 0;
  uint64_t available_bytes = 0;
  uint32_t up_count = 0;
  for (const proto::HeartbeatResponse* response : responses) {
    if (response == nullptr) continue;
    total_bytes += response->total_bytes();
    available_bytes += response->available_bytes();
    ++up_count;
  }
  if (up_count == 0) return make_error(ErrorCode::kBusy, "no data server is up");
  proto::GetDataSpaceResponse space;
  space.set_total_bytes(total_bytes / std::min(replica_count, up_count));
  space.set_available_bytes(available_bytes / std::min(replica_count, up_count));
  return space;
}

}  // namespace capfs
