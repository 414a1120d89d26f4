#include "base/config_file.h"

#include <toml++/toml.h>

#include <algorithm>
#include <limits>
#include <map>
#include <set>
#include <sstream>

#include "base/text.h"
#include "base/whole_file.h"

namespace capfs {
namespace {

constexpr int64_t kFormatVersion = 1;
constexpr Duration kMinLeaseDuration = 100ms;
constexpr Duration kMaxLeaseDuration = 1h;
constexpr size_t kMaxDotsPerLine = 200;
constexpr mode_t kConfigFileMode = 0644;

// Reads the keys of one table. Every error names the file, the line and the key.
class TableReader {
 public:
  TableReader(const toml::table& table, std::string_view file_name)
      : table_(table), file_name_(file_name) {}

  // The line is that of `key`, or that of the table if `key` is absent.
  tl::unexpected<Error> make_key_error(std::string_view key, std::string_view cause) const {
    const toml::node* node = table_.get(key);
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}: {}", file_name_,
                      (node != nullptr ? node : &table_)->source().begin.line, escape_bytes(key),
                      cause);
  }

  Result<void> check_keys(std::initializer_list<std::string_view> known_keys) const {
    for (const auto& [key, node] : table_) {
      if (std::ranges::find(known_keys, key.str()) != known_keys.end()) continue;
      return make_key_error(key.str(), fmt::format("unknown key; the keys of this table are {}",
                                                   fmt::join(known_keys, ", ")));
    }
    return {};
  }

  bool has_key(std::string_view key) const { return table_.contains(key); }

  Result<uint32_t> read_positive_integer(std::string_view key, int64_t maximum) const {
    if (!has_key(key)) return make_key_error(key, "required key is missing");
    const std::optional<int64_t> value = table_[key].value_exact<int64_t>();
    if (!value) return make_key_error(key, "expected an integer without quotes");
    if (*value < 1 || *value > maximum) {
      return make_key_error(key, fmt::format("{} is not between 1 and {}", *value, maximum));
    }
    return static_cast<uint32_t>(*value);
  }

  template <typename Value>
  Result<Value> read_string(std::string_view key, Result<Value> (*parse)(std::string_view)) const {
    if (!has_key(key)) return make_key_error(key, "required key is missing");
    const std::optional<std::string_view> text = table_[key].value_exact<std::string_view>();
    if (!text) return make_key_error(key, "expected a string in quotes");
    Result<Value> value = parse(*text);
    if (!value) return make_key_error(key, value.error().message);
    return value;
  }

  // Returns an empty list if `key` is absent.
  Result<std::vector<TableReader>> read_tables(std::string_view key) const {
    std::vector<TableReader> tables;
    if (!has_key(key)) return tables;
    const toml::array* array = table_[key].as_array();
    if (array == nullptr || (!array->empty() && !array->is_array_of_tables())) {
      return make_key_error(key, fmt::format("expected one [[{}]] table for each entry", key));
    }
    for (const toml::node& node : *array) tables.emplace_back(*node.as_table(), file_name_);
    return tables;
  }

 private:
  const toml::table& table_;
  std::string_view file_name_;
};

Result<std::string> parse_identifier(std::string_view text) {
  CAPFS_RETURN_IF_ERROR(check_identifier(text));
  return std::string(text);
}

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

// Reads server lists, and rejects a name or a port that two servers share.
class ServerListReader {
 public:
  // Each server listens on `port_count` consecutive ports.
  Result<std::vector<ServerConfig>> read_servers(const TableReader& root, std::string_view key,
                                                 uint32_t port_count) {
    CAPFS_ASSIGN_OR_RETURN(const std::vector<TableReader> tables, root.read_tables(key));
    std::vector<ServerConfig> servers;
    for (const TableReader& table : tables) {
      CAPFS_RETURN_IF_ERROR(table.check_keys({"name", "address", "failure_domain"}));
      ServerConfig& server = servers.emplace_back();
      CAPFS_ASSIGN_OR_RETURN(server.name, table.read_string("name", parse_identifier));
      CAPFS_ASSIGN_OR_RETURN(server.address, table.read_string("address", parse_address));
      server.failure_domain = server.name;
      if (table.has_key("failure_domain")) {
        CAPFS_ASSIGN_OR_RETURN(server.failure_domain,
                               table.read_string("failure_domain", parse_failure_domain));
      }
      if (!names_.insert(server.name).second) {
        return table.make_key_error("name", fmt::format("{} is used twice", server.name));
      }
      CAPFS_RETURN_IF_ERROR(reserve_ports(table, server, port_count));
    }
    return servers;
  }

 private:
  struct PortRange {
    uint16_t first_port;
    std::string server_name;
  };

