#include "metadata/cluster_map/map_planner.h"

#include <algorithm>
#include <set>
#include <tuple>
#include <vector>

#include "metadata/cluster_map/copyset_mover.h"
#include "metadata/cluster_map/write_shares.h"

namespace capfs {
namespace {

// More copysets spread a server's repair over more sources, but make more sets of simultaneous
// disk losses fatal.
constexpr int kCopysetsPerServer = 6;
constexpr int kMaxCopysetsPerServer = 32;

void erase_predecessor(proto::CopysetMember& member, ServerIndex server_index) {
  if (member.replaced_server_index() == server_index) member.clear_replaced_server_index();
  auto& indexes = *member.mutable_former_spare_indexes();
  indexes.erase(std::remove(indexes.begin(), indexes.end(), server_index), indexes.end());
}

// Builds the next map from a copy of the current one.
class MapBuilder {
 public:
  MapBuilder(proto::ClusterMap& map, std::span<const ServerVerdict> verdicts)
      : map_(map), verdicts_(verdicts) {}

  void apply_config(const ClusterConfig& config) {
    for (int index = 0; const ServerConfig& server : config.data_servers) {
      // The linear search is needed only if the configuration was reordered.
      if (index >= map_.servers_size() || map_.servers(index).name() != server.name) {
        index = std::ranges::find(map_.servers(), server.name, &proto::DataServerEntry::name) -
                map_.servers().begin();
      }
      if (index == map_.servers_size()) unplaced_servers_.push_back(index);
      auto& entry =
          index < map_.servers_size() ? *map_.mutable_servers(index) : *map_.add_servers();
      entry.set_name(server.name);
      entry.set_host(server.address.host);
      entry.set_port(server.address.port);
      entry.set_failure_domain(server.failure_domain);
      entry.set_state(static_cast<proto::TopologyServer::State>(server.state));
      if (server.is_removed()) entry.clear_boot_id();
      ++index;
    }
    index_copysets();
  }

  void index_copysets() {
    copysets_by_server_.assign(map_.servers_size(), {});
    for (int copyset_id = 0; copyset_id < map_.copysets_size(); ++copyset_id) {
      for (const auto& member : map_.copysets(copyset_id).members()) {
        copysets_by_server_[member.server_index()].push_back(copyset_id);
      }
    }
  }

  void apply_verdict(ServerIndex server_index) {
    const ServerVerdict& verdict = verdicts_[server_index];
    if (verdict.state == ServerVerdict::State::kUnknown) return;
    proto::DataServerEntry& server = *map_.mutable_servers(server_index);
    const bool is_up = verdict.state == ServerVerdict::State::kUp && !is_removed(server);
    server.set_is_full(is_up && verdict.is_full);
    if (is_up == server.is_up() && (!is_up || verdict.boot_id == server.boot_id())) return;
    server.set_is_up(is_up);
    if (is_up) {
      server.set_boot_id(verdict.boot_id);
      server.set_disk_id(verdict.disk_id);
    }
    for (const CopysetId copyset_id : copysets_by_server_[server_index]) {
      assign_member(copyset_id, server_index, server_index);
    }
  }

  // A server that only rebooted still has most of its chunks, so it is the cheaper member to fill.
  // Its spare becomes a former spare, which has no claim to the position.
  void undo_replacements() {
    for (int copyset_id = 0; copyset_id < map_.copysets_size(); ++copyset_id) {
      const proto::Copyset& copyset = map_.copysets(copyset_id);
      for (const proto::CopysetMember& member : copyset.members()) {
        if (!member.has_replaced_server_index()) continue;
        const ServerIndex server_index = member.replaced_server_index();
        const ServerIndex spare = member.server_index();
        if (verdicts_[server_index].state != ServerVerdict::State::kUp ||
            !is_in_service(map_.servers(server_index)) ||
            verdicts_[spare].state == ServerVerdict::State::kUnknown ||
            is_complete(member, copyset_id) || !has_complete_member(copyset_id) ||
            !can_substitute(copyset, spare, server_index)) {
          continue;
        }
        substitute_member(copyset_id, spare, server_index);
        std::erase(copysets_by_server_[spare], copyset_id);
      }
    }
  }

