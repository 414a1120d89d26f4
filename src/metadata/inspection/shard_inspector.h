#pragma once

#include <list>

#include "metadata/files/leader/session_leader.h"
#include "metadata/inspection/activity_sample.h"
#include "metadata/inspection/wait_tracker.h"

namespace capfs::files {

// The leader's handlers for protocol/inspection.proto. They only read the applied state, and do not
// confirm the leadership. The constructor's arguments must outlive it.
class ShardInspector {
 public:
  ShardInspector(ReplicaContext& context, const FileState& state, const SessionLeader& leader);

  // Call before a command is applied.
  void advance_time(int64_t wall_time_ns) { waits_.advance_time(wall_time_ns); }
  // Call for each arriving message. Returns at once unless sample_activity() is running.
  void count_requests(const PeerIdentity& peer, const proto::SessionRequests& message);

  Task<Result<proto::SampleActivityResponse>> sample_activity(RequestContext caller,
                                                              proto::SampleActivityRequest request);
  Task<Result<proto::FindEntryResponse>> find_entry(RequestContext caller,
                                                    proto::FindEntryRequest request);
  Task<Result<proto::InspectInodeResponse>> inspect_inode(RequestContext caller,
                                                          proto::InspectInodeRequest request);

 private:
  using InodesBySession = std::map<SessionId, std::vector<InodeId>>;
  using Reports = std::map<std::pair<SessionId, InodeId>, proto::CachedInodeReport>;

  // Omits the clients that have not answered within a timeout.
  Task<Reports> query_clients(InodesBySession inode_ids);
  Task<> query_client(SessionId session_id, std::vector<InodeId> inode_ids, Reports* reports);
  void add_contended_files(size_t row_count, proto::SampleActivityResponse& response,
                           std::map<InodeId, SessionId>& naming_session_ids) const;
  Task<> add_unsaved_files(size_t row_count, proto::SampleActivityResponse* response);
  void add_holders(size_t row_count, proto::InspectInodeResponse& response) const;
  void add_waiters_and_locks(size_t row_count, proto::InspectInodeResponse& response) const;
  Task<Result<void>> add_layout(proto::InspectInodeResponse* response);

  ReplicaContext& context_;
  const FileState& state_;
  const FileTables& tables_;
  const SessionLeader& leader_;
  WaitTracker waits_;
  std::list<ActivitySample> samples_;
  std::map<std::pair<ConnectionId, uint64_t>, Promise<proto::CachedInodeReports>> pending_queries_;
};

}  // namespace capfs::files
