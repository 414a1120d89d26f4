#pragma once

// The blocking calls of protocol/access.proto. Each repeats its request for at most `timeout`.

#include <string>
#include <vector>

#include "cli/rpc_caller.h"
#include "protocol/access.pb.h"

namespace capfs {

Result<void> add_revocation(RpcCaller& caller, const proto::Revocation& revocation,
                            Duration timeout);
Result<proto::Revocations> list_revocations(RpcCaller& caller, Duration timeout);
// Returns the shards and data servers that have not confirmed `revocation`.
std::vector<std::string> wait_for_enforcement(RpcCaller& caller,
                                              const proto::Revocation& revocation,
                                              Duration timeout);

Result<InodeId> resolve_directory(RpcCaller& caller, const std::string& path, Duration timeout);

}  // namespace capfs
