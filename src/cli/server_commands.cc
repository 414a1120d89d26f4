#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <limits>
#include <thread>

#include "base/posix_disk.h"
#include "base/thread_pool.h"
#include "cli/cluster_directory.h"
#include "cli/commands.h"
#include "cli/common_options.h"
#include "cli/monitoring/metrics_server.h"
#include "cli/rpc_caller.h"
#include "cli/threaded_replica_launcher.h"
#include "data/data_server.h"
#include "metadata/topology/creation_token.h"

namespace capfs {
namespace {

constexpr Duration kTopologyTimeout = 10s;
constexpr Duration kTopologyRetryDelay = 100ms;

struct ServerOptions {
  ClusterAccess access;
  std::string name;
  std::filesystem::path state_directory;
  std::optional<int> ready_descriptor;
  std::optional<Address> metrics_listen_address;
  RocksDbOptions store_options;
  ClusterMapOptions map_options;
  DataServerOptions data_options;
};

// The resources of either kind of server. The runtime is destroyed before the disk is unlocked.
struct ServerProcess {
  std::unique_ptr<PosixDisk> disk;
  std::unique_ptr<ProcessRuntime> runtime;
  std::unique_ptr<HttpServer> metrics_server;
};

Result<ServerProcess> open_server_process(const ServerOptions& options,
                                          std::vector<ServerConfig> ClusterConfig::* servers) {
  block_termination_signals();
  ServerProcess process;
  // Before the credentials, whose default path depends on a valid name.
  CAPFS_ASSIGN_OR_RETURN(const ClusterConfig config,
                         read_cluster_config(options.access.cluster_file));
  // A server that was added later has credentials, but is not in the file.
  const bool is_listed = find_server_index(config.metadata_servers, options.name) ||
                         find_server_index(config.data_servers, options.name);
  if (is_listed ||
      (options.access.credentials_file.empty() &&
       !is_existing_path(get_credentials_path(options.access.cluster_file, options.name)))) {
    CAPFS_RETURN_IF_ERROR(find_server_index(config.*servers, options.name));
  }
  CAPFS_ASSIGN_OR_RETURN(process.runtime,
                         ProcessRuntime::create(options.access, Role::kServer, options.name));
  CAPFS_ASSIGN_OR_RETURN(process.disk, PosixDisk::open(options.state_directory));
  const char* role = servers == &ClusterConfig::data_servers ? "data" : "metadata";
  CAPFS_ASSIGN_OR_RETURN(process.metrics_server,
                         start_metrics_server(options.metrics_listen_address, *process.runtime,
                                              {role, options.name, options.state_directory}));
  return process;
}

void serve_until_termination(const ServerOptions& options, const Address& address) {
  spdlog::info("{} is listening on {}", options.name, address.format());
  if (options.ready_descriptor) {
    const FileDescriptor descriptor(*options.ready_descriptor);
    if (::write(descriptor.get(), "\n", 1) != 1) {
      spdlog::warn("{}", make_system_error(errno, "write to --ready-fd").value().message);
    }
  }
  wait_for_termination();
  spdlog::info("{} is stopping", options.name);
}

// The first metadata server moves the token from beside cluster.toml to its state directory, so
// that it ends with that disk. A token that cannot be removed there would outlive the disk.
Result<void> take_creation_token(const ServerOptions& options, const ClusterConfig& config,
                                 Disk& disk) {
  const std::filesystem::path path = options.access.cluster_file.parent_path() / kCreationTokenName;
  if (config.metadata_servers.front().name != options.name || ::unlink(path.c_str()) != 0)
    return {};
  return store_creation_token(disk);
}

Result<void> run_metadata_server(const ServerOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const ServerProcess process,
                         open_server_process(options, &ClusterConfig::metadata_servers));
  ProcessRuntime& runtime = *process.runtime;
  CAPFS_RETURN_IF_ERROR(take_creation_token(options, runtime.get_config(), *process.disk));
  CAPFS_ASSIGN_OR_RETURN(NetworkLoop* const network, runtime.add_loop("supervisor"));
  SystemEventLoop& loop = *network->loop;
  RocksDbOptions store_options = options.store_options;
  store_options.store_count = runtime.get_config().shard_count;
  CAPFS_ASSIGN_OR_RETURN(Transport* const listener,
                         runtime.add_transport(loop, {.has_concurrent_handler = true}));
  ChannelRouter router(*listener);
  const absl::Cleanup listener_remover = [&] { runtime.remove_transport(listener); };
  const std::unique_ptr<Transport> transport = router.create_transport(loop, *network->transport);
  ThreadedReplicaLauncher launcher(runtime, loop, router, *process.disk, store_options,
                                   options.map_options);
  ReplicaSupervisor supervisor(loop, *transport, *process.disk, runtime.get_config(), options.name,
                               launcher);
  const absl::Cleanup loop_stopper = [&] { runtime.stop_loops(); };
  runtime.resolve_metadata_hosts();
  runtime.start_loops();
  CAPFS_RETURN_IF_ERROR(run_task_and_wait(loop, supervisor.start()));
  serve_until_termination(options, supervisor.get_address());
  loop.stop();
  launcher.transfer_leaderships();
  return {};
}

// Returns `config` if it lists the server, and otherwise the cluster's configuration.
Result<ClusterConfig> find_data_server_config(const ServerOptions& options,
                                              const ClusterConfig& config) {
  if (find_server_index(config.data_servers, options.name)) return config;
  CAPFS_ASSIGN_OR_RETURN(auto runtime,
                         ProcessRuntime::create(options.access, Role::kServer, options.name));
  CAPFS_ASSIGN_OR_RETURN(NetworkLoop* const network, runtime->add_loop("topology"));
  RpcCaller caller(std::move(runtime), *network);
  // The metadata servers may be starting at the same time.
  const TimePoint deadline = caller.get_loop().get_time() + kTopologyTimeout;
  while (!(caller.refresh_config() &&
           find_server_index(caller.get_config().data_servers, options.name)) &&
         caller.get_loop().get_time() < deadline) {
    std::this_thread::sleep_for(kTopologyRetryDelay);
  }
  return caller.get_config();
}

Result<void> run_data_server(const ServerOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const ServerProcess process,
                         open_server_process(options, &ClusterConfig::data_servers));
  // More cores can afford fresh pages, which save the first readers a disk read. See
  // journal/server-direct-io.md.
  constexpr unsigned kMaxDirectIoCoreCount = 4;
  if (count_usable_cores() <= kMaxDirectIoCoreCount) process.disk->allow_page_cache_bypass();
  ProcessRuntime& runtime = *process.runtime;
  CAPFS_ASSIGN_OR_RETURN(const ClusterConfig config,
                         find_data_server_config(options, runtime.get_config()));
  CAPFS_ASSIGN_OR_RETURN(const uint32_t server_index,
                         find_server_index(config.data_servers, options.name));
  CAPFS_ASSIGN_OR_RETURN(NetworkLoop* const network, runtime.add_loop("data"));
  CAPFS_ASSIGN_OR_RETURN(
      const std::unique_ptr<DataServer> server,
      DataServer::create(*network->loop, *network->transport, *process.disk, runtime.get_metrics(),
                         config, server_index, options.data_options));
  const Address& address = config.data_servers[server_index].address;
  runtime.start_loops();
  serve_until_termination(options, address);
  runtime.stop_loops();
  return {};
}

