#pragma once

#include <map>

#include "metadata/replica/node_driver.h"

namespace capfs {

// Moves the leadership away from a server that loses packets or answers late while the servers of
// the other voters do not. Each follower pings the leader's server, as a client would reach it, and
// compares it with the others after a late answer. The leader gives up when a majority of the
// voters has reported it, unless its load explains the delay. See journal/bugs/kb613-*.md.
class SlowLeaderDetector {
 public:
  // `client_message_count` counts the frames that all replicas of this server get from clients.
  SlowLeaderDetector(const ReplicaComponents& components, const Counter& client_message_count);

  // Runs until it is cancelled.
  Task<> run(NodeDriver* driver);

  // True from this replica's report of the server until it has long answered every ping in time.
  bool is_suspected(uint32_t server_index) const { return suspects_.contains(server_index); }

 private:
  struct Samples {
    void add_latency(Duration latency);
    // A queue takes time to grow and to drain, so only packet loss causes frequent jumps.
    bool has_intermittent_delay() const;
    bool has_steady_delay() const;

    int total_count = 0;
    int late_count = 0;
    int jump_count = 0;  // Late answers that follow one without any delay.
    bool was_last_undelayed = false;
    bool has_failed = false;
  };

  struct ReceivedReport {
    proto::SlowLeaderReport report;
    TimePoint receipt_time;
  };

  // Returns nullopt if the server is not connected, or refuses the ping.
  Task<std::optional<Duration>> ping_server(uint32_t server_index);
  // Pings until `is_complete` or a failure.
  Task<> collect_samples(uint32_t server_index, std::function<bool()> is_complete,
                         Samples* samples);
  Task<> watch_leader(NodeDriver* driver);
  Task<> compare_servers(NodeDriver* driver, uint32_t leader_index);
  Task<> watch_suspects();
  void evaluate_reports(NodeDriver& driver);

  ReplicaComponents components_;
  const Counter& client_message_count_;
  uint64_t client_messages_per_second_ = 0;
  // When this replica last did not lead, and when its server last delayed handshakes.
  TimePoint follower_time_;
  TimePoint handshake_backlog_time_ = TimePoint::min();
  std::map<uint32_t, ReceivedReport> reports_;  // By the follower's server index.
  // The number of consecutive timely answers, by server index.
  std::map<uint32_t, int> suspects_;
};

}  // namespace capfs
