#pragma once

#include <set>
#include <vector>

#include "rpc/data_plane/cluster_map.h"

namespace capfs {

// Tracks which disks have the writes of each writable epoch. A restarted server cannot know whether
// it has missed one. The state lasts for one term of leadership.
class WriteCoverage {
 public:
  // Call for each version of the map.
  void record_map(const proto::ClusterMap& map);
  void record_response(const proto::ClusterMap& map, ServerIndex server_index,
                       const proto::HeartbeatResponse& response);
  // True if the active members together have the writes of every epoch.
  bool is_covered(const proto::ClusterMap& map, CopysetId copyset_id) const;

 private:
  using DiskSet = std::set<std::pair<ServerIndex, uint64_t>>;  // With the disk ID.

  // By copyset ID. Each disk of a set has all writes of the epochs that the set stands for.
  std::vector<std::set<DiskSet>> holder_sets_;
};

}  // namespace capfs
