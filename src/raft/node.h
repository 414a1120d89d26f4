#pragma once

#include <memory>
#include <optional>

#include "base/result.h"
#include "raft/election.h"
#include "raft/follower.h"
#include "raft/leader.h"
#include "raft/options.h"
#include "raft/output.h"
#include "raft/replica_state.h"
#include "raft/restart_rule.h"
#include "raft/status.h"
#include "raft/types.h"

namespace capfs::raft {

// One replica of a Raft group, with no I/O, clock or thread. Not thread-safe.
//
// The host feeds it ticks, messages, proposals and completions, and afterwards executes
// take_output() until has_output() is false. Doing that once per iteration of the event loop,
// instead of after each input, batches messages, writes and reads.
class Node {
 public:
  // `snapshot` is the host's newest durable snapshot, to which it has restored the state machine;
  // without one, the state machine is empty. Later entries are applied again once they are known to
  // be committed. Fails with kCorrupt if entries are missing between the snapshot and the log.
  static Result<std::unique_ptr<Node>> create(const Options& options, StoredLog stored_log,
                                              std::optional<SnapshotManifest> snapshot);
  Node(const Node&) = delete;
  Node& operator=(const Node&) = delete;

  // Starts a new group by writing its first entry. Call it on one or more of the initial voters,
  // with the same `membership`; the others receive it by replication. Fails with kAlreadyExists
  // unless the log is empty and the term is 0.
  Result<void> bootstrap(Membership membership);

  // Call every kTickInterval. Do not make up for ticks that were missed during a pause.
  void tick();
  // Tells a leader that it still receives traffic, which may delay its followers' replies.
  void record_client_message() {
    if (leader_) leader_->record_client_message();
  }
  // Fails, with no effect on the log, if the message is malformed. Ignores one that is addressed
  // to another identity.
  Result<void> receive(const proto::RaftMessage& message);

  // For a replica that could not serve as the leader at once. It tells the leader, and campaigns
  // only after the others have had time to win. It still obeys a transfer of the leadership.
  void set_declines_leadership(bool declines) { state_.declines_leadership = declines; }

  bool has_output() const;
  Output take_output();
  void complete_log_write();
  // An error restarts the transfer with the newest snapshot.
  void complete_snapshot_read(const SnapshotRead& read, const Result<Buffer>& data);
  void complete_snapshot_step(bool is_successful);

  // The command took effect if the entry that is applied at the returned index has the returned
  // term. Fails with kNotLeader, kInvalidArgument (max_command_bytes), kOverloaded (the limits of
  // the log) or kBusy (a leadership transfer); then the command was not appended.
  Result<LogPosition> propose(Buffer command);
  // Starts a linearizable read, which Output::confirmed_read_id completes. IDs never decrease, and
  // the reads of one batch share one. The host fails its pending reads when is_leader() becomes
  // false. Fails with kNotLeader.
  Result<ReadId> request_read();

  // Membership changes take effect when appended. They fail with kNotLeader, with kInvalidArgument,
  // or with kBusy until the previous change and an entry of this term are committed. To replace
  // the identity of a server: add the new one, remove the old one, and promote the new one.
  Result<LogPosition> add_learner(ReplicaId replica_id, ServerIndex server_index);
  // Also fails with kBusy unless FollowerStatus::is_caught_up.
  Result<LogPosition> promote_learner(ReplicaId replica_id);
  // A leader cannot remove itself. Also fails with kBusy unless a majority of the remaining voters
  // is active. The removed replica is not notified.
  Result<LogPosition> remove_member(ReplicaId replica_id);
  // Refuses proposals until `replica_id`, a voter, takes over or an election timeout passes.
  Result<void> transfer_leadership(ReplicaId replica_id);

  // Returns the manifest, without files, for a snapshot of the state machine after all
  // committed_entries so far. Requires that at least one entry or snapshot was applied.
  SnapshotManifest begin_snapshot() const;
  // Call once that snapshot is durable, with its files added. Compacts the log. Has no effect if
  // the node has a snapshot that is at least as new. Fails with kInvalidArgument for a file name.
  Result<void> complete_snapshot(SnapshotManifest manifest);
  // True for the newest snapshot and for those being sent. The host may delete older ones.
  bool is_snapshot_in_use(LogIndex snapshot_index) const;
  // The host takes a snapshot when this passes a threshold well below max_bytes_after_snapshot.
  uint64_t get_applied_bytes_after_snapshot() const;

  // Ends the wait of the restart rule. If this replica's disk is an old copy, committed entries
  // may be lost.
  void override_restart_wait() { restart_rule_.override_wait(); }

  // True while the restart rule depends on set_possible_hosts().
  bool needs_possible_hosts() const { return restart_rule_.needs_possible_hosts(); }
  // The servers that may hold a replica of this group, with or without the known members.
  void set_possible_hosts(std::set<ServerIndex> server_indices) {
    restart_rule_.set_possible_hosts(std::move(server_indices));
  }

  // While true, the node does not campaign, and as a leader it steps down at the next tick.
  void set_state_machine_stalled(bool is_stalled) { is_state_machine_stalled_ = is_stalled; }

  bool is_leader() const { return leader_.has_value(); }
  // True on a leader once committed_entries has included an entry of its own term.
  bool is_leader_ready() const { return leader_ && leader_->is_ready(); }
  // On a leader, no read that an earlier leader confirms began within this many tick intervals: a
  // quorum answered its heartbeat, and one of that quorum has since voted for this node.
  int64_t count_ticks_since_previous_leader() const {
    return std::max<int64_t>(static_cast<int64_t>(ticks_since_previous_leader_) - 1, 0);
  }
  // True after three heartbeat intervals without a leader, which is before any campaign.
  bool is_leader_overdue() const {
    return election_.count_leaderless_ticks() >= uint64_t{3} * state_.options.heartbeat_ticks;
  }
  Term get_term() const { return state_.get_term(); }
  std::optional<ServerIndex> get_leader_server_index() const;
  Status get_status() const;

 private:
  Node(const Options& options, ReplicaId replica_id, Log log, bool is_restarted);

  Result<void> receive_in_current_term(const proto::RaftMessage& message);
  void enter_term(HardState hard_state);
  void step_down();
  bool is_disk_stalled() const;
  bool can_campaign() const;
  void start_campaign();
  void advance_election();
  // Invalidates the votes and acknowledgements collected so far, and requests them again.
  void start_round();
  bool has_entries_to_apply() const;
  void compact_log();
  tl::unexpected<Error> make_not_leader_error() const;

  ReplicaState state_;
  RestartRule restart_rule_;
  Election election_;
  Follower follower_;
  std::optional<Leader> leader_;
  uint64_t ticks_since_previous_leader_ = 0;
  // The age of the outstanding log write.
  uint64_t write_ticks_ = 0;
  bool is_state_machine_stalled_ = false;
};

}  // namespace capfs::raft
