#pragma once

#include "metadata/administration/administrator.h"
#include "sim/cluster/simulated_cluster.h"
#include "sim/workload/recorder.h"

namespace capfs::sim {

// An administrator who sets, changes and removes the quotas of random directories.
class QuotaAdministrator {
 public:
  QuotaAdministrator(SimulatedCluster& cluster, Recorder& recorder);
  ~QuotaAdministrator() { process_.crash(); }

  void start_changes() { process_.spawn_task(run_changes()); }
  void stop_changes() { process_.crash(); }

 private:
  Task<> run_changes();
  InodeId select_directory();

  SimulatedCluster& cluster_;
  Recorder& recorder_;
  SimulatedProcess& process_;
  RpcEndpoint endpoint_;
  ClusterConfig config_;
  Administrator administrator_;
};

}  // namespace capfs::sim
