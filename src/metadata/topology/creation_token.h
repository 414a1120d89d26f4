#pragma once

// Servers with empty disks cannot tell the first start of a cluster from the loss of those disks.
// So a new file system needs a token: an empty file in the state directory of a metadata server.

#include "base/cluster_config.h"
#include "base/disk.h"
#include "protocol/creation_token.pb.h"
#include "rpc/endpoint.h"

namespace capfs {

inline constexpr const char* kCreationTokenName = "new-file-system";

// Blocks until the token is durable.
Result<void> store_creation_token(Disk& disk);

// `loop` and `disk` must outlive the handlers of `endpoint`.
void register_creation_token_handler(EventLoop& loop, RpcEndpoint& endpoint, Disk& disk);

// Returns true as soon as one of `servers` reports a token, and false if none does in `timeout`.
Task<bool> find_creation_token(EventLoop* loop, RpcEndpoint* endpoint,
                               std::vector<ServerConfig> servers, Duration timeout);

}  // namespace capfs
