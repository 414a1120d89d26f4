#pragma once

#include <set>

#include "base/async.h"
#include "metadata/replica/replicated_service.h"

namespace capfs::files {

// Tells the leader which sessions have sent their renewals to a follower. The leader could
// otherwise not tell a dead client from one that cannot reach it. `context` must outlive it.
class RenewalRelay {
 public:
  // `handle_report` runs for each session that another replica reports.
  RenewalRelay(ReplicaContext& context, std::function<void(SessionId)> handle_report);

  // Requires an open session.
  void report_renewal(SessionId session_id);

 private:
  Task<> send_report();

  ReplicaContext& context_;
  std::set<SessionId> unreported_session_ids_;
  TaskScope tasks_;
};

}  // namespace capfs::files
