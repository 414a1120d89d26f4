#pragma once

#include <memory>

#include "metadata/replica/replicated_service.h"

namespace capfs {

// Returns the service ServiceId::kTopology, which only the root shard hosts. It replicates the
// topology, serves the calls of protocol/topology.proto, and records when a shard has formed or has
// finished a move. `context` must outlive it.
std::unique_ptr<ReplicatedService> create_topology_service(ReplicaContext& context);

}  // namespace capfs
