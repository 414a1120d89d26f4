#pragma once

#include "metadata/replica/node_driver.h"
#include "metadata/replica/slow_leader_detector.h"

namespace capfs {

// Balances the leaders of a cluster with several shards. Each shard prefers the first server of its
// placement. Another leader transfers the leadership once that server has been a caught-up voter
// for 5 s that `detector` does not suspect, and tries no more often than that. Runs until it is
// cancelled.
Task<> balance_leadership(ReplicaComponents components, NodeDriver* driver,
                          const SlowLeaderDetector* detector);

}  // namespace capfs
