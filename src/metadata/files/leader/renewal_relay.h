#pragma once

#include <map>
#include <set>

#include "base/async.h"
#include "metadata/replica/replicated_service.h"
#include "protocol/replica.pb.h"

namespace capfs::files {

// Tells the leader which sessions have sent their renewals or openings to a follower. The leader
// could otherwise not tell a dead client from one that cannot reach it. `context` must outlive it.
class RenewalRelay {
 public:
  // `handle_report` runs for each report of another replica.
  RenewalRelay(ReplicaContext& context,
               std::function<void(const proto::MisdirectedRenewals&)> handle_report);

  // Requires an open session.
  void report_renewal(SessionId session_id);
  // `key` is that of an OpenSessionRequest.
  void report_opening(uint64_t key);
  // Returns the other servers that have lately reported more than half of the shard's
  // `session_count` sessions and of their own openings. Such a server would not give up as leader.
  std::set<uint32_t> list_reachable_servers(size_t session_count);

 private:
  // When one server last reported each session and opening.
  struct ReportTimes {
    std::map<SessionId, TimePoint> sessions;
    std::map<uint64_t, TimePoint> openings;
  };

  void record_report(const proto::MisdirectedRenewals& message);
  void erase_old_reports();
  void add_to_report(std::set<uint64_t>& values, uint64_t value);
  Task<> send_report();

  ReplicaContext& context_;
  std::set<SessionId> unreported_session_ids_;
  std::set<uint64_t> unreported_opening_keys_;
  std::map<uint32_t, ReportTimes> report_times_;  // By server index.
  TaskScope tasks_;
};

}  // namespace capfs::files
