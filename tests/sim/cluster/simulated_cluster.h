#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "data/data_server.h"
#include "metadata/cluster_map/cluster_map_service.h"
#include "metadata/files/state_machine/file_state.h"
#include "metadata/replica/replica.h"
#include "sim/cluster/simulated_client.h"

namespace capfs::sim {

struct ClusterOptions {
  uint64_t seed = 1;
  size_t metadata_server_count = 3;
  size_t data_server_count = 3;
  size_t client_count = 2;
  uint32_t shard_count = 1;
  std::optional<uint32_t> metadata_replica_count;
  Duration lease_duration = 10s;
  files::FileLimits file_limits;
  ClientOptions client_options;
  // Client K has the element K modulo the size.
  std::vector<std::string> client_failure_domains;
  DataServerOptions data_server_options;
  // The cluster sets config, server_index, shard_id and store_factory.
  ReplicaOptions replica_options;
  ClusterMapOptions cluster_map_options;
  SimulatedClient::KernelCacheFactory create_kernel_cache;
  // Called by each replica before it applies a command to its file service.
  std::function<void(ShardId, const CommittedCommand&)> observe_command;
};

// The real metadata servers, data servers and clients, each on its own simulated host, named
// "metadata-K", "data-K" and "client-K". Inject faults through the world; a start_ method replaces
// whatever is left of the previous process. A server that cannot start logs the cause and exits.
class SimulatedCluster {
 public:
  // Starts every process. Operations wait until the cluster has formed.
  explicit SimulatedCluster(ClusterOptions options = {});
  ~SimulatedCluster();

  World& get_world() { return world_; }
  SimulatedNetwork& get_network() { return world_.get_network(); }
  // The content of cluster.toml, which never changes.
  const ClusterConfig& get_config() const { return config_; }
  // Returns the newest topology of a running metadata server.
  ClusterConfig get_current_config() const;
  SimulatedClient& get_client(size_t index) { return *clients_.at(index); }
  std::vector<std::string> list_metadata_hosts() const;
  std::vector<std::string> list_data_hosts() const;
  // The index of this class's methods. It may differ from the topology's index for added servers.
  size_t get_metadata_host_index(const std::string& name) const;
  // Returns the host of the running leader, if there is one.
  SimulatedHost* find_leader_host(ShardId shard_id = kRootShardId);

  size_t get_client_count() const { return clients_.size(); }
  bool is_metadata_server_running(size_t index) const;
  // These three return null unless the server is running and has that replica.
  const Replica* find_replica(size_t index, ShardId shard_id = kRootShardId) const;
  const files::FileState* find_file_state(size_t index, ShardId shard_id = kRootShardId) const;
  const DataServer* find_data_server(size_t index) const;
  // Return the sum over the servers. Counters include earlier processes.
  double sum_metadata_metric(const std::string& name) const;
  double sum_data_metric(const std::string& name) const;
  double get_data_metric(size_t index, const std::string& name) const {
    return data_servers_.at(index).metrics.get_value(name);
  }

  // Each returns a server that the configuration does not list, with the next index of its kind.
  // Add it to the topology before starting it.
  ServerConfig declare_metadata_server();
  ServerConfig declare_data_server();
  void start_metadata_server(size_t index);
  void start_data_server(size_t index);
  // Invalidates references to the previous client with this index.
  SimulatedClient& start_client(size_t index, InodeId root_inode_id = kRootInodeId,
                                std::vector<SyncedFile> synced_files = {});

 private:
  template <typename Server>
  struct ServerProcess {
    const Server* find_running() const {
      return server && process->is_running() ? server.get() : nullptr;
    }

    SimulatedProcess* process = nullptr;
    Metrics metrics;
    std::unique_ptr<Server> server;
  };

  class MetadataServer;

  ClusterOptions options_;
  World world_;
  ClusterConfig config_;
  std::vector<std::unique_ptr<MetadataServer>> metadata_servers_;
  std::deque<ServerProcess<DataServer>> data_servers_;
  std::vector<std::unique_ptr<SimulatedClient>> clients_;
};

}  // namespace capfs::sim
