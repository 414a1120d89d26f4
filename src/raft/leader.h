#pragma once

#include <deque>
#include <map>
#include <vector>

#include "base/result.h"
#include "raft/replica_state.h"
#include "raft/replicator.h"
#include "raft/status.h"

namespace capfs::raft {

// The leadership of one term: commitment, reads, membership changes and transfer. Node documents
// the methods that it forwards.
class Leader {
 public:
  // Appends the no-op entry of the term.
  explicit Leader(ReplicaState& state);

  bool is_ready() const { return state_.applied_index >= no_op_index_; }
  // False once a majority has been silent for an election timeout, or for three while many client
  // messages keep arriving.
  bool has_quorum_contact() const;
  bool is_sending_snapshot(LogIndex snapshot_index) const;
  // Returns the least index after which an active follower needs entries, among the followers that
  // are within their retention limit.
  LogIndex get_required_index() const;
  std::vector<FollowerStatus> list_followers() const;

  void tick();
  void record_client_message();
  Result<void> receive(const proto::RaftMessage& message);
  void complete_snapshot_read(const SnapshotRead& read, const Result<Buffer>& data);
  void update_commit_index();
  void invalidate_acknowledgements();

  Result<LogPosition> propose(Buffer command);
  ReadId request_read();
  Result<LogPosition> add_learner(ReplicaId replica_id, ServerIndex server_index);
  Result<LogPosition> promote_learner(ReplicaId replica_id);
  Result<LogPosition> remove_member(ReplicaId replica_id);
  Result<void> transfer_leadership(ReplicaId replica_id);

  bool has_output() const;
  // Adds the messages and the confirmed reads. Call after advancing the applied index.
  void fill_output();

 private:
  // The reads up to `read_id`, whose heartbeat was sent when `index` covered everything committed.
  struct ReadBatch {
    ReadId read_id = 0;
    LogIndex index = 0;
  };

  LogPosition append_entry(EntryType type, Buffer data);
  Result<LogPosition> append_membership(Membership membership);
  Result<void> check_no_transfer() const;
  bool is_caught_up(const Replicator& replicator) const;
  bool is_confirmed(const ReadBatch& batch) const;
  bool can_start_read_batch() const;
  bool can_release_read_batch() const;
  void send_timeout_now();

  ReplicaState& state_;
  std::map<ReplicaId, Replicator> replicators_;
  LogIndex no_op_index_ = 0;
  uint64_t tick_count_ = 0;
  uint64_t client_message_count_ = 0;  // In the current period of min_election_ticks.
  uint64_t burst_end_tick_ = 0;
  bool needs_heartbeat_ = true;

  // The commit index one to two election timeouts ago, and the next value of that.
  LogIndex caught_up_index_ = 0;
  LogIndex next_caught_up_index_ = 0;

  bool has_unsent_reads_ = false;
  std::deque<ReadBatch> read_batches_;

  ReplicaId transfer_target_ = 0;
  uint64_t transfer_end_tick_ = 0;
};

}  // namespace capfs::raft
