#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "base/event_loop.h"
#include "base/ids.h"
#include "base/result.h"
#include "protocol/session.pb.h"

namespace capfs::files {

// The lease timers of one term of leadership. An expired lease is never renewed.
//
// Leases expire by a clock that stops while the leader is paused or stalled, and while the renewals
// of many clients are late. That only lengthens leases at the authority, which is safe. But a
// session's requests are proposed only within one lease of real time after its last renewal. And
// the lateness of others does not lengthen the lease of a silent session that blocks a request.
class LeaseTracker {
 public:
  LeaseTracker(EventLoop& loop, Duration lease_duration)
      : loop_(loop),
        lease_duration_(lease_duration),
        term_id_(loop.generate_random()),
        term_start_time_(loop.get_time()) {}

  static Duration get_tick_interval(Duration lease_duration) { return lease_duration / 40; }
  // Returns the tick interval, or less if a lease with a revoke or attribute query ends sooner.
  Duration get_next_tick_delay() const;
  // Call after each such delay.
  void advance_clock();
  bool are_renewals_late() const { return are_renewals_late_; }
  proto::LeaderTime get_leader_time() const;

  // Starts a full lease, unless the session is already known.
  void add_session(SessionId session_id);
  // Like add_session(), for a session of an earlier term. No lease of such a term began within the
  // last `min_age`, or is longer than `max_lease_duration`.
  void inherit_session(SessionId session_id, Duration min_age, Duration max_lease_duration);
  // For the next term: a time for each session within which no lease of it began, in this term or
  // an earlier one. It omits a silence that may be this leader's fault.
  std::map<SessionId, Duration> list_lease_ages() const;
  // Takes an age from the directly preceding term. Ignores a session that has renewed in this term,
  // or is unknown.
  void inherit_lease_age(SessionId session_id, Duration age);
  void remove_session(SessionId session_id) { leases_.erase(session_id); }
  // Call at each tick while the server delays handshakes. Lengthens the leases of the sessions
  // without a connection, whose renewals may be waiting for one. They cannot have received an
  // event either, so the time in which they must answer one starts again.
  void postpone_disconnected_sessions(const std::function<bool(SessionId)>& is_connected);
  // Another replica has received a renewal of the session. While such reports continue, the session
  // ends only if it blocks a request or `has_locks`: a lock also fails requests that do not wait.
  // Ignores an unknown session.
  void record_misdirected_renewal(SessionId session_id, bool has_locks);
  // Another replica, or this one, has received a request to open the session with `key`.
  void record_misdirected_opening(uint64_t key);
  void record_opening(uint64_t key) { misdirected_openings_.erase(key); }
  // True if at least half of the sessions and openings reach another replica, but not this one.
  bool is_leader_unreachable() const;
  // Returns the latest time by which more than half of the sessions were heard. Takes linear time.
  Duration find_majority_contact_time() const;
  // For a session or an opening that reaches another replica. True if it should reach this one
  // through a relay: others do reach it, or no successor has taken over.
  bool needs_session_relay(SessionId session_id, Duration majority_contact_time) const;
  bool needs_opening_relay(uint64_t key, Duration majority_contact_time) const;

  // Returns true if a session may commit a chunk that it sends under a map below `map_version`.
  bool has_older_chunks(uint64_t map_version) const;

  // The next six require a known session.

  // Starts the timer of a revoke or attribute query. That of an older one runs from add_session().
  void start_event_timer(SessionId session_id, uint64_t event_sequence);
  // Extends the lease from now. `outstanding_events` maps the sequence of each revoke and attribute
  // query to its inode. Fails with kBusy if the session is stuck or not renewable.
  Result<void> renew_lease(const proto::RenewSessionRequest& request,
                           const std::map<uint64_t, InodeId>& outstanding_events);
  // The current lease still runs to its end.
  void stop_renewals(SessionId session_id) { leases_.at(session_id).is_renewable = false; }
  void mark_eviction_queued(SessionId session_id) {
    stop_renewals(session_id);
    leases_.at(session_id).is_eviction_queued = true;
  }
  // Fails with kBusy after the expiry or stop_renewals().
  Result<void> check_renewable(SessionId session_id) const;
  Duration get_remaining_lease(SessionId session_id) const {
    const Lease& lease = leases_.at(session_id);
    return std::max(
        {lease.expiry - get_elapsed_time(), lease.min_end_time - get_running_time(), Duration(0)});
  }

  // False for an unknown session. Only renew_lease() makes it true again.
  bool may_propose_requests(SessionId session_id) const;
  // Returns the sessions without a queued eviction whose lease has expired, or that satisfy
  // `is_blocking` and have been silent for a lease.
  std::vector<SessionId> list_evictable_sessions(
      const std::function<bool(SessionId)>& is_blocking) const;

 private:
  struct Lease {
    Duration start{};  // The progress time of an event that `progress_times` lacks.
    Duration expiry{};
    // Of the last renewal's receipt, by `running_time_`.
    Duration renewal_time{};
    TimePoint receipt_time;  // The same, in real time.
    // Like `renewal_time`, but also of a refused renewal.
    Duration contact_time{};
    // By `running_time_`. The lease does not end earlier, whatever the other fields say.
    Duration min_end_time{};
    // By `running_time_`, one lease after the last misdirected renewal.
    Duration misdirection_end_time{};
    bool has_locks = false;  // As of that renewal.
    bool was_renewal_late = false;
    TimePoint request_deadline;
    bool is_inherited = false;  // No renewal of this term has succeeded.
    bool is_renewable = true;
    bool is_eviction_queued = false;
    uint64_t oldest_map_version = 0;  // As in RenewSessionRequest.
    // When each revoke or attribute query was sent or last reported as progressing, by event
    // sequence.
    std::map<uint64_t, Duration> progress_times;
  };

  // By `running_time_`.
  struct ReportTimes {
    Duration first{};
    Duration last{};
  };

  Duration get_clock_step() const;
  Duration get_elapsed_time() const;
  Duration get_running_time() const { return running_time_ + get_clock_step(); }
  std::optional<Duration> measure_delay(const proto::RenewSessionRequest& request) const;
  bool detect_late_renewals() const;
  bool has_expired(const Lease& lease, Duration elapsed_time) const;
  bool is_live(const Lease& lease) const;
  bool is_silent(const Lease& lease) const;
  bool has_missed_renewal(const Lease& lease) const;

  EventLoop& loop_;
  Duration lease_duration_;
  uint64_t term_id_;
  TimePoint term_start_time_;
  TimePoint advance_time_ = term_start_time_;
  // Both are as of `advance_time_` and omit the leader's pauses. The second, by which leases
  // expire, also omits the time in which renewals were late.
  Duration running_time_{};
  Duration elapsed_time_{};
  bool are_renewals_late_ = false;
  // A renewal that was sent at or after this time has arrived.
  TimePoint input_watermark_ = term_start_time_;
  absl::flat_hash_map<SessionId, Lease> leases_;
  absl::flat_hash_map<uint64_t, ReportTimes> misdirected_openings_;
};

}  // namespace capfs::files
