#include "metadata/files/leader/revoke_timer.h"

#include <algorithm>

namespace capfs::files {
namespace {

Metrics::Labels make_labels(ReplicaContext& context) {
  return {{"shard", std::to_string(context.get_shard_id())}};
}

}  // namespace

RevokeTimer::RevokeTimer(ReplicaContext& context, const FileState& state)
    : loop_(context.get_loop()),
      state_(state),
      wait_histogram_(context.get_metrics().add_histogram(
          "capfs_shard_revoke_wait_seconds",
          "Time from a revoke to its acknowledgement, or to the end of its session",
          {0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10, 30, 60, 300},
          make_labels(context))),
      oldest_age_gauge_(context.get_metrics().add_gauge(
          "capfs_shard_oldest_revoke_age_seconds",
          "Age of the oldest unacknowledged revoke; 0 unless the replica leads",
          make_labels(context))) {}

void RevokeTimer::start_term() {
  const auto& tables = state_.get_tables();
  for (const auto& [session_id, session] : tables.sessions.get_sessions()) {
    for (const auto& [sequence, inode_id] :
         tables.capabilities.list_outstanding_events(session_id)) {
      start_timer(session_id, inode_id);
    }
  }
}

void RevokeTimer::end_term() {
  start_times_.clear();
  publish_oldest_age();
}

void RevokeTimer::handle_event(SessionId session_id, const proto::SessionEvent& event) {
  if (event.has_revoke()) start_timer(session_id, event.revoke().inode_id());
}

void RevokeTimer::handle_request(SessionId session_id, const proto::SessionRequest& request) {
  if (!request.has_acknowledge_revoke()) return;
  const auto entry =
      start_times_.find({session_id, request.acknowledge_revoke().revoke_event_sequence()});
  if (entry != start_times_.end()) stop_timer(entry);
}

void RevokeTimer::handle_session_end(SessionId session_id) {
  auto entry = start_times_.lower_bound({session_id, 0});
  while (entry != start_times_.end() && entry->first.first == session_id) entry = stop_timer(entry);
}

void RevokeTimer::publish_oldest_age() {
  TimePoint oldest_time = TimePoint::max();
  for (const auto& [key, time] : start_times_) oldest_time = std::min(oldest_time, time);
  oldest_age_gauge_.Set(start_times_.empty() ? 0 : get_age_seconds(oldest_time));
}

void RevokeTimer::start_timer(SessionId session_id, InodeId inode_id) {
  const auto holder = state_.get_tables().capabilities.find_holder(session_id, inode_id);
  if (!holder || !holder->revoke) return;
  start_times_.try_emplace({session_id, holder->revoke->event_sequence}, loop_.get_time());
}

RevokeTimer::StartTimes::iterator RevokeTimer::stop_timer(StartTimes::iterator entry) {
  wait_histogram_.Observe(get_age_seconds(entry->second));
  return start_times_.erase(entry);
}

double RevokeTimer::get_age_seconds(TimePoint start_time) const {
  return std::chrono::duration<double>(loop_.get_time() - start_time).count();
}

}  // namespace capfs::files
