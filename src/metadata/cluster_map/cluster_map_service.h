#pragma once

#include <memory>

#include "metadata/replica/replicated_service.h"

namespace capfs {

struct ClusterMapOptions {
  Duration heartbeat_interval = 500ms;
  // A data server that answers no heartbeat for this long is down, and its copysets are degraded.
  // One that a waiting client or server reports is tested at once, with a shorter timeout.
  Duration heartbeat_timeout = 2s;
  // A data server that is down for this long is replaced in its copysets, if a spare exists.
  // If it returns before the spare has been backfilled, it gets its position back.
  // It exceeds a reboot, and is shorter for a server that answers or is not in service.
  Duration replacement_delay = 10min;
  // A server that may have the last copy of a chunk is replaced only after this long.
  Duration abandonment_delay = 1h;
  // How long a server stays down that the leader reaches, but that other data servers do not, or
  // that is slow.
  Duration exclusion_duration = 15s;
  // Of a new cluster. The first chunks can later spread over at most this many sets of servers.
  uint32_t min_copyset_count = 8;
  // Keeps writes working while all servers of a needed failure domain are full. Off, because those
  // chunks then have two copies in one domain. Turn it on if a domain has a single, smaller server.
  bool allows_shared_domains = false;
};

// Returns the service ServiceId::kClusterMap, which only the root shard hosts. It registers the
// handlers of protocol/cluster.proto on the endpoint of `context`, which must outlive it.
std::unique_ptr<ReplicatedService> create_cluster_map_service(
    ReplicaContext& context, const ClusterMapOptions& options = {});

}  // namespace capfs
