#pragma once

#include <vector>

#include "metadata/replica/replica_components.h"
#include "protocol/replica.pb.h"

namespace capfs {

using ProbeResponses = std::vector<proto::ProbeReplicaResponse>;

// Probes this shard's replicas on `server_indices` concurrently. Returns, in the same order, the
// responses that arrived in time from the expected cluster, shard and server.
Task<ProbeResponses> probe_servers(ReplicaComponents components,
                                   std::vector<uint32_t> server_indices,
                                   bool is_forming_group = false);

}  // namespace capfs
