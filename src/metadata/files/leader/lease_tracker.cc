#include "metadata/files/leader/lease_tracker.h"

#include <algorithm>
#include <set>

namespace capfs::files {
namespace {

// A session that is silent for this many leases is evicted however late the others' renewals are.
constexpr int kMaxSilentLeaseCount = 3;
// Of the lease. A running client loses its lease only at a delay of 80%.
constexpr int kLateRenewalPercent = 30;
// Fewer late or silent sessions more probably show a fault of those clients.
constexpr size_t kMinLateSessionCount = 4;
constexpr size_t kMinLateSessionPercent = 10;
constexpr size_t kMinSilentSessionCount = 16;
// Of the lease. A running client sends its next renewal after at most 20%.
constexpr int kMissedRenewalPercent = 30;
// Of the lease. The rest remains for finding the new leader, however long the outage was.
constexpr int kMaxInheritedAgePercent = 20;
// Anybody who reaches the port can cause a backlog of handshakes, so its effect has a limit.
constexpr int kMaxDisconnectedLeaseCount = 30;
// Of the lease. Three regular renewals are missing then, and no session has been evicted yet.
constexpr int kUnreachablePercent = 70;
// Of the lease. The last renewals before a fault that affects all clients are at most 20% apart.
constexpr int kMinorityLagPercent = 25;
// Of the lease. A transfer of the leadership at kUnreachablePercent would have ended the term.
constexpr int kMajorityRelayPercent = 75;
constexpr size_t kMaxMisdirectedOpeningCount = 16'384;
// A client repeats an opening after at most one call timeout for each replica.
constexpr Duration kMisdirectedOpeningLifetime = 60s;

}  // namespace

Duration LeaseTracker::get_clock_step() const {
  return std::min(loop_.get_time() - advance_time_, 4 * get_tick_interval(lease_duration_));
}

Duration LeaseTracker::get_elapsed_time() const {
  return are_renewals_late_ ? elapsed_time_ : elapsed_time_ + get_clock_step();
}

Duration LeaseTracker::get_next_tick_delay() const {
  const Duration interval = get_tick_interval(lease_duration_);
  const Duration now = get_running_time();
  Duration delay = interval;
  for (const auto& [session_id, lease] : leases_) {
    const Duration remaining_lease = lease.renewal_time + lease_duration_ - now;
    if (remaining_lease > 0s && !lease.progress_times.empty()) {
      delay = std::min(delay, remaining_lease);
    }
  }
  return std::max(delay, interval / 8);
}

void LeaseTracker::advance_clock() {
  elapsed_time_ = get_elapsed_time();
  running_time_ += get_clock_step();
  advance_time_ = loop_.get_time();
  are_renewals_late_ = detect_late_renewals();
  absl::erase_if(misdirected_openings_, [&](const auto& entry) {
    return running_time_ - entry.second.last > kMisdirectedOpeningLifetime;
  });
}

bool LeaseTracker::detect_late_renewals() const {
  size_t recent_count = 0;
  size_t late_count = 0;
  for (const auto& [session_id, lease] : leases_) {
    if (running_time_ - lease.renewal_time > lease_duration_ / 2) continue;
    ++recent_count;
    if (lease.was_renewal_late) ++late_count;
  }
  if (recent_count == 0) return leases_.size() >= kMinSilentSessionCount;
  return late_count >= std::max(kMinLateSessionCount, recent_count * kMinLateSessionPercent / 100);
}

proto::LeaderTime LeaseTracker::get_leader_time() const {
  proto::LeaderTime time;
  time.set_term_id(term_id_);
  time.set_time_ns((loop_.get_time() - term_start_time_).count());
  return time;
}

// Returns the delay of `request` plus that of the response before it, if it is known.
std::optional<Duration> LeaseTracker::measure_delay(
    const proto::RenewSessionRequest& request) const {
  const proto::LeaderTime& send_time = request.earliest_send_time();
  const uint64_t now_ns = get_leader_time().time_ns();
  if (send_time.term_id() != term_id_) return std::nullopt;
  return Duration(now_ns - std::min(send_time.time_ns(), now_ns));
}

void LeaseTracker::add_session(SessionId session_id) {
  if (leases_.contains(session_id)) return;
  const Duration now = get_elapsed_time();
  leases_[session_id] = {.start = now,
                         .expiry = now + lease_duration_,
                         .renewal_time = get_running_time(),
                         .receipt_time = loop_.get_time(),
                         .contact_time = get_running_time(),
                         .request_deadline = loop_.get_time() + lease_duration_};
}

void LeaseTracker::inherit_session(SessionId session_id, Duration min_age,
                                   Duration max_lease_duration) {
  add_session(session_id);
  const Duration age = std::min(min_age, lease_duration_ * kMaxInheritedAgePercent / 100);
  Lease& lease = leases_.at(session_id);
  lease.is_inherited = true;
  lease.renewal_time -= age;
  lease.request_deadline -= age;
  if (max_lease_duration > lease_duration_) {
    lease.min_end_time = get_running_time() + max_lease_duration;
  }
}

// Both clocks omit pauses, so an age is never above the real one.
std::map<SessionId, Duration> LeaseTracker::list_lease_ages() const {
  std::map<SessionId, Duration> ages;
  for (const auto& [session_id, lease] : leases_) {
    const Duration age = std::min(get_running_time() - lease.renewal_time,
                                  lease_duration_ - (lease.expiry - get_elapsed_time()));
    const bool is_fault_of_client = has_missed_renewal(lease) && !are_renewals_late_ &&
                                    running_time_ >= lease.misdirection_end_time &&
                                    running_time_ >= lease.min_end_time;
    ages[session_id] =
        is_fault_of_client ? age : std::min(age, lease_duration_ * kMaxInheritedAgePercent / 100);
  }
  return ages;
}

void LeaseTracker::inherit_lease_age(SessionId session_id, Duration age) {
  const auto entry = leases_.find(session_id);
  if (entry == leases_.end() || !entry->second.is_inherited) return;
  Lease& lease = entry->second;
  age = std::min(age, lease_duration_);
  lease.renewal_time = std::min(lease.renewal_time, get_running_time() - age);
  lease.request_deadline =
      std::min(lease.request_deadline, loop_.get_time() - age + lease_duration_);
  if (age <= lease_duration_ * kMaxInheritedAgePercent / 100) return;
  lease.receipt_time = std::min(lease.receipt_time, loop_.get_time() - age);
  lease.expiry = std::min(lease.expiry, get_elapsed_time() - age + lease_duration_);
}

void LeaseTracker::postpone_disconnected_sessions(
    const std::function<bool(SessionId)>& is_connected) {
  for (auto& [session_id, lease] : leases_) {
    if (is_live(lease) && !is_connected(session_id) &&
        running_time_ - lease.renewal_time < kMaxDisconnectedLeaseCount * lease_duration_) {
      lease.min_end_time = std::max(lease.min_end_time, running_time_ + (lease_duration_ / 2));
      lease.start = get_elapsed_time();
      lease.progress_times.clear();
    }
  }
}

void LeaseTracker::record_misdirected_renewal(SessionId session_id, bool has_locks) {
  const auto entry = leases_.find(session_id);
  if (entry == leases_.end() || !is_live(entry->second)) return;
  // A client also asks the other replicas if one reply is slow, and its renewal then arrives here
  // too. A stuck session is refused, not unheard.
  Lease& lease = entry->second;
  if (running_time_ - lease.contact_time > lease_duration_ * kMissedRenewalPercent / 100) {
    lease.misdirection_end_time = running_time_ + lease_duration_;
    lease.has_locks = has_locks;
  }
}

void LeaseTracker::record_misdirected_opening(uint64_t key) {
  if (misdirected_openings_.size() >= kMaxMisdirectedOpeningCount) return;
  misdirected_openings_.try_emplace(key, ReportTimes{.first = running_time_}).first->second.last =
      running_time_;
}

bool LeaseTracker::is_leader_unreachable() const {
  // A single report is normal: a new client does not know which replica leads.
  const size_t opening_count = std::ranges::count_if(misdirected_openings_, [&](const auto& entry) {
    return entry.second.last - entry.second.first >= lease_duration_ * kUnreachablePercent / 100;
  });
  size_t unreachable_count = opening_count;
  for (const auto& [session_id, lease] : leases_) {
    const Duration silence = running_time_ - lease.contact_time;
    if (silence < lease_duration_ * kUnreachablePercent / 100) {
      // An overloaded leader would be followed by an overloaded successor.
      if (are_renewals_late_ && lease.was_renewal_late) return false;
    } else if (lease.misdirection_end_time > running_time_ + (lease_duration_ / 2)) {
      ++unreachable_count;
    }
  }
  return unreachable_count > 0 && 2 * unreachable_count >= leases_.size() + opening_count;
}

Duration LeaseTracker::find_majority_contact_time() const {
  if (leases_.empty()) return {};
  std::vector<Duration> times;
  times.reserve(leases_.size());
  for (const auto& [session_id, lease] : leases_) times.push_back(lease.contact_time);
  const auto median = times.begin() + ((std::ssize(times) - 1) / 2);
  std::ranges::nth_element(times, median);
  return *median;
}

// The clients of an overloaded leader also ask the other replicas. Relays would add to its load.
bool LeaseTracker::needs_session_relay(SessionId session_id, Duration majority_contact_time) const {
  const auto entry = leases_.find(session_id);
  if (entry == leases_.end() || are_renewals_late_) return false;
  const Duration contact_time = entry->second.contact_time;
  return majority_contact_time - contact_time > lease_duration_ * kMinorityLagPercent / 100 ||
         running_time_ - contact_time > lease_duration_ * kMajorityRelayPercent / 100;
}

bool LeaseTracker::needs_opening_relay(uint64_t key, Duration majority_contact_time) const {
  const auto entry = misdirected_openings_.find(key);
  if (entry == misdirected_openings_.end() || are_renewals_late_) return false;
  const auto [first_time, last_time] = entry->second;
  return std::min(last_time, majority_contact_time) - first_time >
             lease_duration_ * kMinorityLagPercent / 100 ||
         last_time - first_time > lease_duration_ * kMajorityRelayPercent / 100;
}

bool LeaseTracker::has_older_chunks(uint64_t map_version) const {
  return std::ranges::any_of(
      leases_, [&](const auto& entry) { return entry.second.oldest_map_version < map_version; });
}

void LeaseTracker::start_event_timer(SessionId session_id, uint64_t event_sequence) {
  leases_.at(session_id).progress_times.emplace(event_sequence, get_elapsed_time());
}

Result<void> LeaseTracker::renew_lease(const proto::RenewSessionRequest& request,
                                       const std::map<uint64_t, InodeId>& outstanding_events) {
  const SessionId session_id = request.session().session_id();
  const Duration now = get_elapsed_time();
  CAPFS_RETURN_IF_ERROR(check_renewable(session_id));
  Lease& lease = leases_.at(session_id);
  lease.contact_time = get_running_time();
  lease.oldest_map_version = std::max(lease.oldest_map_version, request.oldest_map_version());
  const std::set<InodeId> progressing_ids(request.progressing_inode_ids().begin(),
                                          request.progressing_inode_ids().end());
  const auto old_times = std::exchange(lease.progress_times, {});
  std::optional<InodeId> stuck_inode_id;
  for (const auto& [sequence, inode_id] : outstanding_events) {
    const auto entry = old_times.find(sequence);
    Duration progress_time = entry == old_times.end() ? lease.start : entry->second;
    if (progressing_ids.contains(inode_id) ||
        (request.is_transferring() && sequence > request.received_event_sequence())) {
      progress_time = now;
    }
    if (now - progress_time >= lease_duration_) stuck_inode_id = inode_id;
    lease.progress_times.emplace(sequence, progress_time);
  }
  if (stuck_inode_id) {
    return make_error(
        ErrorCode::kBusy,
        "session_id={} is stuck: a revoke or attribute query of inode_id={} made no progress "
        "for lease_duration={}ms",
        session_id, *stuck_inode_id, lease_duration_ / 1ms);
  }
  const std::optional<Duration> delay = measure_delay(request);
  lease.is_inherited = false;
  lease.receipt_time = loop_.get_time();
  const TimePoint send_time = lease.receipt_time - delay.value_or(0s);
  if (delay) input_watermark_ = std::max(input_watermark_, send_time);
  lease.request_deadline = std::max(lease.request_deadline, send_time + lease_duration_);
  lease.expiry = get_elapsed_time() + lease_duration_;
  lease.renewal_time = get_running_time();
  lease.was_renewal_late = delay > lease_duration_ * kLateRenewalPercent / 100;
  return {};
}

Result<void> LeaseTracker::check_renewable(SessionId session_id) const {
  const auto entry = leases_.find(session_id);
  if (entry != leases_.end() && is_live(entry->second)) return {};
  return make_error(ErrorCode::kBusy, "session_id={} has an expired lease or is about to end",
                    session_id);
}

bool LeaseTracker::is_live(const Lease& lease) const {
  return lease.is_renewable && !has_expired(lease, get_elapsed_time());
}

bool LeaseTracker::has_expired(const Lease& lease, Duration elapsed_time) const {
  if (running_time_ < lease.min_end_time ||
      (running_time_ < lease.misdirection_end_time && !lease.has_locks)) {
    return false;
  }
  return elapsed_time >= lease.expiry ||
         running_time_ - lease.renewal_time >= kMaxSilentLeaseCount * lease_duration_;
}

bool LeaseTracker::is_silent(const Lease& lease) const {
  return running_time_ >= lease.min_end_time &&
         running_time_ - lease.renewal_time >= lease_duration_ && has_missed_renewal(lease);
}

// The queues in front of the leader keep their order. So once a later renewal of another session
// has arrived, the missing one is not waiting in them.
bool LeaseTracker::has_missed_renewal(const Lease& lease) const {
  return input_watermark_ - lease.receipt_time >= lease_duration_ * kMissedRenewalPercent / 100;
}

// Real time is the fastest of the clocks, so the deadline never follows the expiry.
bool LeaseTracker::may_propose_requests(SessionId session_id) const {
  const auto entry = leases_.find(session_id);
  return entry != leases_.end() && loop_.get_time() < entry->second.request_deadline;
}

std::vector<SessionId> LeaseTracker::list_evictable_sessions(
    const std::function<bool(SessionId)>& is_blocking) const {
  const Duration now = get_elapsed_time();
  std::vector<SessionId> session_ids;
  for (const auto& [session_id, lease] : leases_) {
    if (lease.is_eviction_queued) continue;
    if (has_expired(lease, now) || (is_silent(lease) && is_blocking(session_id))) {
      session_ids.push_back(session_id);
    }
  }
  // The order of `leases_` differs between processes.
  std::ranges::sort(session_ids);
  return session_ids;
}

}  // namespace capfs::files
