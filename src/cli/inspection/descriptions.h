#pragma once

// Phrases and JSON values that the reporting commands share. Every name in them is escaped.

#include <nlohmann/json.hpp>

#include "protocol/cluster.pb.h"
#include "protocol/inspection.pb.h"

namespace capfs {

// Returns "1 shard" or "2 shards".
std::string format_count(uint64_t count, std::string_view noun);
// Returns "a", "a and b", "a, b and c" or, for a higher `total_count`, "a, b, c and 5 more".
std::string format_list(const std::vector<std::string>& items, size_t total_count = 0);
// Returns "shard 3" or "shards 0-5, 9". Requires ascending IDs.
std::string format_shard_ids(const std::vector<uint32_t>& shard_ids);
// Returns "up", "recovering", "slow" or "down".
std::string_view get_state_name(const proto::DataServerStatus& server);
// Rounds to 0.1 s.
double convert_to_seconds(uint64_t duration_ns);

// Returns the fields `client`, `operation`, `wait_seconds` and `reason`.
nlohmann::ordered_json convert_wait_to_json(const proto::WaitDescription& wait);
// Returns a sentence without its period, from those fields.
std::string format_wait(const nlohmann::ordered_json& wait);

}  // namespace capfs
