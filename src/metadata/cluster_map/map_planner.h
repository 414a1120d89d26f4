#pragma once

#include <map>
#include <optional>
#include <span>

#include "rpc/data_plane/cluster_map.h"

namespace capfs {

// What the leader has concluded about one data server.
struct ServerVerdict {
  enum class State : uint8_t { kUnknown, kUp, kDown };

  State state = State::kUnknown;
  // Only for kUp.
  uint64_t boot_id = 0;
  uint64_t disk_id = 0;
  bool is_full = false;
  // The reconciled epoch of each copyset in which the server reports no lost chunk.
  std::map<CopysetId, uint64_t> complete_epochs;
  // Only for kDown: the server has been down for long enough to be replaced.
  bool is_replaceable = false;
  // Only for kDown: it has been down for so long that even its last copies are given up.
  bool is_abandoned = false;
};

// Returns the successor of `map`, or nullopt if nothing has to change. `verdicts` has one element
// for each server of `map`. A pure function.
std::optional<proto::ClusterMap> plan_cluster_map(const proto::ClusterMap& map,
                                                  const ClusterConfig& config, uint64_t incarnation,
                                                  std::span<const ServerVerdict> verdicts);

}  // namespace capfs
