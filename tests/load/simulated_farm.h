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
  const proto::LoadStep& get_step() const { return step_; }

  // Runs the steps before KIND_RUN.
  Result<void> prepare_files();
  // Returns the result of the clients that are still running.
  proto::LoadResult run_step(proto::LoadStep::Kind kind);
  // Cuts the power of the root shard's leader, of a data server and of every twentieth client.
  void schedule_power_loss(Duration delay);
  // Counts the frames that the clients have sent to the metadata servers.
  uint64_t count_metadata_frames();

 private:
  SimulatedCluster cluster_;
  proto::LoadStep step_;
  std::vector<std::unique_ptr<LoadTarget>> targets_;
  std::vector<std::unique_ptr<LoadClient>> clients_;
};

}  // namespace capfs::sim
