#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "data/data_server.h"
#include "metadata/cluster_map/cluster_map_service.h"
#include "metadata/files/file_state.h"
#include "metadata/replica/replica.h"
#include "sim/cluster/simulated_client.h"

namespace capfs::sim {

struct ClusterOptions {
  uint64_t seed = 1;
  size_t metadata_server_count = 3;
  size_t data_server_count = 3;
  size_t client_count = 2;
  uint32_t shard_count = 1;
  Duration lease_duration = 10s;
  ClientOptions client_options;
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
  ~SimulatedCluster() { world_.crash_all_processes(); }

  World& get_world() { return world_; }
  SimulatedNetwork& get_network() { return world_.get_network(); }
  const ClusterConfig& get_config() const { return config_; }
  SimulatedClient& get_client(size_t index) { return *clients_.at(index); }
  std::vector<std::string> list_metadata_hosts() const;
  std::vector<std::string> list_data_hosts() const;
  // Returns the host of the running leader, if there is one.
  SimulatedHost* find_leader_host(ShardId shard_id = kRootShardId);

  size_t get_client_count() const { return clients_.size(); }
  // These three return null unless the server is running.
  const Replica* find_replica(size_t index, ShardId shard_id = kRootShardId) const;
  const files::FileState* find_file_state(size_t index, ShardId shard_id = kRootShardId) const;
  const DataServer* find_data_server(size_t index) const;
  // Return the sum over the servers. Counters include earlier processes.
  double sum_metadata_metric(const std::string& name) const;
  double sum_data_metric(const std::string& name) const;
  double get_data_metric(size_t index, const std::string& name) const {
    return data_servers_.at(index).metrics.get_value(name);
  }

  // Changes the configuration of the processes that start afterwards.
  void set_shard_counts(uint32_t shard_count, uint32_t placement_shard_count);
  void start_metadata_server(size_t index);
  void start_data_server(size_t index);
  // Invalidates references to the previous client with this index.
  SimulatedClient& start_client(size_t index, InodeId root_inode_id = kRootInodeId);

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

  void start_replica(size_t index, ShardId shard_id);
  size_t get_replica_index(size_t index, ShardId shard_id) const {
    return (shard_id * options_.metadata_server_count) + index;
  }

  ClusterOptions options_;
  World world_;
  ClusterConfig config_;
  // Each replica has its own process, for its event loop. Those of one server stop together.
  std::deque<ServerProcess<Replica>> replicas_;
  std::vector<const files::FileState*> file_states_;
  std::vector<ServerProcess<DataServer>> data_servers_;
  std::vector<std::unique_ptr<SimulatedClient>> clients_;
};

}  // namespace capfs::sim
