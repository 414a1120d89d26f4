#pragma once

// The link test of `capfs bench handoff`: every reader downloads from other readers while they
// download from it, through TLS and nothing else.

#include "bench/handoff.pb.h"
#include "cli/rpc_caller.h"

namespace capfs {

inline constexpr size_t kLinkTestConnectionCount = 4;

// Answers the other readers' link tests. Returns the address that they connect to.
Result<Address> serve_link_tests(RpcCaller& caller, const std::optional<Address>& listen_address);

// Blocks for the duration of `test`, and returns the rate of the download.
proto::HandoffOutcome run_link_test(RpcCaller& caller, const proto::LinkTest& test);

}  // namespace capfs
