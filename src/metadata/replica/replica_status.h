#pragma once

#include "base/cluster_config.h"
#include "protocol/replica.pb.h"
#include "raft/status.h"

namespace capfs {

// Returns the fields of the status that describe a running Raft node.
proto::GetReplicaStatusResponse encode_node_status(const raft::Status& status, bool is_leading,
                                                   const ShardPlacement& placement);

}  // namespace capfs
