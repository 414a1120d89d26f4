#pragma once

#include <functional>

#include "metadata/files/leader/session_leader.h"

namespace capfs::files {

// The leader's side of the locks: it serves the calls of transaction.proto, for the coordinator of
// this shard and those of others. The constructor's arguments must outlive it. A call fails with
// kNotLeader outside a term, and with kBusy if it has to wait for long; the caller repeats it.
class TransactionParticipant {
 public:
  TransactionParticipant(ReplicaContext& context, const FileState& state, SessionLeader& leader);

  // Call after each command that changed the TransactionTable, and when a term starts or ends.
  void notify_change() { changed_.notify_all(); }
  Task<> wait_for_change() { return changed_.wait(); }

  // The caller confirms the leadership first, or uses the result only for a step of this term.
  Task<Result<proto::ReadRecordResponse>> read_record(proto::ReadRecordRequest request);
  // Waits for the release of the locks that now freeze entries of the directory.
  Task<Result<void>> wait_for_frozen_entries(InodeId directory_id);
  // The same for all locks that are now frozen.
  Task<Result<void>> wait_for_frozen_locks();
  // The same for all locks that are now granted or frozen.
  Task<Result<void>> wait_for_granted_locks();

  // The lock revokes nothing from `session_id`, which is 0 for another shard's coordinator.
  Task<Result<proto::AcquireLockResponse>> acquire_lock(proto::AcquireLockRequest request,
                                                        SessionId session_id);
  Task<Result<proto::LockStateResponse>> freeze_lock(proto::FreezeLockRequest request);
  Task<Result<proto::LockStateResponse>> release_lock(proto::ReleaseLockRequest request);

 private:
  // Proposes a step that freezes or releases the lock with `ticket`, and waits for its effect.
  Task<Result<proto::LockStateResponse>> advance_lock(Ticket ticket, proto::FileCommand::Step step);
  Task<Result<void>> wait_for_release(std::vector<Ticket> tickets);
  Task<Result<void>> wait_until(std::function<bool()> is_done);

  ReplicaContext& context_;
  const FileState& state_;
  const TransactionTable& table_;
  SessionLeader& leader_;
  Condition changed_;
};

}  // namespace capfs::files