  // Replaces a server that is down, or a full one in the copysets in which it is an unfilled spare.
  // Before its replacement delay has passed, a server loses only the copysets with one active
  // member.
  void replace_server(ServerIndex server_index) {
    std::erase_if(copysets_by_server_[server_index], [&](CopysetId copyset_id) {
      const proto::Copyset& copyset = map_.copysets(copyset_id);
      const proto::CopysetMember& old_member = *find_member(copyset, server_index);
      const bool is_early = !is_active(old_member) && !verdicts_[server_index].is_replaceable;
      if (is_early && count_active_members(copyset) != 1) return false;
      if (is_active(old_member) &&
          (!has_predecessors(old_member) || is_complete(old_member, copyset_id) ||
           count_missing_bytes(server_index, copyset_id) == 0)) {
        return false;
      }
      // A copyset with no source left waits for one of its members to return. A member whose disk
      // is failing is a source, and needs a receiver.
      const bool has_active_member = count_active_members(copyset) > 0;
      if (!has_active_member && !verdicts_[server_index].can_send_chunks) return false;
      if (const proto::CopysetMember* incoming = find_incoming_member(copyset);
          incoming != nullptr && (incoming->server_index() == server_index ||
                                  incoming->source_server_index() == server_index)) {
        return false;
      }
      if (!verdicts_[server_index].is_abandoned && has_active_member &&
          !has_complete_member(copyset_id))
        return false;
      ServerSet members = get_member_set(copyset);
      members.erase(server_index);
      const std::optional<ServerIndex> spare = select_server(members, copyset_id);
      if (!spare || !can_substitute(copyset, server_index, *spare)) return false;
      if (is_active(old_member) && !has_room(*spare, copyset_id)) return false;
      substitute_member(copyset_id, server_index, *spare);
      return true;
    });
  }

  // Stops readers from waiting for a replaced server that has no chunk of its own any more.
  void finish_replacements() {
    for (int copyset_id = 0; copyset_id < map_.copysets_size(); ++copyset_id) {
      for (proto::CopysetMember& member : *map_.mutable_copysets(copyset_id)->mutable_members()) {
        for (const ServerIndex index : list_predecessors(member)) {
          const ServerVerdict& replaced = verdicts_[index];
          // A sole member cannot tell which uncommitted chunks it has yet to receive.
          const bool is_receiving =
              replaced.can_send_chunks && map_.copysets(copyset_id).members_size() == 1;
          if (replaced.is_abandoned || (is_complete(member, copyset_id) && !is_receiving)) {
            erase_predecessor(member, index);
          }
        }
      }
    }
  }

  void mark_all_servers_unplaced() {
    unplaced_servers_.clear();
    for (int index = 0; index < map_.servers_size(); ++index) {
      if (map_.servers(index).is_up()) unplaced_servers_.push_back(index);
    }
  }

  // A copyset is the unit that moves, so a small cluster has several with the same members.
  void duplicate_copysets(uint32_t min_copyset_count) {
    const int distinct_count = map_.copysets_size();
    while (distinct_count > 0 && std::cmp_less(map_.copysets_size(), min_copyset_count)) {
      for (int copyset_id = 0; copyset_id < distinct_count; ++copyset_id) {
        append_copyset(get_member_set(map_.copysets(copyset_id)));
      }
    }
  }

  // True if no copyset takes writes or can move. Its members may wait for commits that need space.
  bool is_blocked() const {
    for (int copyset_id = 0; copyset_id < map_.copysets_size(); ++copyset_id) {
      if (!has_full_member(map_, map_.copysets(copyset_id)) || has_complete_member(copyset_id))
        return false;
    }
    return true;
  }