  Result<void> reserve_ports(const TableReader& table, const ServerConfig& server,
                             uint32_t port_count) {
    const auto& [host, first_port] = server.address;
    const uint32_t last_port = first_port + port_count - 1;
    if (first_port == 0 || last_port > std::numeric_limits<uint16_t>::max()) {
      return table.make_key_error("address", fmt::format("ports {} to {} are not within 1 to 65535",
                                                         first_port, last_port));
    }
    const auto next = port_ranges_.lower_bound(server.address);
    if (next != port_ranges_.end() && next->first.host == host &&
        next->second.first_port <= last_port) {
      return table.make_key_error(
          "address", fmt::format("{} overlaps ports {} to {} of {} (a metadata server uses one "
                                 "port, and one more for each shard)",
                                 server.address.format(), next->second.first_port, next->first.port,
                                 next->second.server_name));
    }
    port_ranges_[{host, static_cast<uint16_t>(last_port)}] = {first_port, server.name};
    return {};
  }

  std::set<std::string> names_;
  std::map<Address, PortRange> port_ranges_;  // The key has the last port of the range.
};

Result<ClusterConfig> read_root_table(const TableReader& root) {
  // First, because another version may have other keys.
  CAPFS_ASSIGN_OR_RETURN(
      const uint32_t format_version,
      root.read_positive_integer("format_version", std::numeric_limits<uint32_t>::max()));
  if (format_version != kFormatVersion) {
    return root.make_key_error(
        "format_version",
        fmt::format("{} is not supported; this program reads {}", format_version, kFormatVersion));
  }
  CAPFS_RETURN_IF_ERROR(root.check_keys({"format_version", "cluster_id", "shard_count",
                                         "metadata_replica_count", "data_replica_count",
                                         "lease_duration", "metadata_servers", "data_servers"}));

  ClusterConfig config;
  CAPFS_ASSIGN_OR_RETURN(config.cluster_id, root.read_string("cluster_id", parse_identifier));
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

  ServerListReader servers;
  CAPFS_ASSIGN_OR_RETURN(
      config.metadata_servers,
      servers.read_servers(root, "metadata_servers", count_metadata_ports(config.shard_count)));
  CAPFS_ASSIGN_OR_RETURN(config.data_servers, servers.read_servers(root, "data_servers", 1));
  if (config.metadata_servers.empty()) {
    return root.make_key_error("metadata_servers", "at least one server is required");
  }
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
  return config;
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

std::string quote_string(const std::string& text) {
  std::ostringstream stream;
  stream << toml::toml_formatter(toml::value(text), toml::format_flags::allow_unicode_strings);
  return stream.str();
}

std::string format_servers(std::string_view key, const std::vector<ServerConfig>& servers) {
  std::string text;
  for (const ServerConfig& server : servers) {
    if (server.is_removed()) continue;
    text += fmt::format("\n[[{}]]\nname = {}\naddress = {}\n", key, quote_string(server.name),
                        quote_string(server.address.format()));
    if (server.failure_domain.empty()) continue;
    text += fmt::format("failure_domain = {}\n", quote_string(server.failure_domain));
  }
  return text;
}

}  // namespace

Result<ClusterConfig> parse_cluster_config(std::string_view text, std::string_view file_name) {
  CAPFS_RETURN_IF_ERROR(check_key_nesting(text, file_name));
  try {
    return read_root_table(TableReader(toml::parse(text), file_name));
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}", file_name,
                      error.source().begin.line, error.description());
  }
}

std::string format_cluster_config(const ClusterConfig& config) {
  return fmt::format(
      "format_version = {}\ncluster_id = {}\nshard_count = {}\n{}data_replica_count = {}\n"
      "lease_duration = \"{}\"\n{}{}",
      kFormatVersion, quote_string(config.cluster_id), config.shard_count,
      config.metadata_replica_count
          ? fmt::format("metadata_replica_count = {}\n", *config.metadata_replica_count)
          : "",
      config.data_replica_count, format_duration(config.lease_duration),
      format_servers("metadata_servers", config.metadata_servers),
      format_servers("data_servers", config.data_servers));
}

Result<ClusterConfig> read_cluster_config(const std::filesystem::path& path) {
  CAPFS_ASSIGN_OR_RETURN(const std::string text, read_whole_file(path));
  return parse_cluster_config(text, path.native());
}

Result<void> write_cluster_config(const std::filesystem::path& path, const ClusterConfig& config) {
  const std::string text = format_cluster_config(config);
  CAPFS_RETURN_IF_ERROR(parse_cluster_config(text, path.native()));
  return write_whole_file(path, text, kConfigFileMode);
}

}  // namespace capfs
