#pragma once

#include <nlohmann/json.hpp>

#include "cli/rpc_caller.h"

namespace capfs {

// Samples the shards for `interval`, and returns the document of `capfs top --json`; see
// docs/commands.md. Requires an administrator, and arguments within the limits in
// metadata/inspection/inspection_calls.h. Blocks, and changes the configuration of `caller`.
nlohmann::ordered_json query_top(RpcCaller& caller, Duration interval, uint32_t row_count);

std::string format_top(const nlohmann::ordered_json& top);

}  // namespace capfs
