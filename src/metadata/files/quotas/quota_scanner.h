#pragma once

#include "metadata/files/quotas/quota_proposer.h"
#include "metadata/replica/forwarding_client.h"

namespace capfs::files {

// Passes the quotas of each directory that needs a scan on to its children, in rounds of bounded
// size. It exists for one term, and the constructor's arguments must outlive it.
class QuotaScanner {
 public:
  QuotaScanner(ReplicaContext& context, const FileState& state, QuotaProposer& proposer);

  // Call after each applied command.
  void handle_command();

 private:
  // The next entry to visit. The name is void once the directory has another scan ID.
  struct Cursor {
    InodeId directory_id = 0;
    uint64_t scan_id = 0;
    std::string after_name;
  };
  struct Round {
    std::map<ShardId, proto::InheritQuotasRequest> requests;
    proto::QuotaChange completion;
    Cursor next_cursor;
  };

  bool has_pending_scans() const;
  Task<> run_rounds();
  Task<Result<void>> run_round();
  Result<Round> plan_round() const;
  Task<> send_request(ShardId shard_id, proto::InheritQuotasRequest request, Result<void>* result);

  ReplicaContext& context_;
  const FileState& state_;
  QuotaProposer& proposer_;
  Cursor cursor_;
  std::map<ShardId, ForwardingClient> shards_;
  Condition scan_needed_;
  TaskScope tasks_;
};

}  // namespace capfs::files
