#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/units.h"

namespace capfs {

// Decides which handshakes a listener starts, before any public-key work. It admits as many as its
// measured rate starts within kMaxQueueDelay, and spreads the return of the others at that rate.
// No I/O or clock, so the simulator uses it too. Not thread-safe.
class HandshakeAdmission {
 public:
  static constexpr Duration kMaxQueueDelay = 2s;
  static constexpr Duration kMaxRetryDelay = 10s;

  // Returns the delay after which `host` should try again, or nullopt if the handshake is admitted.
  // One host gets at most half of the capacity that the others leave.
  std::optional<Duration> admit_handshake(const std::string& host, TimePoint now);
  // Reports that the first step of an admitted handshake has run or was dropped.
  void release_handshake(const std::string& host, TimePoint now);

  // The times at which a host that wants a connection may be waiting for this listener.
  struct Backlog {
    bool contains(TimePoint time) const { return time < deferral_end_time || time > overdue_time; }

    TimePoint deferral_end_time = TimePoint::min();
    TimePoint overdue_time = TimePoint::max();  // Of the queued handshakes.
  };
  // Valid until the next admission or release.
  Backlog get_backlog() const;

 private:
  size_t queued_count_ = 0;
  std::map<std::string, size_t> queued_counts_by_host_;
  // The moving average of the time between two releases, without idle time.
  Duration release_interval_ = 4ms;
  TimePoint interval_start_time_;
  TimePoint last_retry_time_;
  // When every deferred host has returned, and has passed the queue.
  TimePoint deferral_end_time_ = TimePoint::min();
};

}  // namespace capfs