ServerOptions& add_server_options(Command command, Result<void> (*run)(const ServerOptions&)) {
  ServerOptions& options = command.set_action(run);
  add_cluster_options(command, options.access);
  command.add_text({"--name", "The server's name in cluster.toml", /*is_required=*/true},
                   options.name);
  command.add_path({"--state-directory", "Created if it is missing", /*is_required=*/true},
                   options.state_directory);
  command.add_count({"--ready-fd", "A descriptor that receives a newline once the server listens"},
                    options.ready_descriptor, STDERR_FILENO + 1, std::numeric_limits<int>::max());
  add_metrics_option(command, options.metrics_listen_address);
  return options;
}

}  // namespace

void add_server_commands(Command parent) {
  Command metadata = parent.add_subcommand(
      "metadata-server", "Run the replicas of the shards that are assigned to a server");
  ServerOptions& options = add_server_options(metadata, run_metadata_server);
  metadata.add_size({"--store-cache-size",
                     "Limit of the RocksDB cache of all shards; their memtables get as much again"},
                    options.store_options.cache_bytes, kMiB);
  metadata.add_duration({"--replacement-delay", "Time after which a dead data server is replaced"},
                        options.map_options.replacement_delay);
  metadata.add_flag(
      {"--allow-shared-domains", "Put two copies in one failure domain if another is full"},
      options.map_options.allows_shared_domains);

  const Command data = parent.add_subcommand("data-server", "Run a data server");
  add_data_server_options(data, add_server_options(data, run_data_server).data_options);
}

}  // namespace capfs
