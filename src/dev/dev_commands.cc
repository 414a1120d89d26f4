#include "dev/dev_commands.h"

#include <algorithm>

#include "base/shard_placement.h"
#include "base/text.h"
#include "cli/cluster_directory.h"
#include "cli/cluster_status.h"
#include "cli/common_options.h"
#include "dev/daemon_directory.h"
#include "dev/dev_metrics.h"
#include "dev/dev_settings.h"
#include "dev/loopback_addresses.h"

namespace capfs {
namespace {

using Clock = std::chrono::steady_clock;

constexpr uint32_t kDefaultServerCount = 3;
// How long `dev up` waits for a writable cluster to become healthy.
constexpr Duration kHealthTimeout = 20s;
// How long `dev down` lets the clients wait for a cluster that is not writable.
constexpr Duration kOutageTimeout = 5s;
// How long `dev start` waits for a process that may have been signaled just before.
constexpr Duration kPreviousExitTimeout = 5s;
// For the clients of a failed start, which no application has used.
constexpr Duration kFailedStartFlushTimeout = 2s;

// One leader for each of the default servers.
constexpr uint32_t kDefaultShardCount = 3;

struct UpOptions {
  std::filesystem::path directory;
  std::optional<uint32_t> mount_count;
  std::optional<uint32_t> metadata_server_count;
  std::optional<uint32_t> data_server_count;
  bool serves_metrics = false;
  bool restarts_clients = false;
  ClusterSettings cluster_settings;
  OptionValues given_client_options;
  OptionValues given_data_server_options;
  // Only validate the given options.
  MountProcessOptions client_options;
  DataServerOptions data_server_options;
};

struct DevCluster {
  // Servers that were added later are not in cluster.toml, but have credentials.
  std::vector<DaemonId> list_servers() const {
    std::vector<DaemonId> ids;
    for (const auto& [kind, listed_count] :
         {std::pair{DaemonKind::kMetadata, config.metadata_servers.size()},
          {DaemonKind::kData, config.data_servers.size()}}) {
      for (DaemonId id{kind, 0}; id.index < listed_count || is_existing_path(get_credentials_path(
                                                                get_cluster_file(), id.get_name()));
           ++id.index) {
        ids.push_back(id);
      }
    }
    return ids;
  }
  std::vector<DaemonId> list_clients() const {
    return make_daemon_ids(DaemonKind::kClient, settings.mount_count);
  }
  std::filesystem::path get_cluster_file() const { return directory / kClusterFileName; }
  const std::string& get_host() const { return config.metadata_servers.front().address.host; }
  DaemonDirectory open_daemons() const {
    return DaemonDirectory(
        directory, {get_cluster_file(), settings.data_server_options, settings.client_options,
                    settings.serves_metrics ? get_host() : ""});
  }

  std::filesystem::path directory;
  ClusterConfig config;
  DevSettings settings;
};

// Returns the absolute path of an existing cluster's directory.
Result<std::filesystem::path> resolve_directory(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::path path = std::filesystem::canonical(directory, error);
  if (error) return make_system_error(error.value(), escape_bytes(directory.native()));
  if (is_dev_directory(path)) return path;
  return make_error(ErrorCode::kInvalidArgument, "{} was not created by `capfs dev up`",
                    escape_bytes(directory.native()));
}

Result<DevCluster> load_cluster(const std::filesystem::path& directory) {
  DevCluster cluster;
  CAPFS_ASSIGN_OR_RETURN(cluster.directory, resolve_directory(directory));
  CAPFS_ASSIGN_OR_RETURN(cluster.config, read_cluster_config(cluster.get_cluster_file()));
  CAPFS_ASSIGN_OR_RETURN(cluster.settings, read_dev_settings(cluster.directory));
  return cluster;
}

Result<void> create_cluster(const UpOptions& options) {
  ClusterConfig config = make_cluster_config(
      options.cluster_settings, options.metadata_server_count.value_or(kDefaultServerCount),
      options.data_server_count.value_or(kDefaultServerCount));
  config.shard_count = options.cluster_settings.shard_count.value_or(kDefaultShardCount);
  CAPFS_RETURN_IF_ERROR(assign_loopback_addresses(config));
  CAPFS_RETURN_IF_ERROR(create_cluster_directory(options.directory, config));
  return write_dev_settings(options.directory, {});
}

Result<void> check_fixed_options(const UpOptions& options, const ClusterConfig& config) {
  const ClusterSettings& settings = options.cluster_settings;
  const auto make_mismatch_error = [](std::string_view name, const auto& existing_value) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the existing cluster has {} {}, which cannot be changed", name,
                      existing_value);
  };
  using FixedCount = std::tuple<std::string_view, std::optional<uint32_t>, size_t>;
  for (const auto& [name, given_count, existing_count] : std::initializer_list<FixedCount>{
           {"--shards", settings.shard_count, config.shard_count},
           {"--metadata-replicas", settings.metadata_replica_count,
            get_metadata_replica_count(config)},
           {"--data-replicas", settings.data_replica_count, config.data_replica_count},
           {"--metadata-servers", options.metadata_server_count, config.metadata_servers.size()},
           {"--data-servers", options.data_server_count, config.data_servers.size()}}) {
    if (given_count && given_count != existing_count) {
      return make_mismatch_error(name, existing_count);
    }
  }
  if (settings.lease_duration && settings.lease_duration != config.lease_duration) {
    return make_mismatch_error("--lease", format_duration(config.lease_duration));
  }
  return {};
}

