#pragma once

#include <map>
#include <vector>

#include "base/event_loop.h"
#include "base/ids.h"
#include "base/result.h"
#include "protocol/session.pb.h"

namespace capfs::files {

// The lease timers of one term of leadership. An expired lease is never renewed.
//
// The timers use a clock that stops when advance_clock() is overdue, so the time for which the
// leader was paused or stalled counts against no client. That only lengthens leases at the
// authority, which is safe.
class LeaseTracker {
 public:
  LeaseTracker(EventLoop& loop, Duration lease_duration)
      : loop_(loop), lease_duration_(lease_duration), advance_time_(loop.get_time()) {}

  static Duration get_tick_interval(Duration lease_duration) { return lease_duration / 40; }
  // Call once per tick interval.
  void advance_clock();

  // Starts a full lease, unless the session is already known.
  void add_session(SessionId session_id);
  void remove_session(SessionId session_id) { leases_.erase(session_id); }

  // The next six require a known session.

  // Starts the timer of a revoke or glimpse. That of an older one runs from add_session().
  void start_event_timer(SessionId session_id, uint64_t event_sequence);
  // Extends the lease from now. `outstanding_events` maps the sequence of each revoke and glimpse
  // to its inode. Fails with kBusy if the session is stuck or not renewable.
  Result<void> renew(const proto::RenewSessionRequest& request,
                     const std::map<uint64_t, InodeId>& outstanding_events);
  // The current lease still runs to its end.
  void stop_renewals(SessionId session_id) { leases_.at(session_id).is_renewable = false; }
  void mark_eviction_queued(SessionId session_id) {
    leases_.at(session_id).is_eviction_queued = true;
  }
  // Fails with kBusy after the expiry or stop_renewals().
  Result<void> check_renewable(SessionId session_id) const;
  Duration get_remaining_lease(SessionId session_id) const {
    return std::max(leases_.at(session_id).expiry - get_elapsed_time(), Duration(0));
  }

  // False for an unknown session.
  bool has_valid_lease(SessionId session_id) const;
  // Returns the sessions with an expired lease and no queued eviction.
  std::vector<SessionId> list_evictable_sessions() const;

 private:
  struct Lease {
    Duration start{};
    Duration expiry{};
    bool is_renewable = true;
    bool is_eviction_queued = false;
    // When each revoke or glimpse was sent or last reported as progressing, by event sequence.
    std::map<uint64_t, Duration> progress_times;
  };

  Duration get_elapsed_time() const;

  EventLoop& loop_;
  Duration lease_duration_;
  TimePoint advance_time_;
  Duration elapsed_time_{};  // As of `advance_time_`.
  std::map<SessionId, Lease> leases_;
};

}  // namespace capfs::files
