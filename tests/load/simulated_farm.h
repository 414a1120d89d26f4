#pragma once

#include <memory>
#include <vector>

#include "bench/load/load_client.h"
#include "sim/cluster/simulated_cluster.h"

namespace capfs::sim {

// The load of `capfs bench farm`, on every client of a simulated cluster.
class SimulatedFarm {
 public:
  SimulatedFarm(ClusterOptions options, proto::LoadStep step);
  ~SimulatedFarm() { cluster_.get_world().crash_all_processes(); }

  SimulatedCluster& get_cluster() { return cluster_; }
  proto::LoadStep& get_step() { return step_; }

  // Gives every metadata server a finite capacity.
  void set_server_costs(const HostCosts& costs);
  // Runs the steps before KIND_RUN. Returns the result of the last, in which all clients connect,
  // with its duration as max_uptime_ns.
  Result<proto::LoadResult> prepare_files();
  // Returns the result of the clients that are still running.
  proto::LoadResult run_step(proto::LoadStep::Kind kind);
  // Cuts the power of the root shard's leader, of a data server and of every twentieth client.
  void schedule_power_loss(Duration delay);
  // Counts the frames that the clients have sent to the metadata servers.
  uint64_t count_metadata_frames();
  // Of the metadata servers, after set_server_costs().
  const std::vector<const HostProcessor*>& get_processors() const { return processors_; }

 private:
  SimulatedCluster cluster_;
  proto::LoadStep step_;
  std::vector<const HostProcessor*> processors_;
  std::vector<std::unique_ptr<LoadTarget>> targets_;
  std::vector<std::unique_ptr<LoadClient>> clients_;
};

}  // namespace capfs::sim