void update_settings(const UpOptions& options, DevSettings& settings) {
  settings.mount_count = options.mount_count.value_or(settings.mount_count);
  settings.serves_metrics |= options.serves_metrics;
  if (options.restarts_clients) settings.client_options[kRestartOption] = "true";
  for (const auto& [name, value] : options.given_client_options) {
    settings.client_options[name] = value;
  }
  for (const auto& [name, value] : options.given_data_server_options) {
    settings.data_server_options[name] = value;
  }
}

bool has_server(const ClusterConfig& config, DaemonId id) {
  const auto& servers =
      id.kind == DaemonKind::kData ? config.data_servers : config.metadata_servers;
  return std::ranges::any_of(servers, [&](const ServerConfig& server) {
    return server.name == id.get_name() && !server.is_removed();
  });
}

// A server that is not in cluster.toml was added or removed, which only the topology tells. So this
// may start the metadata servers.
Result<std::vector<DaemonId>> list_present_servers(const DevCluster& cluster,
                                                   DaemonDirectory& daemons, RpcCaller& caller) {
  std::vector<DaemonId> ids = cluster.list_servers();
  if (std::ranges::all_of(ids, [&](DaemonId id) { return has_server(cluster.config, id); })) {
    return ids;
  }
  std::vector<DaemonId> metadata_ids = ids;
  std::erase_if(metadata_ids, [](DaemonId id) { return id.kind != DaemonKind::kMetadata; });
  CAPFS_RETURN_IF_ERROR(daemons.start_daemons(metadata_ids));
  if (!caller.refresh_config()) return ids;
  std::erase_if(ids, [&](DaemonId id) { return !has_server(caller.get_config(), id); });
  return ids;
}

Result<void> start_servers(const DevCluster& cluster, DaemonDirectory& daemons) {
  CAPFS_ASSIGN_OR_RETURN(const std::unique_ptr<RpcCaller> caller,
                         RpcCaller::create({cluster.get_cluster_file()}, Role::kAdministrator));
  CAPFS_ASSIGN_OR_RETURN(const auto ids, list_present_servers(cluster, daemons, *caller));
  const TimePoint health_deadline = Clock::now() + kHealthTimeout;
  return daemons.start_daemons(ids, [&]() -> Result<void> {
    const ClusterStatus status = query_cluster_status(*caller);
    const std::vector<std::string> problems = status.list_problems();
    if (problems.empty()) return {};
    if (!status.is_writable() || Clock::now() < health_deadline) {
      return make_error(ErrorCode::kUnavailable, "{}", fmt::join(problems, " "));
    }
    fmt::print(stderr, "capfs: the cluster is degraded: {}\n", fmt::join(problems, " "));
    return {};
  });
}

Result<void> stop_after_failure(DaemonDirectory& daemons, Result<void> result) {
  if (result) return result;
  if (const Result<void> stop_result = daemons.stop_started_daemons(kFailedStartFlushTimeout);
      !stop_result) {
    result.error().message += "\nThe cleanup failed too: " + stop_result.error().message;
  }
  return result;
}

Result<void> run_up(const UpOptions& options) {
  if (!is_dev_directory(options.directory)) CAPFS_RETURN_IF_ERROR(create_cluster(options));
  CAPFS_ASSIGN_OR_RETURN(DevCluster cluster, load_cluster(options.directory));
  CAPFS_RETURN_IF_ERROR(check_fixed_options(options, cluster.config));
  if (!is_existing_path(cluster.directory / "state")) {
    CAPFS_RETURN_IF_ERROR(issue_creation_token(cluster.directory));
  }
  update_settings(options, cluster.settings);
  CAPFS_RETURN_IF_ERROR(write_dev_settings(cluster.directory, cluster.settings));
  const std::filesystem::path prometheus_file = cluster.directory / "prometheus.yml";
  if (cluster.settings.serves_metrics) {
    CAPFS_RETURN_IF_ERROR(write_prometheus_config(prometheus_file, cluster.get_host(),
                                                  cluster.list_servers(), cluster.list_clients()));
  }

  DaemonDirectory daemons = cluster.open_daemons();
  Result<void> result = start_servers(cluster, daemons);
  if (result) result = daemons.start_working_mounts(cluster.list_clients());
  CAPFS_RETURN_IF_ERROR(stop_after_failure(daemons, std::move(result)));

  fmt::print("The cluster is running: {}\n", escape_bytes(cluster.get_cluster_file().native()));
  for (const DaemonId id : cluster.list_clients()) {
    fmt::print("Mounted {}\n", escape_bytes(daemons.get_mount_point(id.index).native()));
  }
  if (cluster.settings.serves_metrics) {
    fmt::print("The configuration for Prometheus: {}\n", escape_bytes(prometheus_file.native()));
  }
  return {};
}

