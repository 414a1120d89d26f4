#pragma once

#include <map>

#include "metadata/files/transactions/transaction_participant.h"
#include "metadata/replica/forwarding_client.h"
#include "protocol/trash.pb.h"

namespace capfs::files {

// Clears this shard's pending trash retention once no shard passes a retention down any more. It
// exists for one term, and the constructor's arguments must outlive it.
class RetentionTracker {
 public:
  RetentionTracker(ReplicaContext& context, const FileState& state, SessionLeader& leader);

  // Call after each applied command.
  void handle_command();

 private:
  bool has_pending_retention() const;
  Task<> watch_scans();
  // Returns the retention serial of each shard. Fails if one has a scan to run or does not answer.
  Task<Result<std::vector<uint64_t>>> read_serials();

  ReplicaContext& context_;
  const FileState& state_;
  SessionLeader& leader_;
  std::map<ShardId, ForwardingClient> leaders_;
  Condition retention_announced_;
  TaskScope tasks_;
};

// Serves CheckRetentionScansRequest. The caller confirms the leadership first.
Task<Result<proto::CheckRetentionScansResponse>> check_retention_scans(
    const FileState* state, TransactionParticipant* participant);

}  // namespace capfs::files
