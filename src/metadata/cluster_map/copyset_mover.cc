#include "metadata/cluster_map/copyset_mover.h"

#include <algorithm>
#include <tuple>
#include <vector>

namespace capfs {
namespace {

// A rebalancing move needs a difference in utilization of this many times the copyset's size, and
// of this fraction of the mean. Both keep a move from being reversed by later writes.
constexpr double kMinGapInCopysets = 1.5;
constexpr double kMinRelativeGap = 0.1;
constexpr int kMaxMovesPerMember = 2;

class CopysetMover {
 public:
  CopysetMover(proto::ClusterMap& map, std::span<const ServerVerdict> verdicts)
      : map_(map), verdicts_(verdicts), loads_(map.servers_size()), sizes_(map.copysets_size()) {
    for (const ServerVerdict& verdict : verdicts) {
      for (const auto& [copyset_id, byte_count] : verdict.copyset_bytes) {
        if (copyset_id < sizes_.size())
          sizes_[copyset_id] = std::max(sizes_[copyset_id], byte_count);
      }
    }
  }

  void end_moves() {
    for (CopysetId copyset_id = 0; copyset_id < sizes_.size(); ++copyset_id) {
      const proto::CopysetMember* incoming = find_incoming_member(map_.copysets(copyset_id));
      if (incoming == nullptr) continue;
      const ServerIndex source = incoming->source_server_index();
      // An inactive fourth member would raise the write quorum and store nothing.
      if (!is_active(*incoming) || !is_in_service(map_.servers(incoming->server_index()))) {
        remove_member(copyset_id, incoming->server_index());
      } else if (is_complete_without(copyset_id, source) || verdicts_[source].is_abandoned) {
        remove_member(copyset_id, source);
      } else if (map_.servers(incoming->server_index()).is_full() &&
                 is_complete_without(copyset_id, incoming->server_index())) {
        // The destination cannot finish its backfill, and the other members have every chunk.
        remove_member(copyset_id, incoming->server_index());
      }
    }
  }

  // Counts each move as finished.
  void compute_loads() {
    for (CopysetId copyset_id = 0; copyset_id < sizes_.size(); ++copyset_id) {
      const proto::Copyset& copyset = map_.copysets(copyset_id);
      for (const proto::CopysetMember& member : copyset.members()) {
        ++loads_[member.server_index()].copyset_count;
        loads_[member.server_index()].byte_count += sizes_[copyset_id];
      }
      if (const proto::CopysetMember* incoming = find_incoming_member(copyset)) {
        --loads_[incoming->source_server_index()].copyset_count;
        loads_[incoming->source_server_index()].byte_count -= sizes_[copyset_id];
        loads_[incoming->server_index()].incoming_bytes += sizes_[copyset_id];
      }
    }
  }

  void drain_servers() {
    for (CopysetId copyset_id = 0; copyset_id < sizes_.size(); ++copyset_id) {
      for (const ServerIndex source : get_member_set(map_.copysets(copyset_id))) {
        if (is_in_service(map_.servers(source)) || !can_move(copyset_id, source)) continue;
        if (const auto destination = select_destination(copyset_id, source)) {
          start_move(copyset_id, source, *destination);
        }
      }
    }
  }

  // Returns true if no move is running or possible, and none may become possible when a server has
  // started or reconciled.
  bool rebalance_servers(const std::set<CopysetId>& move_limited_copyset_ids) {
    double total_bytes = 0;
    double total_capacity = 0;
    bool is_finished = true;
    for (ServerIndex index = 0; index < loads_.size(); ++index) {
      if (!is_in_service(map_.servers(index))) continue;
      if (map_.servers(index).boot_id() == 0 ||
          verdicts_[index].state == ServerVerdict::State::kUnknown) {
        is_finished = false;
      }
      total_bytes += static_cast<double>(loads_[index].byte_count);
      total_capacity += static_cast<double>(verdicts_[index].total_bytes);
    }
    for (CopysetId copyset_id = 0; copyset_id < sizes_.size(); ++copyset_id) {
      if (!can_move(copyset_id, std::nullopt) ||
          rebalance_copyset(copyset_id, total_bytes / std::max(total_capacity, 1.0),
                            move_limited_copyset_ids.contains(copyset_id))) {
        is_finished = false;
      }
    }
    return is_finished;
  }

 private:
  struct Load {
    uint64_t byte_count = 0;
    uint64_t incoming_bytes = 0;
    int copyset_count = 0;
  };

  double get_fraction(ServerIndex index, uint64_t byte_count) const {
    return static_cast<double>(byte_count) /
           static_cast<double>(std::max<uint64_t>(verdicts_[index].total_bytes, 1));
  }
  double get_utilization(ServerIndex index) const {
    return get_fraction(index, loads_[index].byte_count);
  }

  bool is_complete_without(CopysetId copyset_id, std::optional<ServerIndex> excluded_index) const {
    const proto::Copyset& copyset = map_.copysets(copyset_id);
    return std::ranges::all_of(copyset.members(), [&](const proto::CopysetMember& member) {
      const ServerVerdict& verdict = verdicts_[member.server_index()];
      return member.server_index() == excluded_index ||
             (is_active(member) && !verdict.damaged_copyset_ids.contains(copyset_id) &&
              verdict.is_complete(copyset_id, get_latest_join_epoch(copyset)));
    });
  }

  bool can_move(CopysetId copyset_id, std::optional<ServerIndex> source) const {
    const proto::Copyset& copyset = map_.copysets(copyset_id);
    return find_incoming_member(copyset) == nullptr && is_writable(copyset) &&
           std::ranges::none_of(copyset.members(), has_predecessors) &&
           is_complete_without(copyset_id, source);
  }