struct StartOptions {
  std::filesystem::path directory;
  std::string name;
};

Result<DaemonId> find_daemon_id(const DevCluster& cluster, const StartOptions& options) {
  std::vector<DaemonId> ids = cluster.list_servers();
  std::ranges::copy(cluster.list_clients(), std::back_inserter(ids));
  const auto id = std::ranges::find(ids, options.name, &DaemonId::get_name);
  if (id == ids.end()) {
    return make_error(ErrorCode::kNotFound,
                      "\"{}\" is not metadata-K, data-K or client-K of this cluster, which has {} "
                      "metadata servers, {} data servers and {} clients",
                      escape_bytes(options.name), cluster.config.metadata_servers.size(),
                      cluster.config.data_servers.size(), cluster.settings.mount_count);
  }
  return *id;
}

Result<void> run_start(const StartOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const DevCluster cluster, load_cluster(options.directory));
  CAPFS_ASSIGN_OR_RETURN(const DaemonId id, find_daemon_id(cluster, options));
  DaemonDirectory daemons = cluster.open_daemons();
  if (const std::optional<Process> process = daemons.find_process(id);
      process && !process->wait_for_exit(kPreviousExitTimeout)) {
    return make_error(ErrorCode::kBusy, "{} is already running, as process {}", options.name,
                      process->get_id());
  }
  return stop_after_failure(daemons, daemons.start_daemons({id}));
}

Result<void> run_restart(const StartOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const DevCluster cluster, load_cluster(options.directory));
  CAPFS_ASSIGN_OR_RETURN(const DaemonId id, find_daemon_id(cluster, options));
  DaemonDirectory daemons = cluster.open_daemons();
  if (id.kind == DaemonKind::kClient) return daemons.replace_client(id);
  CAPFS_RETURN_IF_ERROR(daemons.stop_daemons({id}, /*flush_timeout=*/0s));
  return stop_after_failure(daemons, daemons.start_daemons({id}));
}

struct DownOptions {
  std::filesystem::path directory;
  Duration flush_timeout = 60s;
};

// Needs neither a valid configuration nor keys.
Result<void> run_down(const DownOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const std::filesystem::path directory,
                         resolve_directory(options.directory));
  const auto caller = RpcCaller::create({directory / kClusterFileName}, Role::kAdministrator);
  TimePoint last_writable_time = Clock::now();
  const auto can_flush = [&] {
    if (!caller || query_cluster_status(**caller).is_writable()) {
      last_writable_time = Clock::now();
    }
    return Clock::now() - last_writable_time < kOutageTimeout;
  };
  DaemonDirectory daemons(directory);
  return daemons.stop_daemons(daemons.list_daemons(), options.flush_timeout, can_flush);
}

void add_directory_argument(Command command, std::filesystem::path& directory) {
  command.add_path({"DIR", "The cluster's directory", /*is_required=*/true}, directory);
}

void add_daemon_command(Command command, Result<void> (*action)(const StartOptions&)) {
  StartOptions& options = command.set_action(action);
  add_directory_argument(command, options.directory);
  command.add_text({"NAME", "metadata-K, data-K or client-K", /*is_required=*/true}, options.name);
}

void add_up_command(Command parent) {
  Command command = parent.add_subcommand(
      "up", "Create the cluster if it is new, start its processes, and wait for the mounts");
  UpOptions& options = command.set_action(run_up);
  add_directory_argument(command, options.directory);
  command.add_count({"--mounts", "Clients, mounted on DIR/mnt/K; default: 2"}, options.mount_count,
                    0, kMaxMountCount);
  command.add_count({"--metadata-servers", "Default: 3"}, options.metadata_server_count, 1, 100);
  command.add_count({"--data-servers", "Default: 3"}, options.data_server_count, 1, 1024);
  command.add_flag({"--metrics", "Serve the metrics of each process, and write DIR/prometheus.yml"},
                   options.serves_metrics);
  command.add_flag({"--restart-clients", "Replace each crashed client daemon, and keep its mount"},
                   options.restarts_clients);
  add_cluster_settings_options(command, options.cluster_settings, kDefaultShardCount);
  add_client_options(command.add_group("Options of each client", &options.given_client_options),
                     options.client_options);
  add_data_server_options(
      command.add_group("Options of each data server", &options.given_data_server_options),
      options.data_server_options);
}

}  // namespace

void add_dev_commands(Command parent) {
  Command dev = parent.add_subcommand("dev", "Manage a cluster on this machine");
  add_up_command(dev);

  add_daemon_command(dev.add_subcommand("start", "Start one process that has exited"), run_start);
  add_daemon_command(
      dev.add_subcommand("restart", "Replace one process; a client keeps its mount and locks"),
      run_restart);

  Command down = dev.add_subcommand("down", "Unmount and stop everything, and keep the data");
  DownOptions& down_options = down.set_action(run_down);
  add_directory_argument(down, down_options.directory);
  down.add_duration({"--flush-timeout", "Time for the clients to flush before they are killed"},
                    down_options.flush_timeout);
}

}  // namespace capfs
