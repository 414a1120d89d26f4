#pragma once

#include "base/cluster_config.h"
#include "base/result.h"
#include "protocol/cluster.pb.h"
#include "protocol/topology.pb.h"

namespace capfs {

// Returns `config` after the change, with the same topology version. Fails with the reason if the
// change is invalid or would leave too few replicas, failure domains or free bytes. `data` is the
// current state of the data servers. A pure function.
Result<ClusterConfig> plan_topology_change(ClusterConfig config,
                                           const proto::ChangeTopologyRequest& request,
                                           const proto::GetDataStatusResponse& data);

// True if plan_topology_change() reads its `data` argument for `request`.
bool needs_data_status(const ClusterConfig& config, const proto::ChangeTopologyRequest& request);

}  // namespace capfs
