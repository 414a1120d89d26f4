#pragma once

#include "base/cluster_config.h"
#include "base/result.h"

namespace capfs {

// Gives the servers free, consecutive ports below the default ephemeral range, on a random address
// in 127.0.0.0/8. A test of a port cannot reserve it, not between the test and the start and not
// while a server is down; an address of its own keeps other clusters and outgoing connections away.
Result<void> assign_loopback_addresses(ClusterConfig& config);

}  // namespace capfs
