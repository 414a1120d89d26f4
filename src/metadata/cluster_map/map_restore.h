#pragma once

#include "base/result.h"
#include "protocol/cluster.pb.h"

namespace capfs {

// Returns the successor of `map` with the copysets of the backup. A member that `map` does not have
// in service is replaced by one that it has; the servers that hold the chunks then hand them over.
// Fails if the backup's map is invalid, or if `map` has too few servers. A pure function.
Result<proto::ClusterMap> plan_restored_map(const proto::ClusterMap& map,
                                            const proto::RestoreClusterMapRequest& request);

}  // namespace capfs
