#include "metadata/backup/member_selection.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <tuple>

#include "metadata/cluster_map/map_planner.h"

namespace capfs {
namespace {

using BytesByServer = std::map<ServerIndex, uint64_t>;

// Versions are comparable only within one incarnation. The map of an earlier restore has another.
proto::ClusterMap find_newest_map(const proto::ClusterMap& saved_map,
                                  std::span<const DataServerInventory> inventories) {
  const proto::ClusterMap* newest_map = &saved_map;
  for (const DataServerInventory& inventory : inventories) {
    if (inventory.map.incarnation() == saved_map.incarnation() &&
        inventory.map.version() > newest_map->version() &&
        validate_cluster_map(inventory.map, saved_map.cluster_id())) {
      newest_map = &inventory.map;
    }
  }
  return *newest_map;
}

proto::Copyset select_members(const proto::ClusterMap& map, const proto::Copyset& listed_copyset,
                              BytesByServer candidates) {
  ServerSet listed_members;
  for (const proto::CopysetMember& member : listed_copyset.members()) {
    if (member.has_source_server_index()) continue;
    listed_members.insert(member.server_index());
    candidates.try_emplace(member.server_index(), 0);
  }
  ServerSet members;
  const auto compute_cost = [&](const BytesByServer::value_type& candidate) {
    const auto& [index, byte_count] = candidate;
    return std::tuple(byte_count == 0, !listed_members.contains(index),
                      count_same_domain(map, index, members), -static_cast<int64_t>(byte_count));
  };
  proto::Copyset copyset;
  while (members.size() < listed_members.size()) {
    const ServerIndex index = std::ranges::min_element(candidates, {}, compute_cost)->first;
    candidates.erase(index);
    members.insert(index);
    copyset.add_members()->set_server_index(index);
  }
  return copyset;
}

// A selected member may have a partial copy, and a silent server the only copy of the other chunks.
// As a replaced server, that one is not drained, and stays a source until the member is complete.
void retain_silent_sources(const proto::Copyset& listed_copyset, const ServerSet& silent_servers,
                           proto::Copyset& copyset) {
  int position = copyset.members_size();
  for (const proto::CopysetMember& member : listed_copyset.members()) {
    const ServerIndex index = member.server_index();
    if (!member.has_source_server_index() && silent_servers.contains(index) &&
        find_member(copyset, index) == nullptr) {
      copyset.mutable_members(--position)->set_replaced_server_index(index);
    }
  }
}

// A replaced server of `listed_copyset` may still have the only copy of a chunk, unless it has
// reported none. It stays with its successor, or else with any member that has no replaced server.
// Returns false if there is no such member.
bool retain_replaced_servers(const proto::Copyset& listed_copyset, const ServerSet& silent_servers,
                             const BytesByServer& holders, proto::Copyset& copyset) {
  for (const proto::CopysetMember& listed_member : listed_copyset.members()) {
    const ServerIndex index = listed_member.replaced_server_index();
    if (!listed_member.has_replaced_server_index() || find_member(copyset, index) != nullptr ||
        (!silent_servers.contains(index) && !holders.contains(index))) {
      continue;
    }
    proto::CopysetMember* successor = nullptr;
    for (proto::CopysetMember& member : *copyset.mutable_members()) {
      if (member.has_replaced_server_index()) continue;
      if (successor == nullptr || member.server_index() == listed_member.server_index())
        successor = &member;
    }
    if (successor == nullptr) return false;
    successor->set_replaced_server_index(index);
  }
  return true;
}

// The same for the former spares, of which a member can name any number.
void retain_former_spares(const proto::Copyset& listed_copyset, const ServerSet& silent_servers,
                          const BytesByServer& holders, proto::Copyset& copyset) {
  ServerSet named_servers = get_member_set(copyset);
  for (const proto::CopysetMember& member : copyset.members()) {
    if (member.has_replaced_server_index()) named_servers.insert(member.replaced_server_index());
  }
  for (const proto::CopysetMember& listed_member : listed_copyset.members()) {
    auto& members = *copyset.mutable_members();
    auto successor = std::ranges::find(members, listed_member.server_index(),
                                       &proto::CopysetMember::server_index);
    if (successor == members.end()) successor = members.begin();
    for (const ServerIndex index : listed_member.former_spare_indexes()) {
      if ((silent_servers.contains(index) || holders.contains(index)) &&
          named_servers.insert(index).second) {
        successor->add_former_spare_indexes(index);
      }
    }
  }
}

tl::unexpected<Error> make_silent_servers_error(const proto::ClusterMap& map, CopysetId copyset_id,
                                                const ServerSet& silent_servers) {
  std::vector<std::string> names;
  for (const ServerIndex index : silent_servers) names.push_back(map.servers(index).name());
  return make_error(ErrorCode::kNotPermitted,
                    "copyset_id={} was under repair, and too few of its data servers answer; "
                    "start {} and repeat the restore",
                    copyset_id, fmt::format("{}", fmt::join(names, ", ")));
}

}  // namespace

Result<proto::ClusterMap> select_restored_members(
    const proto::ClusterMap& saved_map, std::span<const DataServerInventory> inventories) {
  proto::ClusterMap map = find_newest_map(saved_map, inventories);
  if (map.copysets().empty()) return map;
  std::vector<BytesByServer> holders(map.copysets_size());
  ServerSet silent_servers;
  for (const DataServerInventory& inventory : inventories) {
    const int index =
        std::ranges::find(map.servers(), inventory.server.name, &proto::DataServerEntry::name) -
        map.servers().begin();
    if (index == map.servers_size()) map.add_servers()->set_name(inventory.server.name);
    map.mutable_servers(index)->set_failure_domain(inventory.server.failure_domain);
    if (!inventory.has_answered) silent_servers.insert(index);
    holders.resize(std::max(holders.size(), inventory.copyset_bytes.size()));
    for (CopysetId copyset_id = 0; copyset_id < inventory.copyset_bytes.size(); ++copyset_id) {
      if (const uint64_t byte_count = inventory.copyset_bytes[copyset_id]; byte_count != 0) {
        holders[copyset_id][index] = byte_count;
      }
    }
  }
  const int listed_count = map.copysets_size();
  for (int copyset_id = 0; copyset_id < std::ssize(holders); ++copyset_id) {
    // A copyset that no map lists takes its size and its substitutes from an earlier one.
    const proto::Copyset& listed_copyset = map.copysets(copyset_id % listed_count);
    proto::Copyset copyset = select_members(map, listed_copyset, holders[copyset_id]);
    retain_silent_sources(listed_copyset, silent_servers, copyset);
    if (!retain_replaced_servers(listed_copyset, silent_servers, holders[copyset_id], copyset)) {
      return make_silent_servers_error(map, copyset_id, silent_servers);
    }
    retain_former_spares(listed_copyset, silent_servers, holders[copyset_id], copyset);
    *(copyset_id < listed_count ? map.mutable_copysets(copyset_id) : map.add_copysets()) =
        std::move(copyset);
  }
  return map;
}

}  // namespace capfs
