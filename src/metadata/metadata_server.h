#pragma once

#include "metadata/cluster_map/cluster_map_service.h"
#include "metadata/replica/replica.h"
#include "metadata/store/store_factories.h"

namespace capfs {

// Returns a replica with the file service and, on shard 0, the cluster map and the topology. A
// metadata server is a ReplicaSupervisor and such replicas, each with its own loop and transport:
//
//   auto replica = create_metadata_replica(
//       {.loop = loop, .transport = transport, .disk = disk, .metrics = metrics},
//       {.config = config, .server_index = 1, .shard_id = 0, .store_factory = store_factory});
//   Result<void> result = co_await replica->start();  // On `loop`.
std::unique_ptr<Replica> create_metadata_replica(const ReplicaEnvironment& environment,
                                                 ReplicaOptions options,
                                                 const ClusterMapOptions& map_options = {});

}  // namespace capfs
