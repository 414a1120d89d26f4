#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"
#include "metadata/files/files.pb.h"

namespace capfs::files {

// The fields of a SavedLock that decide conflicts.
struct CompactLock {
  explicit CompactLock(const proto::SavedLock& record);

  bool is_removed() const { return end == 0; }
  bool has_same_owner(const CompactLock& other) const {
    return owner == other.owner && session_id == other.session_id && is_flock == other.is_flock;
  }
  bool conflicts_with(const CompactLock& other) const {
    return (is_exclusive || other.is_exclusive) && begin < other.end && other.begin < end &&
           is_flock == other.is_flock && !has_same_owner(other);
  }

  uint64_t begin;
  uint64_t end;
  uint64_t owner;
  SessionId session_id;
  bool is_flock;
  bool is_exclusive;
};

// Finds the waiting requests of one file that can be granted after a change, in arrival order.
// Held locks are only appended, and a removed one keeps its index. So each waiter passes each held
// lock once, however often the scan restarts.
class LockScanner {
 public:
  // Only the waiters that overlap [begin, end) may be unblocked.
  LockScanner(const std::vector<proto::SavedLock>& held,
              const std::vector<proto::SavedLock>& waiting, uint64_t begin, uint64_t end);

  // Removes the next waiter without a conflict, and returns its index.
  std::optional<size_t> take_unblocked_waiter();
  // Call after a lock in the range of `lock` was weakened.
  void restart_scan(const proto::FileLock& lock);

  struct OwnerLocks {
    bool has_locks = false;
    // Of the held locks that overlap or touch the request, in ascending order.
    std::vector<size_t> replaced_indices;
  };
  // Returns the held locks of the owner of the waiter that was taken last.
  OwnerLocks find_owner_locks() const;

  void add_lock(const proto::SavedLock& record) { held_.emplace_back(record); }
  void remove_lock(size_t index) { held_[index].end = 0; }
  const std::vector<CompactLock>& get_held_locks() const { return held_; }
  const std::vector<CompactLock>& get_waiting_locks() const { return waiting_; }

 private:
  bool find_conflict(size_t waiter_index);

  std::vector<CompactLock> held_;
  std::vector<CompactLock> waiting_;
  // For each waiter, the number of leading held locks that do not conflict with it.
  std::vector<size_t> passed_counts_;
  uint64_t begin_;
  uint64_t end_;
  size_t next_waiter_index_ = 0;
  size_t last_conflict_index_ = 0;
  CompactLock taken_waiter_{proto::SavedLock::default_instance()};
};

}  // namespace capfs::files
