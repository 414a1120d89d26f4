#include "metadata/metadata_server.h"

#include "metadata/access/revocation_service.h"
#include "metadata/cluster_map/cluster_map_service.h"
#include "metadata/files/file_service.h"
#include "metadata/topology/topology_service.h"

namespace capfs {

std::unique_ptr<Replica> create_metadata_replica(const ReplicaEnvironment& environment,
                                                 ReplicaOptions options,
                                                 const ClusterMapOptions& map_options) {
  std::vector<ServiceFactory> factories{{ServiceId::kFiles, create_file_service},
                                        {ServiceId::kRevocations, create_revocation_service}};
  if (options.shard_id == kRootShardId) {
    factories.push_back({ServiceId::kClusterMap, [map_options](ReplicaContext& context) {
                           return create_cluster_map_service(context, map_options);
                         }});
    factories.push_back({ServiceId::kTopology, create_topology_service});
  }
  return Replica::create(environment, std::move(options), std::move(factories));
}

}  // namespace capfs
