#include "sim/checker/checker.h"

namespace capfs::sim {
namespace {

// One request for a lock. Each owner makes one request, and then unlocks.
struct LockUse {
  bool conflicts_with(const LockUse& other) const {
    const proto::FileLock& lock = request->lock;
    const proto::FileLock& other_lock = other.request->lock;
    return request != other.request && request->inode_id == other.request->inode_id &&
           lock.is_flock() == other_lock.is_flock() && lock.begin() < other_lock.end() &&
           other_lock.begin() < lock.end() &&
           (lock.type() == proto::FileLock::EXCLUSIVE ||
            other_lock.type() == proto::FileLock::EXCLUSIVE);
  }
  // After a success, the lock is certainly held from the request's end until then.
  Tick get_certain_end() const { return std::min(unlock_start, session_end); }

  const Operation* request = nullptr;
  Tick unlock_start = kNever;
  // The end of the last session that may have received the request.
  Tick session_end = kNever;
  // The shard may hold the lock, or the waiting request, until then.
  Tick possible_end = kNever;
};

LockUse find_lock_use(const History& history, const Operation& request, const Operation* unlock) {
  LockUse use{.request = &request};
  Tick session_start = 0;
  for (const auto& [session_id, session] : history.sessions) {
    if (get_shard_id(session_id) == get_shard_id(request.inode_id) && session.has_requests &&
        session.client_index == request.client_index && session.start < request.end) {
      session_start = session.start;
      use.session_end = session.end;
    }
  }
  use.possible_end = use.session_end;
  if (unlock == nullptr) return use;
  use.unlock_start = unlock->start;
  // A client that has given its session up unlocks without a request.
  if (unlock->has_succeeded() && !history.has_fault(FaultEffect::kSessionEnd, request.client_index,
                                                    session_start, unlock->end)) {
    use.possible_end = unlock->end;
  }
  return use;
}

Result<void> check_fencing(const History& history, const LockUse& use) {
  for (const Operation& other : history.operations) {
    if (other.start > use.unlock_start) break;
    const bool is_data_access = other.kind == OperationKind::kRead || other.is_write();
    if (is_data_access && other.has_succeeded() && !other.is_from_kernel_cache &&
        other.open_start == use.request->open_start && other.start > use.session_end) {
      return make_violation("a descriptor worked after its lock had ended with the session", other);
    }
  }
  return {};
}

Result<void> check_request(const History& history, const LockUse& use,
                           const std::vector<LockUse>& uses) {
  const Operation& request = *use.request;
  if (request.error && request.error->code == ErrorCode::kWouldBlock) {
    if (std::ranges::any_of(uses, [&](const LockUse& other) {
          return use.conflicts_with(other) && other.request->start < request.end &&
                 request.start < other.possible_end;
        })) {
      return {};
    }
    return make_violation("no lock explains the refusal", request);
  }
  if (!request.has_succeeded() || use.get_certain_end() < request.end) return {};
  for (const LockUse& other : uses) {
    if (use.conflicts_with(other) && other.request->has_succeeded() &&
        other.request->end < request.end && request.end < other.get_certain_end()) {
      return make_violation(fmt::format("a lock conflicts with ({})", other.request->format()),
                            request);
    }
  }
  return use.session_end < use.unlock_start ? check_fencing(history, use) : Result<void>();
}

}  // namespace

Result<void> check_locks(const History& history) {
  std::map<uint64_t, const Operation*> unlocks_by_owner;
  for (const Operation& operation : history.operations) {
    if (operation.kind != OperationKind::kUnlock) continue;
    unlocks_by_owner[operation.lock.owner()] = &operation;
  }
  std::vector<LockUse> uses;
  for (const Operation& operation : history.operations) {
    if (operation.kind != OperationKind::kLock) continue;
    uses.push_back(find_lock_use(history, operation, unlocks_by_owner[operation.lock.owner()]));
  }
  for (const LockUse& use : uses) CAPFS_RETURN_IF_ERROR(check_request(history, use, uses));
  return {};
}

}  // namespace capfs::sim
