#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <future>
#include <limits>

#include "base/posix_disk.h"
#include "cli/commands.h"
#include "cli/common_options.h"
#include "data/data_server.h"
#include "metadata/metadata_server.h"

namespace capfs {
namespace {

struct ServerOptions {
  ClusterAccess access;
  std::string name;
  std::filesystem::path state_directory;
  std::optional<int> ready_descriptor;
  RocksDbOptions store_options;
  DataServerOptions data_options;
};

// The resources of either kind of server. The runtime is destroyed before the disk is unlocked.
struct ServerProcess {
  std::unique_ptr<PosixDisk> disk;
  std::unique_ptr<ProcessRuntime> runtime;
  uint32_t server_index = 0;
};

Result<ServerProcess> open_server_process(const ServerOptions& options,
                                          std::vector<ServerConfig> ClusterConfig::* servers) {
  block_termination_signals();
  ServerProcess process;
  // Before the credentials, whose default path depends on a valid name.
  CAPFS_ASSIGN_OR_RETURN(const ClusterConfig config,
                         read_cluster_config(options.access.cluster_file));
  CAPFS_ASSIGN_OR_RETURN(process.server_index, find_server_index(config.*servers, options.name));
  CAPFS_ASSIGN_OR_RETURN(process.runtime,
                         ProcessRuntime::create(options.access, Role::kServer, options.name));
  CAPFS_ASSIGN_OR_RETURN(process.disk, PosixDisk::open(options.state_directory));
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

struct HostedReplica {
  SystemEventLoop* loop;
  std::unique_ptr<Replica> replica;
};

// Runs `method` of every replica concurrently, each on its own loop.
template <typename T>
std::vector<std::future<T>> run_on_replicas(const std::vector<HostedReplica>& replicas,
                                            Task<T> (Replica::*method)()) {
  std::vector<std::future<T>> results;
  results.reserve(replicas.size());
  for (const HostedReplica& hosted : replicas) {
    results.push_back(std::async(std::launch::async, [&hosted, method] {
      return run_task_and_wait(*hosted.loop, (*hosted.replica.*method)());
    }));
  }
  for (const std::future<T>& result : results) result.wait();
  return results;
}

Result<void> run_metadata_server(const ServerOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const ServerProcess process,
                         open_server_process(options, &ClusterConfig::metadata_servers));
  ProcessRuntime& runtime = *process.runtime;
  const ClusterConfig& config = runtime.get_config();
  const StoreFactory store_factory =
      create_rocksdb_store_factory(process.disk->get_directory(), options.store_options);

  std::vector<HostedReplica> replicas;
  const absl::Cleanup loop_stopper = [&] { runtime.stop_loops(); };
  for (ShardId shard_id = 0; shard_id < config.shard_count; ++shard_id) {
    CAPFS_ASSIGN_OR_RETURN(NetworkLoop* const network,
                           runtime.add_loop(fmt::format("shard-{}", shard_id)));
    replicas.push_back(
        {network->loop.get(), create_metadata_replica({.loop = *network->loop,
                                                       .transport = *network->transport,
                                                       .disk = *process.disk,
                                                       .metrics = runtime.get_metrics()},
                                                      {.config = config,
                                                       .server_index = process.server_index,
                                                       .shard_id = shard_id,
                                                       .store_factory = store_factory})});
  }
  runtime.start_loops();
  for (auto& result : run_on_replicas(replicas, &Replica::start)) {
    CAPFS_RETURN_IF_ERROR(result.get());
  }
  serve_until_termination(options, config.metadata_servers[process.server_index].address);
  run_on_replicas(replicas, &Replica::transfer_leadership);
  return {};
}

Result<void> run_data_server(const ServerOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const ServerProcess process,
                         open_server_process(options, &ClusterConfig::data_servers));
  ProcessRuntime& runtime = *process.runtime;
  CAPFS_ASSIGN_OR_RETURN(NetworkLoop* const network, runtime.add_loop("data"));
  CAPFS_ASSIGN_OR_RETURN(
      const std::unique_ptr<DataServer> server,
      DataServer::create(*network->loop, *network->transport, *process.disk, runtime.get_metrics(),
                         runtime.get_config(), process.server_index, options.data_options));
  runtime.start_loops();
  serve_until_termination(options, runtime.get_config().data_servers[process.server_index].address);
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
  return options;
}

}  // namespace

void add_server_commands(Command parent) {
  Command metadata = parent.add_subcommand("metadata-server", "Run one replica of every shard");
  metadata.add_size({"--store-cache-size", "Limit of the RocksDB cache of all shards"},
                    add_server_options(metadata, run_metadata_server).store_options.cache_bytes,
                    kMiB);

  const Command data = parent.add_subcommand("data-server", "Run a data server");
  add_data_server_options(data, add_server_options(data, run_data_server).data_options);
}

}  // namespace capfs
