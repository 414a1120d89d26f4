#pragma once

#include <map>
#include <utility>

#include "metadata/files/state_machine/file_state.h"
#include "metadata/replica/replicated_service.h"

namespace capfs::files {

// Measures, on the leader, the time from each revoke to the arrival of its acknowledgement or the
// end of its session. It only exports metrics, and has one entry for each outstanding revoke. The
// constructor's arguments must outlive it.
class RevokeTimer {
 public:
  RevokeTimer(ReplicaContext& context, const FileState& state);

  // The revokes of earlier terms are timed from now.
  void start_term();
  void end_term();

  // These ignore everything but a revoke and its acknowledgement.
  void handle_event(SessionId session_id, const proto::SessionEvent& event);
  void handle_request(SessionId session_id, const proto::SessionRequest& request);
  void handle_session_end(SessionId session_id);

  // Call periodically during a term.
  void publish_oldest_age();

 private:
  // By session and event sequence.
  using StartTimes = std::map<std::pair<SessionId, uint64_t>, TimePoint>;

  void start_timer(SessionId session_id, InodeId inode_id);
  StartTimes::iterator stop_timer(StartTimes::iterator entry);
  double get_age_seconds(TimePoint start_time) const;

  EventLoop& loop_;
  const FileState& state_;
  Histogram& wait_histogram_;
  Gauge& oldest_age_gauge_;
  StartTimes start_times_;
};

}  // namespace capfs::files
