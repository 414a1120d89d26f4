#include "metadata/files/tables/lock_scanner.h"

#include <algorithm>

namespace capfs::files {

CompactLock::CompactLock(const proto::SavedLock& record)
    : begin(record.lock().begin()),
      end(record.lock().end()),
      owner(record.lock().owner()),
      session_id(record.session_id()),
      is_flock(record.lock().is_flock()),
      is_exclusive(record.lock().type() == proto::FileLock::EXCLUSIVE) {}

LockScanner::LockScanner(const std::vector<proto::SavedLock>& held,
                         const std::vector<proto::SavedLock>& waiting, uint64_t begin, uint64_t end)
    : held_(held.begin(), held.end()),
      waiting_(waiting.begin(), waiting.end()),
      passed_counts_(waiting.size()),
      begin_(begin),
      end_(end) {}

std::optional<size_t> LockScanner::take_unblocked_waiter() {
  for (size_t index = next_waiter_index_; index < waiting_.size(); ++index) {
    CompactLock& waiter = waiting_[index];
    if (waiter.end <= begin_ || waiter.begin >= end_ || find_conflict(index)) continue;
    taken_waiter_ = waiter;
    waiter.end = 0;
    next_waiter_index_ = index + 1;
    return index;
  }
  return std::nullopt;
}

bool LockScanner::find_conflict(size_t waiter_index) {
  const CompactLock waiter = waiting_[waiter_index];
  // Many waiters usually wait for one lock, so the last conflict is tested first.
  if (!held_.empty() && held_[last_conflict_index_].conflicts_with(waiter)) return true;
  size_t index = passed_counts_[waiter_index];
  while (index < held_.size() && !held_[index].conflicts_with(waiter)) ++index;
  passed_counts_[waiter_index] = index;
  if (index == held_.size()) return false;
  last_conflict_index_ = index;
  return true;
}

void LockScanner::restart_scan(const proto::FileLock& lock) {
  next_waiter_index_ = 0;
  begin_ = std::min(begin_, lock.begin());
  end_ = std::max(end_, lock.end());
}

LockScanner::OwnerLocks LockScanner::find_owner_locks() const {
  const CompactLock waiter = taken_waiter_;
  OwnerLocks locks;
  for (const CompactLock& lock : held_) {
    if (!lock.has_same_owner(waiter) || lock.is_removed()) continue;
    locks.has_locks = true;
    if (lock.begin <= waiter.end && waiter.begin <= lock.end) {
      locks.replaced_indices.push_back(&lock - held_.data());
    }
  }
  return locks;
}

}  // namespace capfs::files
