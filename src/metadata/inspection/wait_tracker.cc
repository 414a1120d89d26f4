#include "metadata/inspection/wait_tracker.h"

#include <algorithm>

#include "metadata/files/state_machine/capability_arbiter.h"

namespace capfs::files {
namespace {

using Description = proto::WaitDescription;

constexpr size_t kMaxBlockerNameCount = 3;

const Claim& find_blocked_claim(const FileTables& tables, const Waiter& waiter) {
  const auto claim = std::ranges::find_if(waiter.claims, [&](const Claim& candidate) {
    return is_claim_blocked(tables, waiter, candidate);
  });
  return claim == waiter.claims.end() ? waiter.claims.front() : *claim;
}

// Returns the cause, and the sessions that the claim waits for.
std::pair<Description::Cause, std::vector<SessionId>> find_blockers(const FileTables& tables,
                                                                    const Waiter& waiter,
                                                                    const Claim& claim) {
  if (claim.access == Access::kAwaitUnlock) return {Description::TRANSACTION, {}};
  if (claim.access == Access::kAwaitClose) return {Description::CREATOR, {}};
  const bool is_attribute_query = claim.access == Access::kAttributeQuery;
  std::vector<SessionId> holder_ids = tables.capabilities.find_holders(
      claim.inode_id,
      {.any_bits = is_attribute_query ? kBuffer : get_conflicting_bits(waiter, claim),
       .excluded_session_id = waiter.session_id});
  if (!holder_ids.empty()) {
    return {is_attribute_query ? Description::ATTRIBUTE_QUERY : Description::CAPABILITY,
            std::move(holder_ids)};
  }
  return {tables.waiters.has_predecessor(claim, waiter.ticket) ? Description::EARLIER_REQUEST
                                                               : Description::OWN_REVOKE,
          {}};
}

}  // namespace

std::string get_client_name(const FileTables& tables, SessionId session_id) {
  const Session* session = tables.sessions.find(session_id);
  return session == nullptr ? "" : session->identity.client_name();
}

void WaitTracker::advance_time(int64_t wall_time_ns) {
  // The wall clock may step back.
  if (scan_time_ns_ && std::chrono::abs(Duration(wall_time_ns - *scan_time_ns_)) < kResolution) {
    return;
  }
  absl::flat_hash_map<Key, int64_t> times_ns;
  const auto retain_time = [&](const Key& key) {
    times_ns.emplace(key, get_arrival_time_ns(key, wall_time_ns));
  };
  for (const auto& [ticket, waiter] : tables_.waiters.get_waiters()) retain_time({0, ticket});
  for (const proto::SavedLock* lock : tables_.locks.list_waiting_requests()) {
    retain_time({lock->session_id(), lock->request_sequence()});
  }
  arrival_times_ns_ = std::move(times_ns);
  scan_time_ns_ = wall_time_ns;
}

int64_t WaitTracker::get_arrival_time_ns(const Key& key, int64_t wall_time_ns) const {
  const auto entry = arrival_times_ns_.find(key);
  return entry == arrival_times_ns_.end() ? scan_time_ns_.value_or(wall_time_ns) : entry->second;
}

std::vector<WaitTracker::Wait> WaitTracker::list_waits(int64_t wall_time_ns) const {
  const auto get_duration = [&](const Key& key) {
    return std::max(Duration(wall_time_ns - get_arrival_time_ns(key, wall_time_ns)), Duration(0));
  };
  std::vector<Wait> waits;
  for (const auto& [ticket, waiter] : tables_.waiters.get_waiters()) {
    const Claim& claim = find_blocked_claim(tables_, waiter);
    waits.push_back({get_duration({0, ticket}), claim.inode_id, &waiter, &claim});
  }
  for (const proto::SavedLock* lock : tables_.locks.list_waiting_requests()) {
    waits.push_back({.duration = get_duration({lock->session_id(), lock->request_sequence()}),
                     .inode_id = lock->inode_id(),
                     .lock = lock});
  }
  std::ranges::sort(waits, {}, [](const Wait& wait) {
    return std::pair(-wait.duration, wait.waiter == nullptr ? 0 : wait.waiter->ticket);
  });
  return waits;
}

Description WaitTracker::describe_wait(const Wait& wait) const {
  Description description;
  description.set_inode_id(wait.inode_id);
  description.set_wait_ns(wait.duration.count());
  std::vector<SessionId> blocker_ids;
  if (wait.lock != nullptr) {
    description.set_session_id(wait.lock->session_id());
    description.set_cause(Description::LOCK);
    blocker_ids = {tables_.locks.find_blocking_session(*wait.lock)};
  } else {
    description.set_session_id(wait.waiter->session_id);
    description.set_access(static_cast<uint32_t>(wait.blocked_claim->access));
    auto [cause, session_ids] = find_blockers(tables_, *wait.waiter, *wait.blocked_claim);
    description.set_cause(cause);
    blocker_ids = std::move(session_ids);
  }
  description.set_client_name(get_client_name(tables_, description.session_id()));
  description.set_blocker_count(blocker_ids.size());
  blocker_ids.resize(std::min(blocker_ids.size(), kMaxBlockerNameCount));
  for (const SessionId session_id : blocker_ids) {
    description.add_blocker_names(get_client_name(tables_, session_id));
  }
  return description;
}

}  // namespace capfs::files
