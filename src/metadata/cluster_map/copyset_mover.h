#pragma once

#include "metadata/cluster_map/map_planner.h"

namespace capfs {

// Starts, finishes and cancels the moves of copysets in `map`: away from draining servers, and from
// fuller to emptier servers while `map.balanced_generation()` is below `rebalance_generation`. A
// move adds a member, and removes its source once all others are complete. A pure function.
void move_copysets(proto::ClusterMap& map, uint64_t rebalance_generation,
                   std::span<const ServerVerdict> verdicts);

}  // namespace capfs
