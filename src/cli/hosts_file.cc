#include "cli/hosts_file.h"

#include <algorithm>
#include <limits>
#include <set>

#include "base/config_table.h"
#include "base/whole_file.h"
#include "cli/cluster_directory.h"
#include "cli/process_runtime.h"

namespace capfs {
namespace {

// Returns the host without the brackets of an IPv6 address.
Result<std::string> parse_host(std::string_view text) {
  if (parse_address(text)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "must have no port; use metadata_port or data_port");
  }
  const bool needs_brackets = text.find(':') != std::string_view::npos && !text.starts_with('[');
  const auto address =
      parse_address(needs_brackets ? fmt::format("[{}]:1", text) : fmt::format("{}:1", text));
  if (address) return address->host;
  return make_error(ErrorCode::kInvalidArgument, R"("{}" is no host name or IP address)",
                    escape_bytes(text));
}

// The hosts that have `role`.
Result<std::vector<TableReader>> select_hosts(const TableReader& root, std::string_view role) {
  CAPFS_ASSIGN_OR_RETURN(const std::vector<TableReader> hosts, root.read_tables("hosts"));
  std::vector<TableReader> selected_hosts;
  const std::string port_key = fmt::format("{}_port", role);
  for (const TableReader& host : hosts) {
    CAPFS_RETURN_IF_ERROR(
        host.check_keys({"address", "roles", "failure_domain", "metadata_port", "data_port"}));
    CAPFS_ASSIGN_OR_RETURN(const auto roles, host.read_choices("roles", {"metadata", "data"}));
    if (roles.contains(role)) {
      selected_hosts.push_back(host);
    } else if (host.has_key(port_key)) {
      return host.make_key_error(port_key, fmt::format(R"(roles does not have "{}")", role));
    }
  }
  if (!selected_hosts.empty()) return selected_hosts;
  return root.make_key_error("hosts", fmt::format(R"(no [[hosts]] table has the role "{}")", role));
}

struct ServerKind {
  std::string_view port_key;
  DefaultPorts default_ports;
};

Result<void> read_servers(const std::vector<TableReader>& hosts, ServerKind kind,
                          ServerListReader& reader, std::vector<ServerConfig>& servers) {
  for (size_t index = 0; index < hosts.size(); ++index) {
    const TableReader& host = hosts[index];
    ServerConfig& server = servers[index];
    CAPFS_ASSIGN_OR_RETURN(server.address.host, host.read_string("address", parse_host));
    constexpr uint32_t kMaxPort = std::numeric_limits<uint16_t>::max();
    CAPFS_ASSIGN_OR_RETURN(
        server.address.port,
        host.has_key(kind.port_key)
            ? host.read_positive_integer(kind.port_key, kMaxPort)
            : std::min(kind.default_ports.allocate_port(server.address.host), kMaxPort));
    server.failure_domain = server.address.host;
    CAPFS_RETURN_IF_ERROR(reader.add_server(host, server));
  }
  return {};
}

Result<std::string> parse_subtree(std::string_view text) { return normalize_path(text); }

Result<std::vector<PeerIdentity>> read_workers(const TableReader& root,
                                               const ClusterConfig& config) {
  CAPFS_ASSIGN_OR_RETURN(const std::vector<TableReader> tables, root.read_tables("workers"));
  std::set<std::string> names{kAdministratorName, kWorkerName};
  for (const auto* servers : {&config.metadata_servers, &config.data_servers}) {
    for (const ServerConfig& server : *servers) names.insert(server.name);
  }
  std::vector<PeerIdentity> workers;
  for (const TableReader& table : tables) {
    CAPFS_RETURN_IF_ERROR(table.check_keys({"name", "subtree", "read_only", "root_squash"}));
    PeerIdentity& worker = workers.emplace_back();
    CAPFS_ASSIGN_OR_RETURN(worker.name, table.read_string("name", parse_identifier));
    if (!names.insert(worker.name).second) {
      return table.make_key_error("name", fmt::format("{} is already in use", worker.name));
    }
    if (table.has_key("subtree")) {
      CAPFS_ASSIGN_OR_RETURN(worker.scope.subtree, table.read_string("subtree", parse_subtree));
    }
    CAPFS_ASSIGN_OR_RETURN(worker.scope.is_read_only, table.read_flag("read_only"));
    CAPFS_ASSIGN_OR_RETURN(worker.scope.squashes_root, table.read_flag("root_squash"));
  }
  return workers;
}

}  // namespace

Result<ClusterPlan> read_hosts_file(const std::filesystem::path& path) {
  CAPFS_ASSIGN_OR_RETURN(const std::string text, read_whole_file(path));
  CAPFS_ASSIGN_OR_RETURN(const toml::table table, parse_toml(text, path.native()));
  const TableReader root(table, path.native());
  CAPFS_RETURN_IF_ERROR(
      root.check_keys({"shard_count", "metadata_replica_count", "data_replica_count",
                       "lease_duration", "read_capabilities", "hosts", "workers"}));
  CAPFS_ASSIGN_OR_RETURN(const auto metadata_hosts, select_hosts(root, "metadata"));
  CAPFS_ASSIGN_OR_RETURN(const auto data_hosts, select_hosts(root, "data"));
  ClusterPlan plan{.config = make_cluster_config({}, metadata_hosts.size(), data_hosts.size())};
  ClusterConfig& config = plan.config;
  CAPFS_RETURN_IF_ERROR(read_cluster_settings(root, config));
  ServerListReader reader;
  CAPFS_RETURN_IF_ERROR(read_servers(metadata_hosts,
                                     {"metadata_port", DefaultPorts::for_metadata_servers()},
                                     reader, config.metadata_servers));
  CAPFS_RETURN_IF_ERROR(read_servers(data_hosts, {"data_port", DefaultPorts::for_data_servers()},
                                     reader, config.data_servers));
  CAPFS_RETURN_IF_ERROR(check_replica_counts(root, config));
  if (const size_t count = count_failure_domains(config.data_servers);
      count < config.data_replica_count) {
    return root.make_key_error(
        "data_replica_count",
        fmt::format(
            "{} copies of each chunk need as many failure domains, but the data hosts have {}",
            config.data_replica_count, count));
  }
  CAPFS_ASSIGN_OR_RETURN(plan.workers, read_workers(root, config));
  return plan;
}

size_t count_failure_domains(const std::vector<ServerConfig>& servers) {
  std::set<std::string> domains;
  for (const ServerConfig& server : servers) domains.insert(server.failure_domain);
  return domains.size();
}

}  // namespace capfs
