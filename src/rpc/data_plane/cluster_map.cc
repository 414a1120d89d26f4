#include "rpc/data_plane/cluster_map.h"

#include <algorithm>

#include "base/text.h"

namespace capfs {
namespace {

constexpr uint32_t kOldestClusterMapFormatVersion = 1;

}  // namespace

Result<void> validate_cluster_map(const proto::ClusterMap& map, const std::string& cluster_id) {
  if (map.format_version() < kOldestClusterMapFormatVersion ||
      map.format_version() > kClusterMapFormatVersion) {
    return make_error(ErrorCode::kNotSupported,
                      "the cluster map has format_version={}, but this program reads {} to {}",
                      map.format_version(), kOldestClusterMapFormatVersion,
                      kClusterMapFormatVersion);
  }
  if (map.cluster_id() != cluster_id) {
    return make_error(ErrorCode::kInvalidArgument, "the cluster map has cluster_id={}, expected {}",
                      escape_bytes(map.cluster_id()), cluster_id);
  }
  const auto is_unknown_server = [&](ServerIndex index) {
    return index >= static_cast<uint32_t>(map.servers_size());
  };
  for (const proto::Copyset& copyset : map.copysets()) {
    const auto is_invalid = [&](const proto::CopysetMember& member) {
      return is_unknown_server(member.server_index()) ||
             std::ranges::any_of(list_predecessors(member), is_unknown_server) ||
             (member.has_source_server_index() &&
              find_member(copyset, member.source_server_index()) == nullptr) ||
             member.join_epoch() > copyset.epoch() ||
             find_member(copyset, member.server_index()) != &member;
    };
    if (copyset.members().empty() || std::ranges::any_of(copyset.members(), is_invalid)) {
      return make_error(ErrorCode::kCorrupt, "the cluster map of version={} has an invalid copyset",
                        map.version());
    }
  }
  return {};
}

Address get_server_address(const proto::DataServerEntry& server) {
  return {server.host(), static_cast<uint16_t>(server.port())};
}

const proto::Copyset* find_copyset(const proto::ClusterMap& map, CopysetId copyset_id) {
  return copyset_id < static_cast<uint32_t>(map.copysets_size()) ? &map.copysets(copyset_id)
                                                                 : nullptr;
}

const proto::CopysetMember* find_member(const proto::Copyset& copyset, ServerIndex server_index) {
  const auto member =
      std::ranges::find(copyset.members(), server_index, &proto::CopysetMember::server_index);
  return member == copyset.members().end() ? nullptr : &*member;
}

const proto::CopysetMember* find_incoming_member(const proto::Copyset& copyset) {
  const auto member =
      std::ranges::find_if(copyset.members(), &proto::CopysetMember::has_source_server_index);
  return member == copyset.members().end() ? nullptr : &*member;
}

std::vector<ServerIndex> list_predecessors(const proto::CopysetMember& member) {
  std::vector<ServerIndex> indexes(member.former_spare_indexes().begin(),
                                   member.former_spare_indexes().end());
  if (member.has_replaced_server_index()) indexes.push_back(member.replaced_server_index());
  return indexes;
}

int count_active_members(const proto::Copyset& copyset) {
  return static_cast<int>(std::ranges::count_if(copyset.members(), is_active));
}

bool has_full_member(const proto::ClusterMap& map, const proto::Copyset& copyset) {
  return std::ranges::any_of(copyset.members(), [&](const proto::CopysetMember& member) {
    return is_active(member) && map.servers(member.server_index()).is_full();
  });
}

uint64_t get_latest_join_epoch(const proto::Copyset& copyset) {
  return std::ranges::max_element(copyset.members(), {}, &proto::CopysetMember::join_epoch)
      ->join_epoch();
}

proto::GetClusterMapResponse make_map_response(const proto::ClusterMap& map,
                                               const proto::GetClusterMapRequest& request) {
  proto::GetClusterMapResponse response;
  if (map.version() > request.known_version()) *response.mutable_map() = map;
  return response;
}

}  // namespace capfs
