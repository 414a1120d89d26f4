#pragma once

#include "sim/cluster/simulated_cluster.h"
#include "sim/workload/workload.h"

namespace capfs::sim {

// Runs the applications of the workload on the clients, across restarts.
class ClientPool {
 public:
  // Starts the applications on the running clients.
  ClientPool(SimulatedCluster& cluster, Workload& workload, Recorder& recorder);

  // Makes every client process follow the root directory, from now on.
  void add_subscriptions();
  // Returns null unless the client's process is running.
  SystemCalls* find_calls(size_t index);
  bool has_running_application() const;
  bool has_running_client();

  // Replaces the client's process, which keeps its cache, and starts new applications.
  void restart_client(size_t index);
  // Starts an orderly shutdown, after which the process exits. The applications keep calling.
  void shut_down_client(size_t index);
  // Call once the process has ended. Later calls for the same process have no effect.
  void record_exit(size_t index);

 private:
  struct Entry {
    std::unique_ptr<SystemCalls> calls;
    std::vector<PendingTask<void>> applications;
    std::vector<FaultRecord*> shutdown_faults;
  };

  void start_applications(size_t index);
  void start_subscriptions(size_t index);
  Task<> run_shutdown(size_t index);

  SimulatedCluster& cluster_;
  Workload& workload_;
  Recorder& recorder_;
  std::vector<Entry> entries_;
  bool has_subscriptions_ = false;
};

}  // namespace capfs::sim
