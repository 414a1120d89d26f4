#pragma once

#include <memory>

#include "metadata/replica/replicated_service.h"

namespace capfs {

// Returns the revocation list of one shard, which every replica enforces on its endpoint. The root
// shard accepts new entries. The leader of any other shard copies them into its own log, so that
// the shard enforces them after a restart even if the root shard is down.
std::unique_ptr<ReplicatedService> create_revocation_service(ReplicaContext& context);

}  // namespace capfs
