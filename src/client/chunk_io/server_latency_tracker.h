#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>

#include "base/event_loop.h"
#include "rpc/data_plane/cluster_map.h"

namespace capfs {

// Finds the data servers whose transfers take several times as long as those of the others. It
// compares servers with each other, so a delay on the client's own link makes none of them slow.
// See journal/slow-data-servers.md.
class ServerLatencyTracker {
 public:
  // A transfer involves one server if it is a read, and all members of a copyset if it is a write.
  // `start_time` must be the same in both calls.
  void record_start(std::span<const ServerIndex> server_indexes, TimePoint start_time);
  // `is_complete` is false for a transfer that failed or was cancelled.
  void record_end(std::span<const ServerIndex> server_indexes, TimePoint start_time, TimePoint now,
                  bool is_complete);

  // A slow server without a pending transfer is reported as normal after an interval, until one
  // transfer has started. That transfer measures it again.
  bool is_slow(ServerIndex server_index, TimePoint now) const;
  // Returns zero for a server without a recent or pending transfer.
  Duration estimate_latency(ServerIndex server_index, TimePoint now) const;
  // True if the server is slow, and its transfer from `start_time` is itself late.
  bool is_overdue(ServerIndex server_index, TimePoint start_time, TimePoint now) const;
  // Charges the budget for repeating an overdue transfer. Completed transfers refill it.
  bool admit_hedge();

 private:
  static constexpr double kMaxHedgeCount = 16;

  struct Server {
    // The larger of `latency` and the age of the oldest transfer that no later one has overtaken.
    Duration estimate_latency(TimePoint now) const;

    std::multiset<TimePoint> pending_start_times;
    // Of the completed transfer that started last. An earlier one that is still pending waits for
    // its connection or for another member of its copyset.
    TimePoint completed_start_time = TimePoint::min();
    Duration latency{};  // A moving average.
    TimePoint sample_time = TimePoint::min();
  };

  // Returns the latency above which the server is slow, if another one has a recent sample.
  std::optional<Duration> compute_threshold(ServerIndex server_index, TimePoint now) const;

  std::map<ServerIndex, Server> servers_;
  double hedge_budget_ = kMaxHedgeCount;
};

}  // namespace capfs
