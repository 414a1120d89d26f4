#pragma once

#include "metadata/replica/node_driver.h"

namespace capfs {

// While `driver` leads, makes the identity that runs on each assigned server the voter of that
// server: adds it as a learner, waits until it has caught up, removes the previous voter and
// promotes it. Then removes the members on other servers. Each step follows from the current
// membership, so any leader can continue. Never returns.
Task<> repair_membership(ReplicaComponents components, NodeDriver* driver, uint64_t incarnation);

}  // namespace capfs