  // Gives copysets to new servers, and to those that return after their replacement.
  void add_copysets(size_t replica_count) {
    for (int index = 0; index < map_.servers_size(); ++index) {
      if (map_.servers(index).is_up() && is_in_service(map_.servers(index)) &&
          copysets_by_server_[index].empty() && std::ranges::count(unplaced_servers_, index) == 0) {
        unplaced_servers_.push_back(index);
      }
    }
    if (unplaced_servers_.empty()) return;
    replica_count = std::min<size_t>(replica_count, map_.servers_size());
    std::set<ServerSet> existing_sets;
    for (const auto& copyset : map_.copysets()) existing_sets.insert(get_member_set(copyset));
    for (size_t target_count = 1; target_count <= kCopysetsPerServer; ++target_count) {
      for (const ServerIndex server_index : unplaced_servers_) {
        if (!is_in_service(map_.servers(server_index)) ||
            copysets_by_server_[server_index].size() >= target_count ||
            map_.copysets_size() >= kMaxCopysetsPerServer * map_.servers_size()) {
          continue;
        }
        ServerSet members{server_index};
        while (members.size() < replica_count) {
          const std::optional<ServerIndex> next = select_server(members);
          // A copyset keeps its members, so it waits for a server in the best failure domain.
          if (!next || has_needless_sharing(*next, members)) break;
          members.insert(*next);
        }
        if (members.size() == replica_count && existing_sets.insert(members).second) {
          append_copyset(members);
        }
      }
    }
  }

  // Adds a copyset of servers with room if no copyset has only such members.
  void add_overflow_copyset(size_t replica_count, bool allows_shared_domains) {
    ServerSet nearly_full_indexes;
    for (int index = 0; index < map_.servers_size(); ++index) {
      if (is_nearly_full(map_.servers(index))) nearly_full_indexes.insert(index);
    }
    const auto has_nearly_full_member = [&](const proto::Copyset& copyset) {
      return std::ranges::any_of(copyset.members(), [&](const proto::CopysetMember& member) {
        return nearly_full_indexes.contains(member.server_index());
      });
    };
    if (map_.copysets().empty() || !std::ranges::all_of(map_.copysets(), has_nearly_full_member) ||
        map_.copysets_size() >= kMaxCopysetsPerServer * map_.servers_size()) {
      return;
    }
    // A member that never starts could leave the copyset unwritable, and would prevent another one.
    ServerSet excluded_indexes = nearly_full_indexes;
    for (int index = 0; index < map_.servers_size(); ++index) {
      if (!map_.servers(index).is_up()) excluded_indexes.insert(index);
    }
    ServerSet members;
    while (members.size() < replica_count) {
      const std::optional<ServerIndex> next =
          select_server(members, std::nullopt, excluded_indexes);
      if (!next || (!allows_shared_domains && has_needless_sharing(*next, members))) return;
      members.insert(*next);
    }
    // The loss of one failure domain must leave a copy.
    const int same_domain_count = count_same_domain(map_, *members.begin(), members);
    if (replica_count == 1 || std::cmp_less(same_domain_count, replica_count))
      append_copyset(members);
  }

 private:
  // Without one, the member to be removed may have the only copy of a chunk. Readers must then wait
  // for it, and not hear from every member that the chunk does not exist.
  bool has_complete_member(CopysetId copyset_id) const {
    return std::ranges::any_of(map_.copysets(copyset_id).members(),
                               [&](const auto& member) { return is_complete(member, copyset_id); });
  }

  bool is_complete(const proto::CopysetMember& member, CopysetId copyset_id) const {
    return is_active(member) &&
           verdicts_[member.server_index()].is_complete(copyset_id, member.join_epoch());
  }

  bool can_substitute(const proto::Copyset& copyset, ServerIndex old_index,
                      ServerIndex new_index) const {
    ServerSet members = get_member_set(copyset);
    members.erase(old_index);
    return !members.contains(new_index) && count_same_domain(map_, new_index, members) <=
                                               count_same_domain(map_, old_index, members);
  }

