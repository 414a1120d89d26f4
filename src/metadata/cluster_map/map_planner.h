#pragma once

#include <optional>
#include <span>
#include <vector>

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
  std::vector<CopysetId> reconciled_copyset_ids;  // Those reconciled at least once.
  // Only for kDown: the server has been down for long enough to be replaced.
  bool is_replaceable = false;
};

// Returns the successor of `map`, or nullopt if nothing has to change. `verdicts` has one element
// for each server of `map`. A pure function.
std::optional<proto::ClusterMap> plan_cluster_map(const proto::ClusterMap& map,
                                                  const ClusterConfig& config, uint64_t incarnation,
                                                  std::span<const ServerVerdict> verdicts);

}  // namespace capfs
