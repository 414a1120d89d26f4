#pragma once

#include <map>
#include <set>

#include "base/async.h"
#include "metadata/files/leader/lease_tracker.h"
#include "metadata/replica/replicated_service.h"
#include "protocol/replica.pb.h"

namespace capfs::files {

// Tells the leader which sessions have sent their renewals or openings to a follower. The leader
// could otherwise not tell a dead client from one that cannot reach it. The leader has the follower
// relay such a client's connection; see ConnectionRelay. `context` must outlive it.
class RenewalRelay {
 public:
  // `handle_report` runs for each report of another replica.
  RenewalRelay(ReplicaContext& context,
               std::function<void(const proto::MisdirectedRenewals&)> handle_report);

  // Requires an open session.
  void report_renewal(SessionId session_id, ConnectionId connection_id);
  // `key` is that of an OpenSessionRequest.
  void report_opening(uint64_t key, ConnectionId connection_id);
  // Returns the other servers that have lately reported more than half of the shard's
  // `session_count` sessions and of their own openings. Such a server would not give up as leader.
  std::set<uint32_t> list_reachable_servers(size_t session_count);
  // For the leader. Asks the reporting servers for the relays that `leases` needs.
  void request_relays(const LeaseTracker& leases);
  // For the leader. While a session is relayed, announces the leader once per lease on the direct
  // connections without a session, so that a client that reaches it again leaves its relay.
  // `list_attached_connections` returns the connections of the sessions.
  void announce_leader(const std::function<std::set<ConnectionId>()>& list_attached_connections);

 private:
  struct Report {
    TimePoint time;
    // Of the reporting server. Reset by the request for its relay.
    std::optional<ConnectionId> connection_id;
  };

  // When one server last reported each session and opening.
  struct ReportTimes {
    std::map<SessionId, Report> sessions;
    std::map<uint64_t, Report> openings;
  };

  void record_report(const proto::MisdirectedRenewals& message);
  void erase_old_reports();
  void add_to_report(std::map<uint64_t, ConnectionId>& values, uint64_t value,
                     ConnectionId connection_id);
  Task<> send_report();

  ReplicaContext& context_;
  std::map<SessionId, ConnectionId> unreported_session_ids_;
  std::map<uint64_t, ConnectionId> unreported_opening_keys_;
  TimePoint announcement_time_ = TimePoint::min();
  std::map<uint32_t, ReportTimes> report_times_;  // By server index.
  TaskScope tasks_;
};

}  // namespace capfs::files