  // Starts a new epoch in which `new_index` has the position of `old_index`.
  proto::CopysetMember& assign_member(CopysetId copyset_id, ServerIndex old_index,
                                      ServerIndex new_index) {
    proto::Copyset& copyset = *map_.mutable_copysets(copyset_id);
    copyset.set_epoch(copyset.epoch() + 1);
    proto::CopysetMember& member = *std::ranges::find(*copyset.mutable_members(), old_index,
                                                      &proto::CopysetMember::server_index);
    member.set_server_index(new_index);
    member.set_join_epoch(map_.servers(new_index).is_up() ? copyset.epoch() : 0);
    return member;
  }

  // Like assign_member() for two different servers. `old_index` remains a source for readers.
  void substitute_member(CopysetId copyset_id, ServerIndex old_index, ServerIndex new_index) {
    proto::CopysetMember& member = assign_member(copyset_id, old_index, new_index);
    // The predecessor of a spare that was never filled has more of the chunks, and keeps its claim.
    // A server that leaves while it is up would take the position back at once.
    if (member.has_replaced_server_index() || map_.servers(old_index).is_up()) {
      member.add_former_spare_indexes(old_index);
    } else {
      member.set_replaced_server_index(old_index);
    }
    erase_predecessor(member, new_index);
    copysets_by_server_[new_index].push_back(copyset_id);
  }

  void append_copyset(const ServerSet& members) {
    proto::Copyset& copyset = *map_.add_copysets();
    copyset.set_epoch(1);
    for (const ServerIndex server_index : members) {
      proto::CopysetMember& member = *copyset.add_members();
      member.set_server_index(server_index);
      member.set_join_epoch(map_.servers(server_index).is_up() ? 1 : 0);
      copysets_by_server_[server_index].push_back(map_.copysets_size() - 1);
    }
  }

  // The fewest `members` in the failure domain of any other server, available or not.
  int count_min_same_domain(const ServerSet& members) const {
    int min_count = static_cast<int>(members.size());
    for (int index = 0; index < map_.servers_size(); ++index) {
      if (members.contains(index) || !is_in_service(map_.servers(index))) continue;
      min_count = std::min(min_count, count_same_domain(map_, index, members));
    }
    return min_count;
  }

  bool has_needless_sharing(ServerIndex server_index, const ServerSet& members) const {
    return count_same_domain(map_, server_index, members) > count_min_same_domain(members);
  }

  // What `server_index` has yet to copy in order to match the largest member of the copyset.
  uint64_t count_missing_bytes(ServerIndex server_index, CopysetId copyset_id) const {
    uint64_t size = 0;
    for (const proto::CopysetMember& member : map_.copysets(copyset_id).members()) {
      size = std::max(size, get_stored_bytes(member.server_index(), copyset_id));
    }
    return size - std::min(size, get_stored_bytes(server_index, copyset_id));
  }

  uint64_t get_stored_bytes(ServerIndex server_index, CopysetId copyset_id) const {
    if (server_index >= verdicts_.size()) return 0;
    const auto& copyset_bytes = verdicts_[server_index].copyset_bytes;
    const auto entry = copyset_bytes.find(copyset_id);
    return entry == copyset_bytes.end() ? 0 : entry->second;
  }

  // Also counts the backfills of the server's own copysets. Requires that the server is up.
  bool has_room(ServerIndex server_index, CopysetId copyset_id) const {
    uint64_t byte_count = count_missing_bytes(server_index, copyset_id);
    for (const CopysetId own_id : copysets_by_server_[server_index]) {
      byte_count += count_missing_bytes(server_index, own_id);
    }
    return byte_count < verdicts_[server_index].available_bytes;
  }

