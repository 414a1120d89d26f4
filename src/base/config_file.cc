#include "base/config_file.h"

#include <limits>
#include <sstream>

#include "base/config_table.h"
#include "base/text.h"
#include "base/whole_file.h"

namespace capfs {
namespace {

constexpr int64_t kFormatVersion = 1;
constexpr mode_t kConfigFileMode = 0644;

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
  // Files of 0.4.0 may have read_capabilities, which is ignored.
  CAPFS_RETURN_IF_ERROR(
      root.check_keys({"format_version", "cluster_id", "shard_count", "metadata_replica_count",
                       "data_replica_count", "lease_duration", "read_capabilities",
                       "metadata_servers", "data_servers"}));

  ClusterConfig config;
  CAPFS_ASSIGN_OR_RETURN(config.cluster_id, root.read_string("cluster_id", parse_identifier));
  CAPFS_RETURN_IF_ERROR(read_cluster_settings(root, config));

  ServerListReader servers;
  CAPFS_ASSIGN_OR_RETURN(config.metadata_servers, servers.read_servers(root, "metadata_servers"));
  CAPFS_ASSIGN_OR_RETURN(config.data_servers, servers.read_servers(root, "data_servers"));
  if (config.metadata_servers.empty()) {
    return root.make_key_error("metadata_servers", "at least one server is required");
  }
  CAPFS_RETURN_IF_ERROR(check_replica_counts(root, config));
  return config;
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
  CAPFS_ASSIGN_OR_RETURN(const toml::table table, parse_toml(text, file_name));
  return read_root_table(TableReader(table, file_name));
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
  return parse_cluster_config(text, escape_bytes(path.native()));
}

Result<void> write_cluster_config(const std::filesystem::path& path, const ClusterConfig& config) {
  const std::string text = format_cluster_config(config);
  CAPFS_RETURN_IF_ERROR(parse_cluster_config(text, escape_bytes(path.native())));
  return write_whole_file(path, text, kConfigFileMode);
}

}  // namespace capfs
