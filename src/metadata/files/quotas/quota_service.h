#pragma once

#include "metadata/access/authorizer.h"
#include "metadata/files/quotas/quota_scanner.h"
#include "metadata/files/quotas/quota_usage_collector.h"

namespace capfs::files {

// Serves the calls of protocol/quota.proto, and runs a leader's background work for quotas. A shard
// without a share in any quota has none. The constructor's arguments must outlive it.
class QuotaService {
 public:
  QuotaService(ReplicaContext& context, const FileState& state, SessionLeader& leader,
               TransactionParticipant& participant, Authorizer& authorizer);

  // `decision_gate` must exist until end_term().
  void start_term(Semaphore& decision_gate);
  void end_term();
  // Call after each applied command.
  void handle_effects(const CommandEffects& effects);

  Task<Result<proto::QuotaReport>> check_quotas(RequestContext caller,
                                                proto::CheckQuotasRequest request);
  Task<Result<proto::QuotaReport>> get_usage(RequestContext caller,
                                             proto::GetQuotaUsageRequest request);
  Task<Result<proto::ChangeQuotasResponse>> set_limits(RequestContext caller,
                                                       proto::SetQuotaRequest request);
  Task<Result<proto::ChangeQuotasResponse>> inherit_quotas(RequestContext caller,
                                                           proto::InheritQuotasRequest request);

 private:
  Task<Result<proto::Attributes>> read_inode(InodeId inode_id);

  ReplicaContext& context_;
  const FileState& state_;
  SessionLeader& leader_;
  Authorizer& authorizer_;
  QuotaProposer proposer_;
  QuotaUsageCollector collector_;
  std::optional<QuotaScanner> scanner_;  // While leading.
};

}  // namespace capfs::files
