#include "metadata/files/lease_tracker.h"

#include <algorithm>
#include <optional>
#include <set>

namespace capfs::files {

Duration LeaseTracker::get_elapsed_time() const {
  const Duration max_step = 4 * get_tick_interval(lease_duration_);
  return elapsed_time_ + std::min(loop_.get_time() - advance_time_, max_step);
}

void LeaseTracker::advance_clock() {
  elapsed_time_ = get_elapsed_time();
  advance_time_ = loop_.get_time();
}

void LeaseTracker::add_session(SessionId session_id) {
  const Duration now = get_elapsed_time();
  leases_.try_emplace(session_id, Lease{.start = now, .expiry = now + lease_duration_});
}

void LeaseTracker::start_event_timer(SessionId session_id, uint64_t event_sequence) {
  leases_.at(session_id).progress_times.emplace(event_sequence, get_elapsed_time());
}

Result<void> LeaseTracker::renew(const proto::RenewSessionRequest& request,
                                 const std::map<uint64_t, InodeId>& outstanding_events) {
  const SessionId session_id = request.session().session_id();
  const Duration now = get_elapsed_time();
  CAPFS_RETURN_IF_ERROR(check_renewable(session_id));
  Lease& lease = leases_.at(session_id);
  const std::set<InodeId> progressing_ids(request.progressing_inode_ids().begin(),
                                          request.progressing_inode_ids().end());
  const auto old_times = std::exchange(lease.progress_times, {});
  std::optional<InodeId> stuck_inode_id;
  for (const auto& [sequence, inode_id] : outstanding_events) {
    const auto entry = old_times.find(sequence);
    Duration progress_time = entry == old_times.end() ? lease.start : entry->second;
    if (progressing_ids.contains(inode_id)) progress_time = now;
    if (now - progress_time >= lease_duration_) stuck_inode_id = inode_id;
    lease.progress_times.emplace(sequence, progress_time);
  }
  if (stuck_inode_id) {
    return make_error(ErrorCode::kBusy,
                      "session_id={} is stuck: a revoke or glimpse of inode_id={} made no progress "
                      "for lease_duration={}ms",
                      session_id, *stuck_inode_id, lease_duration_ / 1ms);
  }
  lease.expiry = get_elapsed_time() + lease_duration_;
  return {};
}

Result<void> LeaseTracker::check_renewable(SessionId session_id) const {
  if (has_valid_lease(session_id) && leases_.at(session_id).is_renewable) return {};
  return make_error(ErrorCode::kBusy, "session_id={} has an expired lease or is about to end",
                    session_id);
}

bool LeaseTracker::has_valid_lease(SessionId session_id) const {
  const auto entry = leases_.find(session_id);
  return entry != leases_.end() && get_elapsed_time() < entry->second.expiry;
}

std::vector<SessionId> LeaseTracker::list_evictable_sessions() const {
  const Duration now = get_elapsed_time();
  std::vector<SessionId> session_ids;
  for (const auto& [session_id, lease] : leases_) {
    if (now >= lease.expiry && !lease.is_eviction_queued) session_ids.push_back(session_id);
  }
  return session_ids;
}

}  // namespace capfs::files
