#pragma once

#include <absl/container/flat_hash_map.h>

#include "metadata/files/state_machine/file_state.h"
#include "protocol/inspection.pb.h"

namespace capfs::files {

// Tells since when, and for whom, the requests in the wait queue and in the lock table wait. It
// runs on every replica, so the times survive a change of leader, but is not replicated state: a
// request that was loaded from a snapshot is timed from the next command. `state` must outlive it.
class WaitTracker {
 public:
  // A wait is overstated by at most this. The waiters are scanned at most once in this time.
  static constexpr Duration kResolution = 250ms;

  // One request. Valid until the next command.
  struct Wait {
    Duration duration{};
    InodeId inode_id = 0;  // On which it is blocked.
    // Either the first two or the last are set.
    const Waiter* waiter = nullptr;
    const Claim* blocked_claim = nullptr;
    const proto::SavedLock* lock = nullptr;
  };

  explicit WaitTracker(const FileState& state) : tables_(state.get_tables()) {}

  // Call before a command is applied.
  void advance_time(int64_t wall_time_ns);
  // Returns the waiting requests, the oldest first.
  std::vector<Wait> list_waits(int64_t wall_time_ns) const;
  proto::WaitDescription describe_wait(const Wait& wait) const;

 private:
  // The session and request sequence of a lock request, or 0 and a ticket.
  using Key = std::pair<SessionId, uint64_t>;

  int64_t get_arrival_time_ns(const Key& key, int64_t wall_time_ns) const;

  const FileTables& tables_;
  absl::flat_hash_map<Key, int64_t> arrival_times_ns_;
  // A waiter that is not in `arrival_times_ns_` has arrived within kResolution of this.
  std::optional<int64_t> scan_time_ns_;
};

// Returns "" if there is no such session.
std::string get_client_name(const FileTables& tables, SessionId session_id);

}  // namespace capfs::files
