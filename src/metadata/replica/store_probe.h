#pragma once

#include "metadata/replica/node_driver.h"

namespace capfs {

// While an access of the leader's store is stalled, asks the other voters to read the same keys,
// and transfers the leadership to one that can. So a stall of all disks causes no election. Runs
// until it is cancelled.
Task<> replace_stalled_leader(ReplicaComponents components, NodeDriver* driver);

// Reads the first record of the request's range, after the commands that are committed.
Task<Result<Reply<proto::ProbeStoreResponse>>> answer_store_probe(StoreExecutor* executor,
                                                                  proto::ProbeStoreRequest request);

}  // namespace capfs
