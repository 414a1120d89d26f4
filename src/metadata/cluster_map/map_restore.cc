#include "metadata/cluster_map/map_restore.h"

#include <algorithm>

#include "metadata/cluster_map/map_planner.h"

namespace capfs {
namespace {

// Returns the index in `map` of the server with `saved_index`, if it is in service.
std::optional<ServerIndex> translate_server(const proto::ClusterMap& map,
                                            const proto::ClusterMap& saved_map,
                                            ServerIndex saved_index) {
  const auto server = std::ranges::find(map.servers(), saved_map.servers(saved_index).name(),
                                        &proto::DataServerEntry::name);
  if (server == map.servers().end() || !is_in_service(*server)) return std::nullopt;
  return server - map.servers().begin();
}

void translate_replaced_servers(const proto::ClusterMap& map, const proto::ClusterMap& saved_map,
                                CopysetId copyset_id, proto::Copyset& copyset) {
  for (const proto::CopysetMember& saved_member : saved_map.copysets(copyset_id).members()) {
    for (const ServerIndex saved_index : list_predecessors(saved_member)) {
      const auto replaced_index = translate_server(map, saved_map, saved_index);
      if (!replaced_index || find_member(copyset, *replaced_index) != nullptr) continue;
      for (proto::CopysetMember& member : *copyset.mutable_members()) {
        if (member.server_index() != translate_server(map, saved_map, saved_member.server_index()))
          continue;
        if (std::ranges::count(saved_member.former_spare_indexes(), saved_index) != 0) {
          member.add_former_spare_indexes(*replaced_index);
        } else {
          member.set_replaced_server_index(*replaced_index);
        }
      }
    }
  }
}

Result<ServerSet> translate_members(const proto::ClusterMap& map,
                                    const proto::ClusterMap& saved_map, CopysetId copyset_id) {
  ServerSet members;
  size_t member_count = 0;
  for (const proto::CopysetMember& member : saved_map.copysets(copyset_id).members()) {
    if (member.has_source_server_index()) continue;
    ++member_count;
    if (const auto index = translate_server(map, saved_map, member.server_index()))
      members.insert(*index);
  }
  while (members.size() < member_count) {
    std::optional<std::pair<int, ServerIndex>> best;
    // Each copyset starts its search elsewhere, which spreads the substitutes.
    for (int step = 0; step < map.servers_size(); ++step) {
      const ServerIndex index = (copyset_id + step) % map.servers_size();
      if (members.contains(index) || !is_in_service(map.servers(index))) continue;
      const int conflict_count = count_same_domain(map, index, members);
      if (!best || conflict_count < best->first) best = {conflict_count, index};
    }
    if (!best) {
      return make_error(ErrorCode::kNotPermitted,
                        "the backup needs {} data servers, but the cluster has {}", member_count,
                        members.size());
    }
    members.insert(best->second);
  }
  return members;
}

}  // namespace

Result<proto::ClusterMap> plan_restored_map(const proto::ClusterMap& map,
                                            const proto::RestoreClusterMapRequest& request) {
  const proto::ClusterMap& saved_map = request.map();
  CAPFS_RETURN_IF_ERROR(validate_cluster_map(saved_map, map.cluster_id()));
  proto::ClusterMap next = map;
  next.set_format_version(kClusterMapFormatVersion);
  next.set_version(map.version() + 1);
  next.mutable_restore()->set_time_ns(request.restore_time_ns());
  next.mutable_restore()->set_shard_count(request.shard_count());
  next.mutable_restore()->set_origin_incarnation(
      saved_map.has_restore() ? saved_map.restore().origin_incarnation() : saved_map.incarnation());
  for (int copyset_id = 0; copyset_id < saved_map.copysets_size(); ++copyset_id) {
    CAPFS_ASSIGN_OR_RETURN(const ServerSet members, translate_members(map, saved_map, copyset_id));
    proto::Copyset& copyset = copyset_id < next.copysets_size() ? *next.mutable_copysets(copyset_id)
                                                                : *next.add_copysets();
    copyset.set_epoch(copyset.epoch() + 1);
    copyset.clear_members();
    for (const ServerIndex index : members) {
      proto::CopysetMember& member = *copyset.add_members();
      member.set_server_index(index);
      member.set_join_epoch(map.servers(index).is_up() ? copyset.epoch() : 0);
    }
    translate_replaced_servers(map, saved_map, copyset_id, copyset);
  }
  return next;
}

}  // namespace capfs
