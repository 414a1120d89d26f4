#pragma once

// cluster.toml, and the notation for sizes, durations and addresses. Parsing fails with
// kInvalidArgument and a message for the user.

#include <filesystem>
#include <string>
#include <string_view>

#include "base/cluster_config.h"
#include "base/result.h"

namespace capfs {

// Accepts "4096", "200GB", "200 GiB" and "1.5tb". KB to PB are powers of 1000, and KiB to PiB are
// powers of 1024. Rejects "200G", which tools read in both ways.
Result<uint64_t> parse_size(std::string_view text);

// Accepts a number with one of the units ns, us, ms, s, m, min, h and d, such as "10s" or "0.5 s".
Result<Duration> parse_duration(std::string_view text);
// Returns the shortest exact form that parse_duration() accepts.
std::string format_duration(Duration duration);

// Accepts "host:port" and "[IPv6 address]:port".
Result<Address> parse_address(std::string_view text);

// An error starts with "`file_name`:line: ".
Result<ClusterConfig> parse_cluster_config(std::string_view text, std::string_view file_name);
std::string format_cluster_config(const ClusterConfig& config);

Result<ClusterConfig> read_cluster_config(const std::filesystem::path& path);
// Fails, and writes nothing, if read_cluster_config() would reject `config`.
Result<void> write_cluster_config(const std::filesystem::path& path, const ClusterConfig& config);

}  // namespace capfs