  // Returns the best server to add to `members`, as a spare in `copyset_id` or for a new copyset.
  // The latter may never have been up: the first copysets are made before any server has started.
  std::optional<ServerIndex> select_server(const ServerSet& members,
                                           std::optional<CopysetId> copyset_id = std::nullopt,
                                           const ServerSet& excluded_indexes = {}) const {
    std::vector<int> shared_counts(map_.servers_size());
    for (const ServerIndex server_index : members) {
      for (const CopysetId shared_id : copysets_by_server_[server_index]) {
        for (const auto& member : map_.copysets(shared_id).members()) {
          ++shared_counts[member.server_index()];
        }
      }
    }
    std::optional<std::tuple<int, bool, size_t, int, ServerIndex>> best;
    for (ServerIndex index = 0; index < shared_counts.size(); ++index) {
      const proto::DataServerEntry& server = map_.servers(index);
      const bool is_available = server.is_up() || (!copyset_id && server.boot_id() == 0);
      if (members.contains(index) || excluded_indexes.contains(index) || !is_available ||
          server.is_full() || !is_in_service(server))
        continue;
      const std::tuple cost{count_same_domain(map_, index, members),
                            copyset_id && !has_room(index, *copyset_id),
                            copysets_by_server_[index].size(), shared_counts[index], index};
      if (!best || cost < *best) best = cost;
    }
    return best ? std::optional(std::get<4>(*best)) : std::nullopt;
  }

  proto::ClusterMap& map_;
  std::span<const ServerVerdict> verdicts_;
  std::vector<std::vector<CopysetId>> copysets_by_server_;
  std::vector<ServerIndex> unplaced_servers_;
};

}  // namespace

ServerSet get_member_set(const proto::Copyset& copyset) {
  ServerSet servers;
  for (const auto& member : copyset.members()) servers.insert(member.server_index());
  return servers;
}

uint32_t count_replicas(const proto::ClusterMap& map) {
  std::optional<uint32_t> min_count;
  for (const proto::Copyset& copyset : map.copysets()) {
    const uint32_t count =
        copyset.members_size() - (find_incoming_member(copyset) != nullptr ? 1 : 0);
    min_count = std::min(min_count.value_or(count), count);
  }
  return min_count.value_or(0);
}

int count_same_domain(const proto::ClusterMap& map, ServerIndex server_index,
                      const ServerSet& members) {
  const std::string& domain = map.servers(server_index).failure_domain();
  return static_cast<int>(std::ranges::count_if(members, [&](ServerIndex member) {
    return !domain.empty() && map.servers(member).failure_domain() == domain;
  }));
}

std::optional<proto::ClusterMap> plan_cluster_map(
    const proto::ClusterMap& map, const ClusterConfig& config, uint64_t incarnation,
    std::span<const ServerVerdict> verdicts, uint32_t min_copyset_count,
    const std::set<CopysetId>& move_limited_copyset_ids, bool allows_shared_domains) {
  proto::ClusterMap next = map;
  next.set_format_version(kClusterMapFormatVersion);
  next.set_cluster_id(config.cluster_id);
  next.set_incarnation(incarnation);

  MapBuilder builder(next, verdicts);
  builder.apply_config(config);
  for (ServerIndex index = 0; index < verdicts.size(); ++index) builder.apply_verdict(index);
  builder.undo_replacements();
  for (ServerIndex index = 0; index < verdicts.size(); ++index) {
    if (verdicts[index].state == ServerVerdict::State::kDown || verdicts[index].is_full) {
      builder.replace_server(index);
    }
  }
  update_write_shares(next, verdicts);
  builder.finish_replacements();
  move_copysets(next, config.rebalance_generation, verdicts, move_limited_copyset_ids);
  builder.index_copysets();
  // New servers take over existing copysets first, and get empty ones only to fill their share.
  if (next.balanced_generation() != map.balanced_generation()) builder.mark_all_servers_unplaced();
  const uint32_t replica_count = std::max(config.data_replica_count, count_replicas(map));
  if (map.copysets().empty() || next.balanced_generation() >= config.rebalance_generation ||
      builder.is_blocked()) {
    builder.add_copysets(replica_count);
  }
  // A rebalancing can take hours, and cannot end while a member is down.
  builder.add_overflow_copyset(replica_count, allows_shared_domains);
  if (map.copysets().empty()) builder.duplicate_copysets(min_copyset_count);

  if (next.SerializeAsString() == map.SerializeAsString()) return std::nullopt;
  next.set_version(map.version() + 1);
  return next;
}

}  // namespace capfs