  int count_conflicts(CopysetId copyset_id, ServerIndex source, ServerIndex index) const {
    ServerSet others = get_member_set(map_.copysets(copyset_id));
    others.erase(source);
    return count_same_domain(map_, index, others);
  }

  // Waits for a server in the best failure domain, instead of taking one in a worse domain.
  std::optional<ServerIndex> select_destination(CopysetId copyset_id, ServerIndex source) const {
    std::optional<std::tuple<int, bool, double, int, ServerIndex>> best;
    for (ServerIndex index = 0; index < loads_.size(); ++index) {
      const proto::DataServerEntry& server = map_.servers(index);
      if (!is_in_service(server) || find_member(map_.copysets(copyset_id), index) != nullptr) {
        continue;
      }
      const bool is_usable =
          server.is_up() && !server.is_full() &&
          verdicts_[index].available_bytes > loads_[index].incoming_bytes + sizes_[copyset_id];
      const std::tuple cost{count_conflicts(copyset_id, source, index), !is_usable,
                            get_utilization(index), loads_[index].copyset_count, index};
      if (!best || cost < *best) best = cost;
    }
    if (!best || std::get<1>(*best)) return std::nullopt;
    return std::get<4>(*best);
  }

  bool rebalance_copyset(CopysetId copyset_id, double mean_utilization, bool is_move_limited) {
    const ServerSet members = get_member_set(map_.copysets(copyset_id));
    std::vector<ServerIndex> sources(members.begin(), members.end());
    std::ranges::sort(sources, {},
                      [&](ServerIndex index) { return std::pair(-get_utilization(index), index); });
    for (const ServerIndex source : sources) {
      const std::optional<ServerIndex> destination = select_destination(copyset_id, source);
      if (!destination) continue;
      const int removed_conflict_count = count_conflicts(copyset_id, source, source) -
                                         count_conflicts(copyset_id, source, *destination);
      const double min_gap =
          std::max({kMinGapInCopysets * get_fraction(*destination, sizes_[copyset_id]),
                    kMinGapInCopysets * get_fraction(source, sizes_[copyset_id]),
                    kMinRelativeGap * mean_utilization});
      const bool evens_out = !is_move_limited && sizes_[copyset_id] != 0 &&
                             get_utilization(source) > mean_utilization &&
                             get_utilization(*destination) < mean_utilization &&
                             get_utilization(source) - get_utilization(*destination) > min_gap;
      if (removed_conflict_count > 0 || (removed_conflict_count == 0 && evens_out)) {
        start_move(copyset_id, source, *destination);
        return true;
      }
    }
    return false;
  }

  void start_move(CopysetId copyset_id, ServerIndex source, ServerIndex destination) {
    proto::Copyset& copyset = *map_.mutable_copysets(copyset_id);
    copyset.set_epoch(copyset.epoch() + 1);
    proto::CopysetMember& member = *copyset.add_members();
    member.set_server_index(destination);
    member.set_join_epoch(copyset.epoch());
    member.set_source_server_index(source);
    --loads_[source].copyset_count;
    loads_[source].byte_count -= sizes_[copyset_id];
    ++loads_[destination].copyset_count;
    loads_[destination].byte_count += sizes_[copyset_id];
    loads_[destination].incoming_bytes += sizes_[copyset_id];
  }

  void remove_member(CopysetId copyset_id, ServerIndex server_index) {
    proto::Copyset& copyset = *map_.mutable_copysets(copyset_id);
    copyset.set_epoch(copyset.epoch() + 1);
    auto& members = *copyset.mutable_members();
    members.erase(std::ranges::find(members, server_index, &proto::CopysetMember::server_index));
    for (proto::CopysetMember& member : members) member.clear_source_server_index();
  }

  proto::ClusterMap& map_;
  std::span<const ServerVerdict> verdicts_;
  std::vector<Load> loads_;      // By server index.
  std::vector<uint64_t> sizes_;  // By copyset ID.
};

}  // namespace

void move_copysets(proto::ClusterMap& map, uint64_t rebalance_generation,
                   std::span<const ServerVerdict> verdicts,
                   const std::set<CopysetId>& move_limited_copyset_ids) {
  if (std::cmp_not_equal(verdicts.size(), map.servers_size())) return;
  CopysetMover mover(map, verdicts);
  mover.end_moves();
  mover.compute_loads();
  mover.drain_servers();
  if (map.balanced_generation() < rebalance_generation &&
      mover.rebalance_servers(move_limited_copyset_ids)) {
    map.set_balanced_generation(rebalance_generation);
  }
}

void MoveCounter::record_moves(const proto::ClusterMap& previous, const proto::ClusterMap& next) {
  for (int index = 0; index < std::min(previous.copysets_size(), next.copysets_size()); ++index) {
    const proto::Copyset& copyset = next.copysets(index);
    const proto::CopysetMember* incoming = find_incoming_member(copyset);
    if (incoming != nullptr &&
        find_member(previous.copysets(index), incoming->server_index()) == nullptr &&
        ++move_counts_[index] >= kMaxMovesPerMember * (copyset.members_size() - 1)) {
      move_limited_ids_.insert(index);
    }
  }
}

const std::set<CopysetId>& MoveCounter::get_move_limited_ids(uint64_t rebalance_generation) {
  if (std::exchange(rebalance_generation_, rebalance_generation) != rebalance_generation) {
    move_counts_.clear();
    move_limited_ids_.clear();
  }
  return move_limited_ids_;
}

}  // namespace capfs
