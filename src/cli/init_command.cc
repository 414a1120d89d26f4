#include <absl/strings/ascii.h>

#include <set>

#include "base/text.h"
#include "cli/cluster_directory.h"
#include "cli/commands.h"
#include "cli/process_runtime.h"

namespace capfs {
namespace {

constexpr uint16_t kFirstDataPort = 7000;
constexpr uint16_t kFirstMetadataPort = 7100;

struct InitOptions {
  std::filesystem::path directory;
  std::vector<std::string> metadata_hosts;
  std::vector<std::string> data_hosts;
  ClusterSettings settings;
};

// Parses "HOST[:PORT][/FAILURE_DOMAIN]" for each server. Those without a port that share a host get
// consecutive ranges of `port_count` ports.
Result<void> assign_hosts(const std::vector<std::string>& entries, uint16_t first_port,
                          uint32_t port_count, std::vector<ServerConfig>& servers) {
  std::map<std::string, uint32_t> used_port_counts;
  for (size_t index = 0; index < entries.size(); ++index) {
    const std::string entry(absl::StripAsciiWhitespace(entries[index]));
    const size_t separator = entry.find('/');
    std::string address = entry.substr(0, separator);
    if (address.ends_with(']') || address.find(':') == std::string::npos) {
      uint32_t& used_port_count = used_port_counts[address];
      address += fmt::format(":{}", first_port + used_port_count);
      used_port_count += port_count;
    }
    ServerConfig& server = servers[index];
    CAPFS_ASSIGN_OR_RETURN(server.address, parse_address(address));
    server.failure_domain =
        separator == std::string::npos ? server.address.host : entry.substr(separator + 1);
  }
  return {};
}

Result<void> check_failure_domains(const ClusterConfig& config) {
  std::set<std::string> domains;
  for (const ServerConfig& server : config.data_servers) domains.insert(server.failure_domain);
  if (domains.size() >= config.data_replica_count) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{} copies of each chunk need as many failure domains, but --data-servers has "
                    "{}; add hosts, name the domains with HOST/DOMAIN, or lower --data-replicas",
                    config.data_replica_count, domains.size());
}

void print_instructions(const InitOptions& options, const ClusterConfig& config) {
  fmt::print(
      "Created the cluster {} in {}.\n"
      "Keep authority.pem on this machine. Copy the files that are named below to /etc/capfs on\n"
      "each machine, with their relative paths, and run the command there.\n",
      config.cluster_id, escape_bytes(options.directory.native()));
  const auto print_command = [](const std::string& machine, const std::string& name,
                                std::string_view command, std::string_view arguments) {
    fmt::print("\n# {}: {}, {}\ncapfs {} --cluster /etc/capfs/{}{}\n", machine, kClusterFileName,
               get_credentials_path(kClusterFileName, name).string(), command, kClusterFileName,
               arguments);
  };
  for (const auto& [command, servers] : {std::pair{"metadata-server", &config.metadata_servers},
                                         {"data-server", &config.data_servers}}) {
    for (const ServerConfig& server : *servers) {
      print_command(server.address.host, server.name, command,
                    fmt::format(" --name {0} --state-directory /var/lib/capfs/{0}", server.name));
    }
  }
  print_command("Each worker", kWorkerName, "mount",
                " --cache-directory /var/cache/capfs /mnt/capfs");
  print_command("An administrator's machine", kAdministratorName, "status", "");
}

Result<void> run_init(const InitOptions& options) {
  ClusterConfig config = make_cluster_config(options.settings, options.metadata_hosts.size(),
                                             options.data_hosts.size());
  CAPFS_RETURN_IF_ERROR(assign_hosts(options.metadata_hosts, kFirstMetadataPort,
                                     count_reserved_metadata_ports(config.shard_count),
                                     config.metadata_servers));
  CAPFS_RETURN_IF_ERROR(assign_hosts(options.data_hosts, kFirstDataPort, 1, config.data_servers));
  CAPFS_RETURN_IF_ERROR(check_failure_domains(config));
  CAPFS_RETURN_IF_ERROR(create_cluster_directory(options.directory, config));
  print_instructions(options, config);
  return {};
}

}  // namespace

void add_init_command(Command parent) {
  Command command = parent.add_subcommand(
      "init", "Write the configuration and certificates of a cluster of separate machines");
  InitOptions& options = command.set_action(run_init);
  command.add_path({"DIR", "Created if it is missing", /*is_required=*/true}, options.directory);
  command.add_list({"--metadata-servers", "HOST[:PORT],...", /*is_required=*/true},
                   options.metadata_hosts, ',');
  command.add_list({"--data-servers", "HOST[:PORT][/FAILURE_DOMAIN],...", /*is_required=*/true},
                   options.data_hosts, ',');
  add_cluster_settings_options(command, options.settings);
}

}  // namespace capfs
