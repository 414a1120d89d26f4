#pragma once

#include <optional>

#include "base/result.h"
#include "raft/replica_state.h"
#include "raft/snapshot_transfer.h"

namespace capfs::raft {

// Accepts entries and snapshots from the leader of the current term.
class Follower {
 public:
  explicit Follower(ReplicaState& state) : state_(state), snapshot_receiver_(state) {}

  bool is_installing_snapshot() const { return snapshot_receiver_.is_installing(); }
  // Call when the term changes.
  void forget_leader();

  // Takes an append, heartbeat, snapshot offer or snapshot chunk of the current term.
  Result<void> receive(const proto::RaftMessage& message);
  void complete_log_write();
  void complete_snapshot_step(bool is_successful);

  // One reply covers all the inputs since the last one.
  bool has_reply() const { return needs_reply_; }
  void send_reply();

 private:
  struct LeaderContact {
    Member address;
    uint64_t round = 0;
  };

  Result<void> receive_append(const proto::RaftMessage& message);
  // Returns false if the log neither contains nor has compacted `position`.
  bool accept_committed_position(LogPosition position);
  void send_snapshot_progress();

  ReplicaState& state_;
  SnapshotReceiver snapshot_receiver_;
  std::optional<LeaderContact> leader_;
  // The log is known to equal the leader's up to here.
  LogIndex verified_index_ = 0;
  ReadId read_id_ = 0;
  bool needs_reply_ = false;
};

}  // namespace capfs::raft
