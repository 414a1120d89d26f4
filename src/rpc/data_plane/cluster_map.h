#pragma once

// Queries on a cluster map that validate_cluster_map() has accepted.

#include <memory>
#include <vector>

#include "base/cluster_config.h"
#include "base/result.h"
#include "base/units.h"
#include "protocol/cluster.pb.h"

namespace capfs {

inline constexpr uint32_t kClusterMapFormatVersion = 2;
// The longest wait of a GetClusterMapRequest with `waits_for_change`.
inline constexpr Duration kMapHoldDuration = 1s;

// An index into ClusterMap::servers.
using ServerIndex = uint32_t;
// A coroutine that suspends keeps the map that it iterates alive through a copy of this pointer.
using ClusterMapPointer = std::shared_ptr<const proto::ClusterMap>;

// Fails unless `map` is well formed and belongs to `cluster_id`.
Result<void> validate_cluster_map(const proto::ClusterMap& map, const std::string& cluster_id);

Address get_server_address(const proto::DataServerEntry& server);

// Each returns null if there is no such entry.
const proto::Copyset* find_copyset(const proto::ClusterMap& map, CopysetId copyset_id);
const proto::CopysetMember* find_member(const proto::Copyset& copyset, ServerIndex server_index);
// The additional member of a copyset that is moving.
const proto::CopysetMember* find_incoming_member(const proto::Copyset& copyset);

// The servers that had the position of `member`, and may have chunks that it lacks.
std::vector<ServerIndex> list_predecessors(const proto::CopysetMember& member);
inline bool has_predecessors(const proto::CopysetMember& member) {
  return member.has_replaced_server_index() || !member.former_spare_indexes().empty();
}

inline bool is_in_service(const proto::DataServerEntry& server) {
  return server.state() == proto::TopologyServer::ACTIVE;
}
inline bool is_removed(const proto::DataServerEntry& server) {
  return server.state() == proto::TopologyServer::REMOVED;
}

// An active member is up, and stores every write of the current epoch.
inline bool is_active(const proto::CopysetMember& member) { return member.join_epoch() != 0; }
int count_active_members(const proto::Copyset& copyset);
inline bool is_degraded(const proto::Copyset& copyset) {
  return count_active_members(copyset) < copyset.members_size();
}
inline int get_write_quorum(const proto::Copyset& copyset) {
  return (copyset.members_size() / 2) + 1;
}
inline bool is_writable(const proto::Copyset& copyset) {
  return count_active_members(copyset) >= get_write_quorum(copyset);
}
bool has_full_member(const proto::ClusterMap& map, const proto::Copyset& copyset);
// The epoch for which every active member must reconcile.
uint64_t get_latest_join_epoch(const proto::Copyset& copyset);

// Returns the response to a GetClusterMapRequest.
proto::GetClusterMapResponse make_map_response(const proto::ClusterMap& map,
                                               const proto::GetClusterMapRequest& request);

}  // namespace capfs
