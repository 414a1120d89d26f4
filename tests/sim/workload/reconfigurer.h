#pragma once

#include "metadata/administration/administrator.h"
#include "sim/cluster/simulated_cluster.h"
#include "sim/workload/recorder.h"

namespace capfs::sim {

// An administrator who adds, drains, resumes and removes random servers, and adds shards.
class Reconfigurer {
 public:
  // Declares spare servers in `cluster`. They exit at each start until they have been added.
  Reconfigurer(SimulatedCluster& cluster, Recorder& recorder, uint32_t final_shard_count);
  ~Reconfigurer() { process_.crash(); }

  void start_changes();
  // Ends the random changes. Returns true once the cluster has all shards and has finished moving.
  bool finish_changes();

 private:
  Task<> run_changes();
  proto::ChangeTopologyRequest generate_change();
  void erase_removed_data_servers();

  SimulatedCluster& cluster_;
  Recorder& recorder_;
  uint32_t final_shard_count_;
  std::vector<ServerConfig> metadata_servers_;
  std::vector<ServerConfig> data_servers_;
  SimulatedProcess& process_;
  RpcEndpoint endpoint_;
  ClusterConfig config_;
  Administrator administrator_;
  bool is_finishing_ = false;
  bool is_finished_ = false;
};

}  // namespace capfs::sim
