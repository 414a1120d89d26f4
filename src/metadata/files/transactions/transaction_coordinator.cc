#include "metadata/files/transactions/transaction_coordinator.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "metadata/files/namespace/ancestry.h"

namespace capfs::files {
namespace {

constexpr Duration kCallTimeout = 1s;
constexpr Duration kRetryDelay = 20ms;
constexpr Duration kLockCheckInterval = 250ms;
// Lengthens the interval, so that a shard checks at most 1,000 locks per second that remain held.
constexpr Duration kCheckDelayPerLock = 1ms;
constexpr uint64_t kMaxCallsPerClass = 384;
static_assert(2 * kMaxCallsPerClass < RpcLimits().max_handler_count);
// After this many consecutive ancestors, the others are read without an evaluation for each.
constexpr size_t kMaxEvaluatedAncestorCount = 16;
constexpr size_t kMaxConcurrentAncestorReads = 128;
constexpr uint64_t kFailedCallsPerWarning = 500;

proto::ReleaseLockRequest make_release_request(Ticket ticket) {
  proto::ReleaseLockRequest request;
  request.set_ticket(ticket);
  return request;
}

// Every move of a directory in the cluster waits for the calls of this lock's holder.
bool is_move_lock(const proto::LockSet& lock_set) {
  return std::ranges::count(lock_set.inode_ids(), kMoveLockId) != 0;
}

}  // namespace

TransactionCoordinator::TransactionCoordinator(ReplicaContext& context, const FileState& state,
                                               SessionLeader& leader,
                                               TransactionParticipant& participant)
    : context_(context),
      state_(state),
      table_(state.get_tables().transactions),
      leader_(leader),
      participant_(participant) {
  tasks_.spawn(start_transactions());
  tasks_.spawn(check_locks_periodically());
}

template <typename Response, typename Request>
Task<Response> TransactionCoordinator::call_shard(
    ShardId shard_id, Request request, CallClass call_class,
    std::function<Task<Result<Response>>(Request)> serve_locally) {
  const Priority priority = call_class == CallClass::kUrgent ? Priority::kHigh : Priority::kNormal;
  for (uint64_t failed_call_count = 1;; ++failed_call_count) {
    Semaphore::Permit permit;
    if (call_class != CallClass::kUrgent) {
      Semaphore& slots =
          call_slots_.try_emplace({shard_id, call_class}, context_.get_loop(), kMaxCallsPerClass)
              .first->second;
      permit = co_await slots.acquire();
      call_class = CallClass::kRepeated;
    }
    if (shard_id == context_.get_shard_id()) {
      if (Result<Response> response = co_await serve_locally(request)) co_return *response;
    } else {
      ForwardingClient& shard = shards_.try_emplace(shard_id, context_, shard_id).first->second;
      const auto reply =
          co_await shard.call<Response>(request, {.timeout = kCallTimeout, .priority = priority});
      if (reply) co_return reply->body;
      if (failed_call_count % kFailedCallsPerWarning == 0) {
        spdlog::warn("shard {}: a transaction waits for shard_id={}: {}", context_.get_shard_id(),
                     shard_id, reply.error().format());
      }
    }
    permit.reset();
    co_await sleep_for(context_.get_loop(), kRetryDelay);
  }
}

Task<> TransactionCoordinator::apply_step(proto::FileCommand::Step step,
                                          std::function<bool()> is_applied) {
  while (!leader_.queue_step(step)) co_await sleep_for(context_.get_loop(), kRetryDelay);
  while (!is_applied()) co_await participant_.wait_for_change();
}

Task<> TransactionCoordinator::start_transactions() {
  while (true) {
    for (const auto& [ticket, transaction] : table_.get_transactions()) {
      if (running_transaction_tickets_.insert(ticket).second) {
        tasks_.spawn(run_transaction(transaction));
      }
    }
    co_await participant_.wait_for_change();
  }
}

Task<> TransactionCoordinator::run_transaction(proto::SavedTransaction transaction) {
  const Ticket ticket = transaction.ticket();
  if (transaction.has_decision()) co_await finish_transaction(ticket, {});
  std::optional<std::string> previous_reply;
  std::set<InodeId> distant_ancestor_ids;
  while (table_.find_transaction(ticket) != nullptr) {
    TransactionPlan plan = co_await read_and_plan(transaction.request(),
                                                  {.distant_ancestor_ids = &distant_ancestor_ids});
    std::optional<proto::OperationReply> reply = plan.reply;
    if (!plan.shards.empty()) {
      reply = co_await run_attempt(&transaction, std::move(plan), &distant_ancestor_ids);
    }
    // The reads are not atomic, so a result without a change counts only if the next plan agrees.
    const auto serialized_reply = reply ? std::optional(reply->SerializeAsString()) : std::nullopt;
    if (reply && serialized_reply == previous_reply) co_await finish_transaction(ticket, *reply);
    previous_reply = serialized_reply;
  }
  running_transaction_tickets_.erase(ticket);
}

template <typename Value>
Task<Value> TransactionCoordinator::read_and_evaluate(
    std::function<Value(const RecordSet&)> evaluate, ReadContext reads) {
  RecordSet records(context_.get_config().shard_count, reads.reserved_inode_id);
  InodeId last_parent_id = 0;
  size_t ancestor_count = 0;
  while (true) {
    Value value = evaluate(records);
    const std::optional<RecordSet::MissingRecord> missing = records.take_missing_record();
    if (!missing) co_return value;
    const InodeId inode_id = missing->request.inode_id();
    ancestor_count = inode_id != 0 && inode_id == last_parent_id ? ancestor_count + 1 : 0;
    if (ancestor_count >= kMaxEvaluatedAncestorCount) {
      co_await read_ancestors(&records, inode_id, reads);
      continue;
    }
    co_await read_record(&records, *missing, reads.call_class);
    if (inode_id == 0) continue;
    const Result<proto::Attributes> inode = records.get_inode(inode_id);
    last_parent_id = inode ? inode->parent_id() : 0;
  }
}

Task<> TransactionCoordinator::read_record(RecordSet* records, RecordSet::MissingRecord missing,
                                           CallClass call_class) {
  records->add_record(missing.request,
                      co_await call_shard<proto::ReadRecordResponse, proto::ReadRecordRequest>(
                          missing.shard_id, missing.request, call_class,
                          std::bind_front(&TransactionParticipant::read_record, &participant_)));
}

Task<> TransactionCoordinator::read_ancestors(RecordSet* records, InodeId directory_id,
                                              ReadContext reads) {
  const auto find_missing_record = [records](InodeId inode_id) {
    std::ignore = records->get_inode(inode_id);
    return records->take_missing_record();
  };
  // The ancestors rarely change between two evaluations, and the second holds the move lock.
  std::vector<Task<>> concurrent_reads;
  for (const InodeId inode_id : *reads.distant_ancestor_ids) {
    if (const auto missing = find_missing_record(inode_id)) {
      concurrent_reads.push_back(read_record(records, *missing, reads.call_class));
    }
    if (concurrent_reads.size() < kMaxConcurrentAncestorReads) continue;
    co_await wait_for_all(context_.get_loop(), std::exchange(concurrent_reads, {}));
    // A read from this shard does not suspend.
    co_await yield_to_loop(context_.get_loop());
  }
  co_await wait_for_all(context_.get_loop(), std::move(concurrent_reads));

  // The root directory is its own parent.
  for (std::set<InodeId> visited_ids; visited_ids.insert(directory_id).second;) {
    if (const auto missing = find_missing_record(directory_id)) {
      co_await read_record(records, *missing, reads.call_class);
    }
    if (visited_ids.size() % kMaxConcurrentAncestorReads == 0) {
      co_await yield_to_loop(context_.get_loop());
    }
    const Result<proto::Attributes> directory = records->get_inode(directory_id);
    if (!directory) break;
    reads.distant_ancestor_ids->insert(directory_id);
    directory_id = directory->parent_id();
  }
}

Task<TransactionPlan> TransactionCoordinator::read_and_plan(proto::SessionRequest request,
                                                            ReadContext reads) {
  return read_and_evaluate<TransactionPlan>(
      [this, request = std::move(request)](const RecordSet& records) {
        return plan_transaction(records, request, context_.get_config().shard_count);
      },
      reads);
}

TransactionCoordinator::Attempt TransactionCoordinator::begin_attempt(Ticket transaction_ticket) {
  Attempt attempt{.transaction_ticket = transaction_ticket};
  attempt.id.set_shard_id(context_.get_shard_id());
  attempt.id.set_nonce(context_.get_loop().generate_random());
  running_attempts_.emplace(attempt.id.nonce(), transaction_ticket);
  return attempt;
}

Task<> TransactionCoordinator::run_local_change(proto::LockSet lock_set,
                                                std::function<proto::ShardChanges()> make_changes) {
  Attempt attempt = begin_attempt(/*transaction_ticket=*/0);
  TransactionPlan plan;
  plan.shards.push_back({.shard_id = context_.get_shard_id(), .lock_set = std::move(lock_set)});
  co_await acquire_locks(&attempt, &plan, /*session_id=*/0);
  proto::ReleaseLockRequest commit = make_release_request(attempt.locks.front().ticket);
  // After a storage error, the commit has no changes.
  std::ignore =
      co_await context_.run_with_store([&] { *commit.mutable_changes() = make_changes(); });
  co_await release_lock(context_.get_shard_id(), std::move(commit));
  running_attempts_.erase(attempt.id.nonce());
}

Task<std::optional<proto::OperationReply>> TransactionCoordinator::run_attempt(
    const proto::SavedTransaction* transaction, TransactionPlan plan,
    std::set<InodeId>* distant_ancestor_ids) {
  Attempt attempt = begin_attempt(transaction->ticket());
  // The requester of a TrashOperation does not update its caches, so it keeps no bits.
  const SessionId session_id = transaction->request().has_trash() ? 0 : transaction->session_id();
  std::optional<proto::OperationReply> reply;
  if (co_await acquire_locks(&attempt, &plan, session_id)) {
    const bool has_move_lock = is_move_lock(plan.shards.back().lock_set);
    const ReadContext reads{.call_class = has_move_lock ? CallClass::kUrgent : CallClass::kFirst,
                            .reserved_inode_id = attempt.reserved_inode_id,
                            .distant_ancestor_ids = distant_ancestor_ids};
    TransactionPlan locked_plan = co_await read_and_plan(transaction->request(), reads);
    if (locked_plan.shards.empty()) reply = locked_plan.reply;
    const Semaphore::Permit permit = co_await decision_gate_.acquire();
    if (has_equal_locks(plan, locked_plan) &&
        co_await decide_transaction(&attempt, std::move(locked_plan),
                                    &transaction->request().remove(), reads)) {
      co_await finish_transaction(transaction->ticket(), {});
    }
  }

  running_attempts_.erase(attempt.id.nonce());
  std::vector<Task<>> releases;
  releases.reserve(attempt.locks.size());
  for (const HeldLock& lock : attempt.locks) {
    releases.push_back(release_lock(lock.shard_id, make_release_request(lock.ticket)));
  }
  co_await wait_for_all(context_.get_loop(), std::move(releases));
  co_return reply;
}

Task<bool> TransactionCoordinator::acquire_locks(Attempt* attempt, const TransactionPlan* plan,
                                                 SessionId session_id) {
  for (const ShardPlan& shard : plan->shards) {
    proto::AcquireLockRequest request;
    *request.mutable_attempt() = attempt->id;
    request.set_lock_index(static_cast<uint32_t>(attempt->locks.size()));
    *request.mutable_lock_set() = shard.lock_set;
    // The end of the session releases the locks that name it, which must not include the move lock.
    const SessionId exempt_session_id = shard.lock_set.entries().empty() ? 0 : session_id;
    const auto acquire_locally = [this, exempt_session_id](proto::AcquireLockRequest local) {
      return participant_.acquire_lock(std::move(local), exempt_session_id);
    };
    HeldLock& lock = attempt->locks.emplace_back(shard.shard_id);
    const std::vector<LockGate::RecordPermit> permits =
        co_await lock_gate_.acquire_permits(&shard.lock_set);
    CallClass call_class = is_move_lock(shard.lock_set) ? CallClass::kUrgent : CallClass::kFirst;
    proto::AcquireLockResponse response;
    while (!response.is_granted()) {
      const Ticket ticket = attempt->transaction_ticket;
      if (ticket != 0 && table_.find_transaction(ticket) == nullptr) co_return false;
      response = co_await call_shard<proto::AcquireLockResponse, proto::AcquireLockRequest>(
          shard.shard_id, request, call_class, acquire_locally);
      if (call_class == CallClass::kFirst) call_class = CallClass::kRepeated;
      lock.ticket = response.ticket();
    }
    if (shard.lock_set.reserves_inode_id()) {
      attempt->reserved_inode_id = response.reserved_inode_id();
    }
  }
  co_return true;
}

Task<bool> TransactionCoordinator::decide_transaction(Attempt* attempt, TransactionPlan plan,
                                                      const proto::RemoveOperation* remove,
                                                      ReadContext reads) {
  // No lock keeps the ancestors of a removal in place. So they are read again once no client can
  // see the entry, and a later move of one is concurrent with the removal.
  const bool checks_ancestors = !remove->required_path().empty();
  const Ticket ticket = attempt->transaction_ticket;
  proto::FileCommand::Step step;
  step.mutable_decide()->set_ticket(ticket);
  proto::Decision& decision = *step.mutable_decide()->mutable_decision();
  decision.set_nonce(attempt->id.nonce());
  *decision.mutable_reply() = plan.reply;

  bool is_lock_lost = false;
  std::vector<Task<>> freezes;
  std::vector<HeldLock> move_locks;
  for (size_t index = 0; index < plan.shards.size(); ++index) {
    const HeldLock& lock = attempt->locks[index];
    const proto::ShardChanges& changes = plan.shards[index].changes;
    if (changes.ByteSizeLong() == 0) {
      move_locks.push_back(lock);
      continue;
    }
    proto::ReleaseLockRequest commit = make_release_request(lock.ticket);
    *commit.mutable_changes() = changes;
    if (lock.shard_id == context_.get_shard_id()) {
      if (checks_ancestors) freezes.push_back(freeze_lock(lock, &is_lock_lost));
      *decision.mutable_local_commit() = std::move(commit);
      continue;
    }
    // Nobody can read a new inode before its entry exists.
    if (!changes.entries().empty() || !changes.inodes().empty())
      freezes.push_back(freeze_lock(lock, &is_lock_lost));
    proto::Decision::RemoteCommit& remote = *decision.add_remote_commits();
    remote.set_shard_id(lock.shard_id);
    *remote.mutable_request() = std::move(commit);
  }
  co_await wait_for_all(context_.get_loop(), std::move(freezes));
  if (is_lock_lost) co_return false;
  if (checks_ancestors &&
      !co_await read_and_evaluate<Result<void>>(
          [remove](const RecordSet& records) { return check_required_path(records, *remove); },
          reads)) {
    co_return false;
  }

  co_await apply_step(std::move(step), [this, ticket] {
    const proto::SavedTransaction* transaction = table_.find_transaction(ticket);
    return transaction == nullptr || transaction->has_decision();
  });
  if (table_.find_transaction(ticket) == nullptr) co_return false;
  attempt->locks = std::move(move_locks);
  co_return true;
}

Task<> TransactionCoordinator::freeze_lock(HeldLock lock, bool* is_lost) {
  proto::FreezeLockRequest request;
  request.set_ticket(lock.ticket);
  const auto response = co_await call_shard<proto::LockStateResponse, proto::FreezeLockRequest>(
      lock.shard_id, request, CallClass::kUrgent,
      std::bind_front(&TransactionParticipant::freeze_lock, &participant_));
  *is_lost |= response.is_released();
}

Task<> TransactionCoordinator::finish_transaction(Ticket ticket, proto::OperationReply reply) {
  const proto::SavedTransaction* transaction = table_.find_transaction(ticket);
  if (transaction == nullptr) co_return;
  std::vector<Task<>> commits;
  for (const proto::Decision::RemoteCommit& remote : transaction->decision().remote_commits()) {
    commits.push_back(release_lock(remote.shard_id(), remote.request()));
  }
  co_await wait_for_all(context_.get_loop(), std::move(commits));
  proto::FileCommand::Step step;
  step.mutable_finish()->set_ticket(ticket);
  *step.mutable_finish()->mutable_reply() = std::move(reply);
  co_await apply_step(std::move(step),
                      [this, ticket] { return table_.find_transaction(ticket) == nullptr; });
}

Task<> TransactionCoordinator::release_lock(ShardId shard_id, proto::ReleaseLockRequest request) {
  co_await call_shard<proto::LockStateResponse, proto::ReleaseLockRequest>(
      shard_id, std::move(request), CallClass::kUrgent,
      std::bind_front(&TransactionParticipant::release_lock, &participant_));
}

// ---- Abandoned locks ----

bool TransactionCoordinator::has_attempt_ended(uint64_t nonce) const {
  // The attempt of an aborted transaction may still wait in the LockGate.
  if (const auto attempt = running_attempts_.find(nonce); attempt != running_attempts_.end()) {
    return attempt->second != 0 && table_.find_transaction(attempt->second) == nullptr;
  }
  return std::ranges::none_of(table_.get_transactions(), [nonce](const auto& entry) {
    return entry.second.has_decision() && entry.second.decision().nonce() == nonce;
  });
}

Task<> TransactionCoordinator::check_locks_periodically() {
  while (true) {
    const Ticket last_old_ticket = state_.get_tables().totals.last_ticket();
    co_await sleep_for(context_.get_loop(), kLockCheckInterval);
    for (const auto& [ticket, lock] : table_.get_locks()) {
      if (ticket <= last_old_ticket && checked_lock_tickets_.insert(ticket).second) {
        tasks_.spawn(check_lock(ticket, lock.request().attempt()));
      }
    }
  }
}

Task<> TransactionCoordinator::check_lock(Ticket ticket, proto::AttemptId attempt_id) {
  // The release is a step of this term, so the local answer needs no confirmed leadership.
  const bool is_local = attempt_id.shard_id() == context_.get_shard_id();
  bool has_ended = is_local && has_attempt_ended(attempt_id.nonce());
  if (!is_local) {
    proto::CheckAttemptRequest request;
    request.set_nonce(attempt_id.nonce());
    const auto response =
        co_await call_shard<proto::CheckAttemptResponse, proto::CheckAttemptRequest>(
            attempt_id.shard_id(), request, CallClass::kUrgent, nullptr);
    has_ended = response.has_ended();
  }
  if (has_ended) {
    co_await release_lock(context_.get_shard_id(), make_release_request(ticket));
  } else {
    co_await sleep_for(context_.get_loop(), kCheckDelayPerLock * std::ssize(table_.get_locks()));
  }
  checked_lock_tickets_.erase(ticket);
}

}  // namespace capfs::files
