#pragma once

#include "metadata/files/leader/session_leader.h"
#include "protocol/administration.pb.h"

namespace capfs::files {

// Applies a logged AdministerShardRequest. Has no effect on the files if it is not permitted.
void apply_administration(const proto::AdministerShardRequest& request, NamespaceStore& store,
                          FileTables& tables);

// The leader's handlers that list and evict sessions, and that log an AdministerShardRequest. The
// constructor's arguments must outlive it.
class ShardAdministration {
 public:
  ShardAdministration(ReplicaContext& context, const FileState& state, SessionLeader& leader)
      : context_(context), state_(state), leader_(leader) {}

  Task<Result<proto::ListSessionsResponse>> list_sessions(RequestContext caller,
                                                          proto::ListSessionsRequest request);
  Task<Result<proto::EvictSessionResponse>> evict_session(RequestContext caller,
                                                          proto::EvictSessionRequest request);
  Task<Result<proto::AdministerShardResponse>> administer_shard(
      RequestContext caller, proto::AdministerShardRequest request);

 private:
  ReplicaContext& context_;
  const FileState& state_;
  SessionLeader& leader_;
};

}  // namespace capfs::files
