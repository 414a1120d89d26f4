#pragma once

#include "metadata/files/namespace/operation_plan.h"
#include "metadata/files/state_machine/capability_arbiter.h"

namespace capfs::files {

// Tests whether the operation of `request` is answered with an OperationReply.
bool has_reply(const proto::SessionRequest& request);

// Fails with kOverloaded if a file was moved after the leader had authorized `request` for it.
Result<void> check_authorized_files(const NamespaceStore& store,
                                    const proto::SessionRequest& request);

// Tests whether the session may hold, without a log entry, the files whose scope_id is
// `directory_id`. See docs/protocol/lookups.md.
bool has_scope(const FileTables& tables, SessionId session_id, InodeId directory_id);
// Tests whether the leader, or an earlier one, may have granted the file without a log entry.
bool may_have_unlogged_holders(const FileTables& tables, const proto::Attributes& inode);

// Executes the steps of one command. After each step, no waiting request can run.
class CommandExecutor {
 public:
  CommandExecutor(NamespaceStore& store, FileTables& tables, const FileLimits& limits,
                  const proto::FileTime& time, const proto::FileCommand& command,
                  CommandEffects& effects)
      : store_(store),
        tables_(tables),
        limits_(limits),
        time_(time),
        format_version_(command.format_version()),
        effects_(effects),
        arbiter_(store, tables, format_version_, command.max_outstanding_revokes(), effects) {}

  // Ignores a step for an unknown session, and a request that is not the next in sequence.
  void execute_step(const proto::FileCommand::Step& step);

 private:
  bool has_feature(CommandFeature feature) const {
    return files::has_feature(format_version_, feature);
  }

  void open_session(const SessionIdentity& identity);
  void end_session(const proto::FileCommand::EndSession& end);
  void accept_request(const proto::FileCommand::Request& logged);
  // An error is the reply.
  Result<void> start_operation(const Session& session, const proto::SessionRequest& request);

  Result<void> commit(const Session& session, const proto::SessionRequest& request);
  void answer_attribute_query(const Session& session, const proto::AttributeQueryAnswer& answer);
  // Fails the other sessions' requests to write a file that `holder_id` executes, or to execute one
  // that it has open for writing.
  void fail_refused_waiters(SessionId holder_id,
                            const proto::RevokeAcknowledgement& acknowledgement);
  // Grants a lock that waits only for the revoke of all the bits of `holder_id` on `inode_id`.
  void exempt_holder_from_lock(SessionId holder_id, InodeId inode_id);
  void cancel_change(SessionId session_id, uint64_t request_sequence);
  // Validates the request of `waiter`, which is not queued, and then executes or queues it.
  Result<void> run_or_enqueue(Waiter waiter);
  Result<void> enqueue_waiter(Waiter waiter);
  Result<void> wait_for_event(Waiter waiter, Claim claim);
  Result<void> wait_for_unlock(Waiter waiter, InodeId inode_id) {
    return wait_for_event(std::move(waiter), {inode_id, Access::kAwaitUnlock});
  }
  Result<void> check_pin_limit(SessionId session_id, const OperationPlan& plan) const;
  void execute_plan(const Waiter& waiter, OperationPlan plan);
  void run_scheduled_waiters();
  // Requires a queued request or lock that can run.
  void resume_waiter(Ticket ticket);

  // These five are in blocked_flush_steps.cc.
  void fail_waiters(SessionId holder_id, const proto::NoSpaceReport& report);
  // Tests whether the request of `waiter` removes or replaces a link of `inode_id`.
  bool is_removal(const Waiter& waiter, InodeId inode_id) const;
  // Runs such a request if only `holder_id` blocks it.
  void run_removal(Ticket ticket, SessionId holder_id, InodeId inode_id);
  // See OperationReply::has_blocked_change.
  bool has_blocked_change(InodeId inode_id) const;
  // Returns a waiting truncation that a commit of `holder_id` may execute, or null.
  const Waiter* find_servable_truncation(SessionId holder_id, InodeId inode_id) const;

  // These two are in write_once_steps.cc.
  // Adds the change of a write-once file's state to `plan`. Returns false if the request must wait
  // for the creator's close.
  Result<bool> plan_write_once_access(const Waiter& waiter, OperationPlan& plan) const;
  void close_write_once_file(SessionId session_id, InodeId inode_id);

  // This one is in copy_steps.cc.
  Result<void> execute_copy(const Session& session, const proto::SessionRequest& request);

  // These two are in inheritance_steps.cc.
  Result<void> inherit_files(const Session& session, const proto::SessionRequest& request);
  void inherit_pin(const Session& session, SessionId predecessor_id,
                   const proto::InheritOperation::Item& item, proto::OperationReply& reply);

  // These two are in mixed_steps.cc, and take an AcquireOperation.
  void record_alternation(const Waiter& waiter);
  // Returns false, without an effect, if the request must get its bits instead.
  bool execute_mixed_access(const Waiter& waiter, proto::Attributes inode);

  // These are in create_batches.cc.
  // Adds kCreate on the parent, if it can be granted, to the `reply` to a create.
  void start_create_batch(SessionId session_id, proto::OperationReply& reply);
  Result<void> execute_batched_create(const Session& session, const proto::SessionRequest& request);
  void end_create_batch(const Session& session, const proto::SessionRequest& request);

  // These are in scope_steps.cc.
  // Returns true if the `access` of `session_id`, which may be 0, must wait for a LogHolders step,
  // as it waits for a lock.
  bool request_unlogged_holders(SessionId session_id, const proto::Attributes& inode,
                                Access access);
  // Requires may_have_unlogged_holders(). Has no effect unless the session has the file's scope.
  void add_scoped_holder(SessionId session_id, const proto::Attributes& inode);
  void add_declared_holders(SessionId session_id, const proto::SessionRequest& request);
  void log_holders(const proto::FileCommand::LogHolders& logged);
  bool should_restore_scope(const proto::Attributes& inode) const;
  void extend_scopes(const Waiter& waiter, const OperationPlan& plan);

  // These are in transaction_steps.cc.
  void execute_transaction_step(const proto::FileCommand::Step& step);
  // Returns an inode whose lock keeps the local `plan` of `waiter` from running.
  std::optional<InodeId> find_lock_conflict(const Waiter& waiter, const OperationPlan& plan) const;
  void add_lock(const proto::FileCommand::AcquireLock& acquire);
  // Requires a waiting lock that is not queued.
  void grant_or_enqueue(proto::SavedTransactionLock lock);
  void freeze_lock(Ticket ticket);
  // Both return the changed inodes that still exist, and the new name IDs.
  std::vector<proto::Attributes> release_lock(Ticket ticket, const proto::ShardChanges& changes);
  std::vector<proto::Attributes> apply_changes(const proto::ShardChanges& changes,
                                               SessionId session_id);
  Result<void> begin_transaction(Waiter waiter);
  void begin_leader_transaction(const proto::SessionRequest& request);
  void decide_transaction(const proto::FileCommand::Decide& decide);
  void finish_transaction(const proto::FileCommand::Finish& finish);
  // Drops those of the session that have no decision.
  void abort_transactions(SessionId session_id);

  void send_reply(SessionId session_id, uint64_t request_sequence, proto::OperationReply reply);
  void send_lock_events(const LockTable::Events& events);
  void send_error(SessionId session_id, uint64_t request_sequence, const Error& error);

  NamespaceStore& store_;
  FileTables& tables_;
  const FileLimits& limits_;
  const proto::FileTime& time_;
  const uint32_t format_version_;
  CommandEffects& effects_;
  CapabilityArbiter arbiter_;
};

}  // namespace capfs::files
