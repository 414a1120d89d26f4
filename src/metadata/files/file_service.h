#pragma once

#include <memory>

#include "metadata/replica/replicated_service.h"

namespace capfs {

namespace files {

class FileState;
struct FileLimits;

// create_file_service() with other limits than the default ones.
std::unique_ptr<ReplicatedService> create_service(ReplicaContext& context,
                                                  const FileLimits& limits);

}  // namespace files

// Returns the authority for the files of one shard, and registers the handlers of
// protocol/session.proto and protocol/shard.proto with the endpoint of `context`. A new service
// has the state of an empty log. `context` must outlive it, and its owner must call
// RpcEndpoint::cancel_handlers() before destroying it.
std::unique_ptr<ReplicatedService> create_file_service(ReplicaContext& context);

// Returns the replicated state of `service`, which must come from create_file_service(), for
// inspection on its event loop. See file_state.h and invariants.h.
const files::FileState& get_file_state(const ReplicatedService& service);

}  // namespace capfs
