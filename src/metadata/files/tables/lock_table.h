#pragma once

#include <map>
#include <set>
#include <span>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "metadata/files/files.pb.h"
#include "metadata/files/tables/session_table.h"

namespace capfs::files {

// The flock() and fcntl() locks of one shard, and the requests that wait for them. Independent of
// capabilities and pins.
//
// Invariant: no two held locks conflict, each waiting request conflicts with a held lock, and the
// locks of one owner are disjoint and merged. Waiters are examined in arrival order. As in Linux, a
// new request may pass them. The queried session of a waiting request has a conflicting lock.
class LockTable {
 public:
  // Replies and queries. The caller sends each to its session.
  using Events = std::vector<std::pair<SessionId, proto::SessionEvent>>;

  // Executes the untrusted `operation`. A request that waits is answered by a later call.
  Events execute(SessionId session_id, uint64_t request_sequence,
                 const proto::LockOperation& operation);
  Events cancel_wait(SessionId session_id, const proto::CancelLockWait& cancellation);
  Events answer_query(SessionId session_id, const proto::LockQuery& query);
  Events remove_session(SessionId session_id);
  // Moves the held locks of each `lock_owner` in `operation`. Fails, without any effect, if the
  // successor already has a record of such an owner, or could exceed its limit.
  Result<Events> move_locks(SessionId predecessor_id, SessionId successor_id,
                            const proto::InheritOperation& operation);

  // The results of these two are valid until the next change.
  std::span<const proto::SavedLock> get_held_locks(InodeId inode_id) const;
  std::vector<const proto::SavedLock*> list_waiting_requests() const;
  // Returns the session of a lock that conflicts with a waiting request.
  SessionId find_blocking_session(const proto::SavedLock& request) const;
  // True if another session waits for a lock of `session_id`, and not only for a query's answer.
  bool is_blocking_others(SessionId session_id) const;
  // Includes waiting requests.
  bool has_records(SessionId session_id) const {
    const auto usage = usage_.find(session_id);
    return usage != usage_.end() && usage->second.record_count > 0;
  }

  void save(proto::SavedFileState& state) const;
  // Requires an empty table. Fails with kCorrupt.
  Result<void> load(const proto::SavedFileState& state, const SessionTable& sessions);
  // Takes quadratic time in the locks of one file. Fails with kCorrupt.
  Result<void> check_invariants() const;

 private:
  using Record = proto::SavedLock;
  struct FileLocks {
    size_t count_records() const { return held.size() + waiting.size(); }

    std::vector<Record> held;
    std::vector<Record> waiting;
  };
  struct SessionUsage {
    size_t record_count = 0;
    std::map<InodeId, size_t> record_counts_by_inode;
  };

  // Replaces the owner's locks in the range of `request`. Fails, without any effect, with kNoLocks.
  Result<void> assign_range(FileLocks& file, const Record& request);
  Result<void> check_capacity(size_t file_lock_count, SessionId session_id,
                              size_t added_count) const;
  void add_record(std::vector<Record>& records, Record record);
  void uncharge_record(const Record& record);
  template <typename Predicate>
  std::vector<Record> extract_records(std::vector<Record>& records, Predicate matches);
  // Requires that no lock outside [begin, end) was removed or weakened since the last call.
  void grant_waiters(FileLocks& file, uint64_t begin, uint64_t end, Events& events);
  // Moves the held locks of the owners in `items`, which are on one file, in that order.
  void move_file_locks(SessionId predecessor_id, SessionId successor_id,
                       std::span<const proto::InheritOperation::Item* const> items);
  // Sends a query for each request whose queried session no longer conflicts, and erases an unused
  // file.
  void finish_change(InodeId inode_id, Events& events);

  std::map<InodeId, FileLocks> files_;
  std::map<SessionId, SessionUsage> usage_;
};

}  // namespace capfs::files
