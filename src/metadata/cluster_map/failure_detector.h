#pragma once

#include <deque>
#include <functional>
#include <map>

#include "metadata/cluster_map/cluster_map_service.h"
#include "metadata/cluster_map/map_planner.h"
#include "metadata/cluster_map/slowness_detector.h"
#include "rpc/data_plane/decaying_peak.h"

namespace capfs {

// The leader's view of the data servers: sends them heartbeats with the map, and judges which are
// up. It exists for one term of leadership, and none of its state is replicated.
class FailureDetector {
 public:
  // `map` is the applied map, and must outlive the detector. `change_handler` runs whenever the
  // verdicts may have changed.
  FailureDetector(ReplicaContext& context, const ClusterMapOptions& options,
                  const proto::ClusterMap& map, std::function<void()> change_handler);

  // Call after each change to the map, and once at the start.
  void handle_map_change();
  void handle_suspicion(const proto::SuspectDataServer& report);
  void handle_lag_report(const proto::ReportLaggingMember& report);
  // Sends a heartbeat to each server at once. Returns a mark for has_completed_poll().
  uint64_t poll_servers();
  // True once each server that is up has answered or refused a heartbeat sent since `mark`.
  bool has_completed_poll(uint64_t mark) const;

  std::vector<ServerVerdict> get_verdicts() const;
  bool is_excluded_as_slow(ServerIndex server_index) const;
  // Returns for each server the last response, if it is up and that response is to a heartbeat sent
  // since `mark`, and otherwise null.
  std::vector<const proto::HeartbeatResponse*> get_responses(uint64_t mark = 0) const;

 private:
  struct Server {
    std::optional<proto::HeartbeatResponse> response;
    uint64_t response_sequence = 0;
    uint64_t failure_sequence = 0;
    TimePoint response_time;  // Initially the start of the term.
    TimePoint responsive_since;
    DecayingPeak latency{/*half_life=*/3s};  // Of the heartbeats.
    Duration last_latency{};
    int consecutive_failure_count = 0;
    bool is_unresponsive = false;
    bool is_refusing = false;  // The last heartbeat failed quickly, as when the process is gone.
    std::optional<TimePoint> down_since;
    bool is_suspected = false;
    // The last time at which each data server reported a long silence.
    std::map<std::string, TimePoint> silence_report_times;
    TimePoint excluded_until = TimePoint::min();
    Duration exclusion_duration{};  // Of the last exclusion.
    bool was_excluded_as_slow = false;
    SlownessDetector slowness;
  };

  bool is_down(const Server& server) const;
  bool is_writable_without(ServerIndex server_index) const;
  // True if each copyset of the server has a write quorum of other members that are up and, with
  // `requires_replicas`, have all its chunks.
  bool has_quorums_without(ServerIndex server_index, bool requires_replicas) const;
  bool may_be_leader_fault(ServerIndex server_index) const;
  // True if the members that are down need not be sources for `report`.
  bool can_omit_down_members(const proto::CopysetReport& report) const;
  Duration get_down_duration(const Server& server) const;
  // The median heartbeat latency of the servers that answer: of their peaks, or their last ones.
  Duration get_common_latency(bool is_peak) const;
  void detect_overload();
  Duration get_heartbeat_timeout() const;
  Duration get_suspect_timeout(const Server& server) const;
  // True if most other servers that count as responsive have not answered since `mark` either.
  bool is_silence_common(ServerIndex server_index, uint64_t mark) const;
  void exclude_server(Server& server, Duration min_duration);
  void publish_verdicts();
  Task<> run_heartbeats();
  Task<> send_heartbeat(ServerIndex server_index);
  Task<> test_suspect(ServerIndex server_index);

  ReplicaContext& context_;
  EventLoop& loop_;
  ClusterMapOptions options_;
  const proto::ClusterMap& map_;
  std::function<void()> change_handler_;
  std::deque<Server> servers_;  // A deque, because suspended tasks refer to its elements.
  uint64_t next_sequence_ = 1;
  // Until then, a silence may be the start of a general overload.
  TimePoint overload_end_time_ = TimePoint::min();
  // Of the last poll for a suspect.
  uint64_t suspect_poll_mark_ = 0;
  TimePoint suspect_poll_time_ = TimePoint::min();
  TaskScope tasks_;
};

}  // namespace capfs
