#include "metadata/files/transactions/transaction_participant.h"

#include <algorithm>

#include "protocol/trash.h"

namespace capfs::files {
namespace {

using Lock = TransactionTable::Lock;

// Below the timeout of the callers, so that they do not take this leader for dead.
constexpr Duration kMaxWaitDuration = 400ms;

}  // namespace

TransactionParticipant::TransactionParticipant(ReplicaContext& context, const FileState& state,
                                               SessionLeader& leader)
    : context_(context),
      state_(state),
      table_(state.get_tables().transactions),
      leader_(leader),
      changed_(context.get_loop()) {}

Task<Result<void>> TransactionParticipant::wait_until(std::function<bool()> is_done) {
  const TimePoint deadline = context_.get_loop().get_time() + kMaxWaitDuration;
  while (true) {
    CAPFS_CO_RETURN_IF_ERROR(leader_.check_leading());
    const auto test_condition = [&]() -> Result<bool> {
      CAPFS_RETURN_IF_ERROR(leader_.check_leading());
      return is_done();
    };
    CAPFS_CO_ASSIGN_OR_RETURN(const bool has_finished,
                              co_await context_.query_store(test_condition));
    if (has_finished) co_return Result<void>();
    const Duration timeout = deadline - context_.get_loop().get_time();
    if (timeout <= 0s) {
      co_return make_error(ErrorCode::kBusy, "shard_id={} waited for a transaction for {}ms",
                           context_.get_shard_id(), kMaxWaitDuration / 1ms);
    }
    co_await changed_.wait_for(timeout);
  }
}

Task<Result<proto::ReadRecordResponse>> TransactionParticipant::read_record(
    proto::ReadRecordRequest request) {
  proto::ReadRecordResponse response;
  CAPFS_CO_RETURN_IF_ERROR(co_await wait_until([&] {
    const LocalView view(state_.get_namespace(), table_);
    response.Clear();
    if (request.has_entry()) {
      const auto entry = view.find_entry(request.entry().parent_id(), request.entry().name());
      if (entry) *response.mutable_entry() = *entry;
    } else if (const auto& key = request.last_version(); is_trash_name(key.name())) {
      const auto entry = view.find_last_version(key.parent_id(), key.name());
      if (entry) *response.mutable_entry() = *entry;
    } else if (request.has_directory_id()) {
      response.set_has_entries(view.has_entries(request.directory_id()));
      response.set_has_trash(view.has_trash(request.directory_id()));
    } else if (const Result<proto::Attributes> inode = view.get_inode(request.inode_id())) {
      *response.mutable_inode() = *inode;
      response.set_pending_retention_seconds(view.get_pending_retention(request.inode_id()));
    }
    return !view.get_frozen_inode_id();
  }));
  co_return response;
}

Task<Result<void>> TransactionParticipant::wait_for_frozen_entries(InodeId directory_id) {
  return wait_for_release(table_.list_frozen_entry_locks(directory_id));
}

Task<Result<void>> TransactionParticipant::wait_for_frozen_locks() {
  std::vector<Ticket> tickets;
  for (const auto& [ticket, lock] : table_.get_locks()) {
    if (lock.state() == Lock::FROZEN) tickets.push_back(ticket);
  }
  return wait_for_release(std::move(tickets));
}

Task<Result<void>> TransactionParticipant::wait_for_granted_locks() {
  std::vector<Ticket> tickets;
  for (const auto& [ticket, lock] : table_.get_locks()) {
    if (lock.state() != Lock::WAITING) tickets.push_back(ticket);
  }
  return wait_for_release(std::move(tickets));
}

Task<Result<void>> TransactionParticipant::wait_for_release(std::vector<Ticket> tickets) {
  return wait_until([this, tickets = std::move(tickets)] {
    return std::ranges::none_of(
        tickets, [this](Ticket ticket) { return table_.find_lock(ticket) != nullptr; });
  });
}

Task<Result<proto::AcquireLockResponse>> TransactionParticipant::acquire_lock(
    proto::AcquireLockRequest request, SessionId session_id) {
  CAPFS_CO_RETURN_IF_ERROR(validate_lock_set(request.lock_set(), context_.get_shard_id()));
  if (table_.find_lock(request) == nullptr) {
    proto::FileCommand::Step step;
    *step.mutable_acquire_lock()->mutable_request() = request;
    step.mutable_acquire_lock()->set_session_id(session_id);
    CAPFS_CO_RETURN_IF_ERROR(leader_.queue_step(step));
  }
  const Lock* lock = nullptr;
  const Result<void> result = co_await wait_until([&] {
    lock = table_.find_lock(request);
    return lock != nullptr && lock->state() != Lock::WAITING;
  });
  if (!has_error(result, ErrorCode::kBusy)) CAPFS_CO_RETURN_IF_ERROR(result);
  proto::AcquireLockResponse response;
  response.set_is_granted(result.has_value());
  if (lock != nullptr) {
    response.set_ticket(lock->ticket());
    response.set_reserved_inode_id(lock->reserved_inode_id());
  }
  co_return response;
}

Task<Result<proto::LockStateResponse>> TransactionParticipant::freeze_lock(
    proto::FreezeLockRequest request) {
  proto::FileCommand::Step step;
  *step.mutable_freeze_lock() = request;
  return advance_lock(request.ticket(), std::move(step));
}

Task<Result<proto::LockStateResponse>> TransactionParticipant::release_lock(
    proto::ReleaseLockRequest request) {
  const Ticket ticket = request.ticket();
  proto::FileCommand::Step step;
  *step.mutable_release_lock() = std::move(request);
  return advance_lock(ticket, std::move(step));
}

// The answer comes from committed state and stays true, so it needs no confirmed leadership.
Task<Result<proto::LockStateResponse>> TransactionParticipant::advance_lock(
    Ticket ticket, proto::FileCommand::Step step) {
  if (ticket > state_.get_tables().totals.last_ticket()) {
    co_return make_error(ErrorCode::kNotLeader, "this replica has not applied ticket={}", ticket);
  }
  const auto is_done = [&] {
    const Lock* lock = table_.find_lock(ticket);
    return lock == nullptr || (step.has_freeze_lock() && lock->state() == Lock::FROZEN);
  };
  if (!is_done()) CAPFS_CO_RETURN_IF_ERROR(leader_.queue_step(step));
  CAPFS_CO_RETURN_IF_ERROR(co_await wait_until(is_done));
  proto::LockStateResponse response;
  response.set_is_released(table_.find_lock(ticket) == nullptr);
  co_return response;
}

}  // namespace capfs::files
