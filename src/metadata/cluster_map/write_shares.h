#pragma once

#include <span>

#include "metadata/cluster_map/map_planner.h"

namespace capfs {

// Sets the `skipped_write_percent` of each server that is up, so that one with less free space than
// the median gets new chunks in proportion to it. A small difference changes nothing, because every
// client fetches a new map.
void update_write_shares(proto::ClusterMap& map, std::span<const ServerVerdict> verdicts);

// True if the server is full, or has at most a tenth of the median free space.
bool is_nearly_full(const proto::DataServerEntry& server);

}  // namespace capfs
