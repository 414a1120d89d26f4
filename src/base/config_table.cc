#include "base/config_table.h"

#include <limits>

namespace capfs {
namespace {

constexpr Duration kMinLeaseDuration = 100ms;
constexpr Duration kMaxLeaseDuration = 1h;
constexpr size_t kMaxDotsPerLine = 200;

Result<std::string> parse_failure_domain(std::string_view text) {
  if (text.empty()) return make_error(ErrorCode::kInvalidArgument, "must not be empty");
  return std::string(text);
}

Result<Duration> parse_lease_duration(std::string_view text) {
  CAPFS_ASSIGN_OR_RETURN(const Duration duration, parse_duration(text));
  if (duration >= kMinLeaseDuration && duration <= kMaxLeaseDuration) return duration;
  return make_error(ErrorCode::kInvalidArgument, "{} is not between {} and {}",
                    format_duration(duration), format_duration(kMinLeaseDuration),
                    format_duration(kMaxLeaseDuration));
}

// toml++ limits the nesting of values but not that of dotted keys, and it recurses over both.
Result<void> check_key_nesting(std::string_view text, std::string_view file_name) {
  size_t line_number = 1;
  size_t dot_count = 0;
  for (const char character : text) {
    if (character == '\n') {
      ++line_number;
      dot_count = 0;
    } else if (character == '.' && ++dot_count > kMaxDotsPerLine) {
      return make_error(ErrorCode::kInvalidArgument, "{}:{}: a line may have at most {} dots",
                        file_name, line_number, kMaxDotsPerLine);
    }
  }
  return {};
}

}  // namespace

Result<toml::table> parse_toml(std::string_view text, std::string_view file_name) {
  CAPFS_RETURN_IF_ERROR(check_key_nesting(text, file_name));
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}", file_name,
                      error.source().begin.line, error.description());
  }
}

Result<std::string> parse_identifier(std::string_view text) {
  CAPFS_RETURN_IF_ERROR(check_identifier(text));
  return std::string(text);
}

Result<void> read_cluster_settings(const TableReader& root, ClusterConfig& config) {
  if (root.has_key("shard_count")) {
    CAPFS_ASSIGN_OR_RETURN(config.shard_count,
                           root.read_positive_integer("shard_count", kMaxShardCount));
  }
  if (root.has_key("metadata_replica_count")) {
    CAPFS_ASSIGN_OR_RETURN(config.metadata_replica_count,
                           root.read_positive_integer("metadata_replica_count", kMaxReplicaCount));
  }
  if (root.has_key("data_replica_count")) {
    CAPFS_ASSIGN_OR_RETURN(config.data_replica_count,
                           root.read_positive_integer("data_replica_count", kMaxReplicaCount));
  }
  if (root.has_key("lease_duration")) {
    CAPFS_ASSIGN_OR_RETURN(config.lease_duration,
                           root.read_string("lease_duration", parse_lease_duration));
  }
  return {};
}

Result<void> check_replica_counts(const TableReader& root, const ClusterConfig& config) {
  if (config.metadata_servers.size() < config.metadata_replica_count) {
    return root.make_key_error(
        "metadata_replica_count",
        fmt::format("{} exceeds the number of metadata servers, {}",
                    config.metadata_replica_count.value_or(0), config.metadata_servers.size()));
  }
  if (config.data_servers.size() < config.data_replica_count) {
    return root.make_key_error("data_replica_count",
                               fmt::format("{} exceeds the number of data servers, {}",
                                           config.data_replica_count, config.data_servers.size()));
  }
  return {};
}

Result<std::vector<ServerConfig>> ServerListReader::read_servers(const TableReader& root,
                                                                 std::string_view key) {
  CAPFS_ASSIGN_OR_RETURN(const std::vector<TableReader> tables, root.read_tables(key));
  std::vector<ServerConfig> servers;
  for (const TableReader& table : tables) {
    CAPFS_RETURN_IF_ERROR(table.check_keys({"name", "address", "failure_domain"}));
    ServerConfig& server = servers.emplace_back();
    CAPFS_ASSIGN_OR_RETURN(server.name, table.read_string("name", parse_identifier));
    CAPFS_ASSIGN_OR_RETURN(server.address, table.read_string("address", parse_address));
    server.failure_domain = server.name;
    CAPFS_RETURN_IF_ERROR(add_server(table, server));
  }
  return servers;
}

Result<void> ServerListReader::add_server(const TableReader& table, ServerConfig& server) {
  if (table.has_key("failure_domain")) {
    CAPFS_ASSIGN_OR_RETURN(server.failure_domain,
                           table.read_string("failure_domain", parse_failure_domain));
  }
  if (!names_.insert(server.name).second) {
    return table.make_key_error("name", fmt::format("{} is used twice", server.name));
  }
  if (server.address.port == 0) {
    return table.make_key_error("address", "port 0 is not within 1 to 65535");
  }
  const auto [entry, is_new] = names_by_address_.emplace(server.address, server.name);
  if (is_new) return {};
  return table.make_key_error("address", fmt::format("{} is also the address of {}",
                                                     server.address.format(), entry->second));
}

}  // namespace capfs
