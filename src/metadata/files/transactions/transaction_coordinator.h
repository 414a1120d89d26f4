#pragma once

#include <map>
#include <set>

#include "metadata/files/state_machine/transaction_plan.h"
#include "metadata/files/transactions/lock_gate.h"
#include "metadata/files/transactions/transaction_participant.h"
#include "metadata/replica/forwarding_client.h"

namespace capfs::files {

inline constexpr uint64_t kDecisionGateCapacity = uint64_t{1} << 32;

// For one term of a leader: drives each transaction of the shard to its end, and releases the
// shard's locks whose attempt has ended. Destroying it cancels its work, which the next leader
// resumes from the log. The constructor's arguments must outlive it.
// See docs/protocol/cross-shard.md.
class TransactionCoordinator {
 public:
  TransactionCoordinator(ReplicaContext& context, const FileState& state, SessionLeader& leader,
                         TransactionParticipant& participant);

  // The caller has just confirmed the leadership.
  bool has_attempt_ended(uint64_t nonce) const;
  // Each attempt holds one unit from before its decision until it is finished on every shard.
  Semaphore& get_decision_gate() { return decision_gate_; }
  // Locks records of this shard, and applies the result of `make_changes`, which may read the store
  // and runs under the lock.
  Task<> run_local_change(proto::LockSet lock_set,
                          std::function<proto::ShardChanges()> make_changes);

 private:
  struct HeldLock {
    ShardId shard_id = 0;
    Ticket ticket = 0;
  };
  struct Attempt {
    Ticket transaction_ticket = 0;  // 0 for run_local_change().
    proto::AttemptId id;
    // In the order of TransactionPlan::shards. Only the last one may be waiting.
    std::vector<HeldLock> locks;
    InodeId reserved_inode_id = 0;
  };

  // The first two have a limit for each shard, below that of its handlers. So a call does not time
  // out in the shard's queue, and waiting transactions delay neither new ones nor lock holders.
  enum class CallClass : uint8_t { kFirst, kRepeated, kUrgent };
  // The reads of one transaction.
  struct ReadContext {
    CallClass call_class = CallClass::kFirst;
    InodeId reserved_inode_id = 0;
    // Those that an earlier evaluation has found in a deep tree.
    std::set<InodeId>* distant_ancestor_ids = nullptr;
  };

  Attempt begin_attempt(Ticket transaction_ticket);
  Task<> start_transactions();
  Task<> run_transaction(proto::SavedTransaction transaction);
  // Repeats `evaluate`, and reads the records that it needs, until none is missing.
  template <typename Value>
  Task<Value> read_and_evaluate(std::function<Value(const RecordSet&)> evaluate, ReadContext reads);
  Task<> read_record(RecordSet* records, RecordSet::MissingRecord missing, CallClass call_class);
  // Reads `directory_id` and all its ancestors.
  Task<> read_ancestors(RecordSet* records, InodeId directory_id, ReadContext reads);
  Task<TransactionPlan> read_and_plan(proto::SessionRequest request, ReadContext reads);
  // Returns the reply of an operation that fails or changes nothing under the locks.
  Task<std::optional<proto::OperationReply>> run_attempt(const proto::SavedTransaction* transaction,
                                                         TransactionPlan plan,
                                                         std::set<InodeId>* distant_ancestor_ids);
  // Both return false if the transaction was aborted meanwhile.
  Task<bool> acquire_locks(Attempt* attempt, const TransactionPlan* plan, SessionId session_id);
  Task<bool> decide_transaction(Attempt* attempt, TransactionPlan plan,
                                const proto::RemoveOperation* remove, ReadContext reads);
  Task<> freeze_lock(HeldLock lock, bool* is_lost);
  // Commits the decision, if there is one, and replies. `reply` is for the other case.
  Task<> finish_transaction(Ticket ticket, proto::OperationReply reply);
  Task<> release_lock(ShardId shard_id, proto::ReleaseLockRequest request);
  // Proposes `step`, and waits until `is_applied`.
  Task<> apply_step(proto::FileCommand::Step step, std::function<bool()> is_applied);

  Task<> check_locks_periodically();
  Task<> check_lock(Ticket ticket, proto::AttemptId attempt_id);

  // Repeats a call until it succeeds. `serve_locally` stands for the call if `shard_id` is this
  // shard.
  template <typename Response, typename Request>
  Task<Response> call_shard(ShardId shard_id, Request request, CallClass call_class,
                            std::function<Task<Result<Response>>(Request)> serve_locally);

  ReplicaContext& context_;
  const FileState& state_;
  const TransactionTable& table_;
  SessionLeader& leader_;
  TransactionParticipant& participant_;
  Semaphore decision_gate_{context_.get_loop(), kDecisionGateCapacity};
  std::map<ShardId, ForwardingClient> shards_;
  std::map<std::pair<ShardId, CallClass>, Semaphore> call_slots_;
  LockGate lock_gate_{context_.get_loop()};
  std::set<Ticket> running_transaction_tickets_;
  // The Attempt::transaction_ticket of each running attempt, by nonce.
  std::map<uint64_t, Ticket> running_attempts_;
  std::set<Ticket> checked_lock_tickets_;
  TaskScope tasks_;
};

}  // namespace capfs::files
