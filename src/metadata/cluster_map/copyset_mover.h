#pragma once

#include "metadata/cluster_map/map_planner.h"

namespace capfs {

// Starts, finishes and cancels the moves of copysets in `map`: away from draining servers, and from
// fuller to emptier servers while `map.balanced_generation()` is below `rebalance_generation`. A
// move adds a member, and removes its source once all others are complete. A pure function.
void move_copysets(proto::ClusterMap& map, uint64_t rebalance_generation,
                   std::span<const ServerVerdict> verdicts,
                   const std::set<CopysetId>& move_limited_copyset_ids);

// Limits the moves of each copyset in one rebalancing. Short-lived files can change the sizes
// faster than moves finish, and the servers would then never be even.
class MoveCounter {
 public:
  // Counts the moves that start between `previous` and `next`.
  void record_moves(const proto::ClusterMap& previous, const proto::ClusterMap& next);
  // Starts the counts again if `rebalance_generation` differs from that of the last call.
  const std::set<CopysetId>& get_move_limited_ids(uint64_t rebalance_generation);

 private:
  uint64_t rebalance_generation_ = 0;
  std::map<CopysetId, int> move_counts_;
  std::set<CopysetId> move_limited_ids_;
};

}  // namespace capfs
