#include <absl/strings/ascii.h>

#include "base/text.h"
#include "cli/certificate_commands.h"
#include "cli/cluster_directory.h"
#include "cli/commands.h"
#include "cli/hosts_file.h"
#include "cli/process_runtime.h"
#include "metadata/topology/creation_token.h"

namespace capfs {
namespace {

struct InitOptions {
  std::filesystem::path directory;
  std::vector<std::string> metadata_hosts;
  std::vector<std::string> data_hosts;
  ClusterSettings settings;
  OptionValues given_values;  // Of `settings`.
  std::filesystem::path hosts_file;
};

// Parses "HOST[:PORT][/FAILURE_DOMAIN]" for each server.
Result<void> assign_hosts(const std::vector<std::string>& entries, DefaultPorts default_ports,
                          std::vector<ServerConfig>& servers) {
  for (size_t index = 0; index < entries.size(); ++index) {
    const std::string entry(absl::StripAsciiWhitespace(entries[index]));
    const size_t separator = entry.find('/');
    std::string address = entry.substr(0, separator);
    if (address.ends_with(']') || address.find(':') == std::string::npos) {
      address += fmt::format(":{}", default_ports.allocate_port(address));
    }
    ServerConfig& server = servers[index];
    CAPFS_ASSIGN_OR_RETURN(server.address, parse_address(address));
    server.failure_domain =
        separator == std::string::npos ? server.address.host : entry.substr(separator + 1);
  }
  return {};
}

Result<void> check_failure_domains(const ClusterConfig& config) {
  const size_t domain_count = count_failure_domains(config.data_servers);
  if (domain_count >= config.data_replica_count) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{} copies of each chunk need as many failure domains, but --data-servers has "
                    "{}; add hosts, name the domains with HOST/DOMAIN, or lower --data-replicas",
                    config.data_replica_count, domain_count);
}

void print_instructions(const InitOptions& options, const ClusterPlan& plan) {
  const ClusterConfig& config = plan.config;
  fmt::print(
      "Created the cluster {} in {}.\n"
      "Keep authority.pem on this machine. Copy the files that are named below to /etc/capfs on\n"
      "each machine, with their relative paths, and run the command there. With the package, give\n"
      "each server's credentials to the user capfs and run `systemctl enable --now "
      "capfs-ROLE@NAME`\n"
      "instead; /usr/share/doc/capfs/docs/deployment.md has the steps.\n",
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
  const ServerConfig& first_server = config.metadata_servers.front();
  fmt::print(
      "\n# {}: once, by hand, after its server has started. Mounts wait for this file.\n"
      "touch /var/lib/capfs/{}/{}\n",
      first_server.address.host, first_server.name, kCreationTokenName);
  print_command("Each worker", kWorkerName, "mount",
                " --cache-directory /var/cache/capfs/mnt-capfs /mnt/capfs");
  for (const PeerIdentity& worker : plan.workers) {
    print_command(
        fmt::format("Workers of {}, {}", worker.name, worker.scope.format()), worker.name, "mount",
        fmt::format(" --credentials {} --cache-directory /var/cache/capfs/mnt-capfs /mnt/capfs",
                    get_credentials_path("/etc/capfs/", worker.name).string()));
  }
  print_command("An administrator's machine", kAdministratorName, "status", "");
}

Result<ClusterPlan> make_plan(const InitOptions& options) {
  if (!options.hosts_file.empty()) {
    if (options.given_values.empty() && options.metadata_hosts.empty() &&
        options.data_hosts.empty()) {
      return read_hosts_file(options.hosts_file);
    }
    return make_error(ErrorCode::kInvalidArgument,
                      "--hosts excludes every other option; put the settings in that file");
  }
  if (options.metadata_hosts.empty() || options.data_hosts.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "give --hosts, or both --metadata-servers and --data-servers");
  }
  ClusterConfig config = make_cluster_config(options.settings, options.metadata_hosts.size(),
                                             options.data_hosts.size());
  CAPFS_RETURN_IF_ERROR(assign_hosts(options.metadata_hosts, DefaultPorts::for_metadata_servers(),
                                     config.metadata_servers));
  CAPFS_RETURN_IF_ERROR(
      assign_hosts(options.data_hosts, DefaultPorts::for_data_servers(), config.data_servers));
  CAPFS_RETURN_IF_ERROR(check_failure_domains(config));
  return ClusterPlan{.config = std::move(config)};
}

Result<void> run_init(const InitOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const ClusterPlan plan, make_plan(options));
  CAPFS_RETURN_IF_ERROR(create_cluster_directory(options.directory, plan.config));
  for (const PeerIdentity& worker : plan.workers) {
    CAPFS_RETURN_IF_ERROR(issue_certificate_file(options.directory / kClusterFileName, worker));
  }
  print_instructions(options, plan);
  return {};
}

}  // namespace

void add_init_command(Command parent) {
  Command command = parent.add_subcommand(
      "init", "Write the configuration and certificates of a cluster of separate machines");
  InitOptions& options = command.set_action(run_init);
  command.add_path({"DIR", "Created if it is missing", /*is_required=*/true}, options.directory);
  command.add_path({"--hosts", "A TOML file of hosts, in place of the other options"},
                   options.hosts_file);
  command.add_list({"--metadata-servers", "HOST[:PORT],..."}, options.metadata_hosts, ',');
  command.add_list({"--data-servers", "HOST[:PORT][/FAILURE_DOMAIN],..."}, options.data_hosts, ',');
  add_cluster_settings_options(command.add_group("Settings", &options.given_values),
                               options.settings);
}

}  // namespace capfs
