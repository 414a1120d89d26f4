#pragma once

#include "metadata/replica/node_driver.h"

namespace capfs {

// Tells the restart rule, whenever it needs that, which servers may hold a replica of this shard:
// the hosts in the topology, and each server that is silent or that only others know. The topology
// on this disk may be as old as its log. Ends with the restart rule's wait.
Task<> report_possible_hosts(ReplicaComponents components, NodeDriver* driver);

}  // namespace capfs
