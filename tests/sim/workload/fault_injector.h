#pragma once

#include <functional>

#include "sim/workload/client_pool.h"

namespace capfs::sim {

inline constexpr Duration kMaxStoreMissDelay = 3s;

// Injects random, overlapping faults, each of which ends after a random time. It loses disk content
// only within what the design tolerates: on one data server, and on a minority of the metadata
// servers. It records which failures each fault may cause.
class FaultInjector {
 public:
  FaultInjector(SimulatedCluster& cluster, ClientPool& clients, Recorder& recorder);

  // Does nothing if the selected host already has a fault of its process or disk.
  void inject_fault();
  // Adds full data servers to the kinds of faults, as about a quarter of all.
  void add_full_data_servers();
  // The same for long enough that the writers send several NoSpaceReports.
  void add_long_lack_of_space();
  size_t get_fault_count() const { return fault_count_; }
  void end_all_faults();
  // Restarts the processes that have exited by themselves.
  void restart_exited_processes();

 private:
  enum class HostKind : uint8_t { kMetadata, kData, kClient };

  struct Host {
    SimulatedHost* simulated;
    HostKind kind;
    size_t index;
    bool may_lose_disk = false;
    bool may_restart = true;
    bool has_fault = false;
    bool has_flipped_bits = false;
    DiskImage old_image = nullptr;
  };

  // Returns the callback that ends the fault, or null if it was not injected.
  using Injection = Callback (FaultInjector::*)(Host& host);
  struct FaultKind {
    const char* name;
    Injection inject;
    // It excludes the other such faults of the host.
    bool is_exclusive;
    Duration min_duration{};
  };

  Callback degrade_network(Host& host);
  Callback degrade_link(Host& host);
  Callback corrupt_peer_replies(Host& host);
  Callback delay_link(Host& host);
  Callback reset_connections(Host& host);
  Callback block_link(Host& host);
  Callback isolate_host(Host& host);
  Callback split_network(Host& host);
  Callback drift_clock(Host& host);
  Callback step_wall_clock(Host& host);
  Callback pause_host(Host& host);
  Callback crash_host(Host& host);
  Callback cut_power(Host& host);
  Callback stop_at_disk_operation(Host& host);
  Callback cut_power_of_servers(Host& host);
  Callback shut_down_client(Host& host);
  Callback replace_disk(Host& host);
  // Lets a replica forget entries, and then reach only the replicas that never had them.
  Callback roll_back_quorum_member(Host& host);
  Callback fail_disk(Host& host);
  Callback slow_disk(Host& host);
  Callback flip_bits(Host& host);
  Callback fill_disks(Host& host);
  Callback fill_data_disks(Host& host);

  Host& select_host();
  bool is_running(const Host& host);
  void restart_host(Host& host);
  Callback make_restart(Host& host);
  // Blocks the links, and returns the callback that opens them.
  Callback block_links(std::vector<std::pair<Host*, Host*>> links);
  // Records that the session of a client at either end of the link may end, until the fault does.
  void record_link_fault(const Host& source, const Host& destination);
  void record_fault(FaultEffect effect, std::optional<size_t> client_index);
  void schedule_fault_end(Duration delay, Callback end_callback);
  void end_fault(size_t fault_id);

  SimulatedCluster& cluster_;
  ClientPool& clients_;
  Recorder& recorder_;
  Random& random_;
  std::vector<Host> hosts_;
  std::vector<FaultKind> kinds_;
  size_t fault_count_ = 0;
  std::map<size_t, Callback> active_faults_;
  // The records of the fault that is being injected.
  std::vector<FaultRecord*> new_records_;
  FaultRecord* no_space_record_ = nullptr;
};

}  // namespace capfs::sim
