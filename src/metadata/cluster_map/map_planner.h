#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>

#include "rpc/data_plane/cluster_map.h"

namespace capfs {

// What the leader has concluded about one data server.
struct ServerVerdict {
  enum class State : uint8_t { kUnknown, kUp, kDown };

  bool is_complete(CopysetId copyset_id, uint64_t epoch) const {
    const auto entry = complete_epochs.find(copyset_id);
    return entry != complete_epochs.end() && entry->second >= epoch;
  }

  State state = State::kUnknown;
  // Only for kUp.
  uint64_t boot_id = 0;
  uint64_t disk_id = 0;
  bool is_full = false;
  uint64_t total_bytes = 0;
  uint64_t available_bytes = 0;
  std::map<CopysetId, uint64_t> copyset_bytes;
  std::set<CopysetId> damaged_copyset_ids;
  // The reconciled epoch of each copyset in which the server reports no lost chunk.
  std::map<CopysetId, uint64_t> complete_epochs;
  // Only for kDown: the server has been down for long enough to be replaced.
  bool is_replaceable = false;
  // Only for kDown: it has been down for so long that even its last copies are given up.
  bool is_abandoned = false;
  // Only for kDown: its disk is failing, but it runs and has chunks, which it sends to the members.
  bool can_send_chunks = false;
};

using ServerSet = std::set<ServerIndex>;

ServerSet get_member_set(const proto::Copyset& copyset);
// The fewest members of any copyset, without the additional one of a move. 0 if there is none.
uint32_t count_replicas(const proto::ClusterMap& map);
// Counts the `members` in the failure domain of `server_index`.
int count_same_domain(const proto::ClusterMap& map, ServerIndex server_index,
                      const ServerSet& members);

// Returns the successor of `map`, or nullopt if nothing has to change. `verdicts` has one element
// for each server of `map`. The first map has at least `min_copyset_count` copysets. Rebalancing
// does not move `move_limited_copyset_ids` to even out the servers. See ClusterMapOptions for
// `allows_shared_domains`. A pure function.
std::optional<proto::ClusterMap> plan_cluster_map(
    const proto::ClusterMap& map, const ClusterConfig& config, uint64_t incarnation,
    std::span<const ServerVerdict> verdicts, uint32_t min_copyset_count = 1,
    const std::set<CopysetId>& move_limited_copyset_ids = {}, bool allows_shared_domains = false);

}  // namespace capfs
