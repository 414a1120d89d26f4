#pragma once

#include "sim/cluster/simulated_cluster.h"

namespace capfs::sim {

// Returns the shape of a cluster, with limits that are often so low that rare branches run.
ClusterOptions generate_cluster_options(uint64_t seed);

}  // namespace capfs::sim
