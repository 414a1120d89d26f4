#pragma once

#include "metadata/files/transactions/transaction_participant.h"

namespace capfs::files {

// Logs the QuotaChange steps of a leader. The constructor's arguments must outlive it. A call fails
// with kNotLeader outside a term, and with kBusy if it has to wait for long; the caller repeats it.
class QuotaProposer {
 public:
  QuotaProposer(ReplicaContext& context, const FileState& state, SessionLeader& leader,
                TransactionParticipant& participant)
      : context_(context), state_(state), leader_(leader), participant_(participant) {}

  // A backup closes `decision_gate`, so that all shards export the same progress of a scan.
  void start_term(Semaphore& decision_gate) { decision_gate_ = &decision_gate; }
  void end_term();
  // Call after each applied command.
  void handle_effects(const CommandEffects& effects);

  // Both succeed once the change is applied.
  Task<Result<void>> apply_change(proto::QuotaChange change);
  Task<Result<void>> inherit_quotas(proto::InheritQuotasRequest request);

 private:
  struct Proposal {
    Promise<Result<void>> outcome;
    Semaphore::Permit permit;
  };

  Task<> queue_change(proto::QuotaChange change);

  ReplicaContext& context_;
  const FileState& state_;
  SessionLeader& leader_;
  TransactionParticipant& participant_;
  Semaphore* decision_gate_ = nullptr;
  std::map<uint64_t, Proposal> proposals_;  // By nonce.
  TaskScope term_tasks_;
};

}  // namespace capfs::files
