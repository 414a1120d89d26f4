#pragma once

#include <optional>
#include <set>

#include "raft/replica_state.h"
#include "raft/restart_rule.h"

namespace capfs::raft {

// The election timer, this replica's votes, and its campaigns.
//
// A slow disk must not start a sequence of failed elections. So the timer stands still while the
// hard state is being written, and a candidate whose timer expires stays a candidate of its term
// until a new pre-vote succeeds.
class Election {
 public:
  Election(ReplicaState& state, const RestartRule& restart_rule);

  bool is_candidate() const { return is_candidate_; }
  bool has_won_pre_vote() const;
  bool has_won() const;
  std::optional<ServerIndex> get_leader_server_index() const { return leader_server_index_; }
  // Returns the whole tick intervals since this replica, or one that has voted for it, last led or
  // heard from a leader.
  uint64_t count_leaderless_ticks() const { return std::max<uint64_t>(leaderless_ticks_, 1) - 1; }

  // Call when the term changes, and when the replica stops being the leader.
  void reset();
  void become_leader();
  void observe_leader(ServerIndex server_index);
  // Not called on a leader.
  void tick(bool can_campaign);
  // Requires a new term in which this replica has voted for itself.
  void become_candidate();
  void invalidate_votes();

  // Both take messages of the current term.
  void receive_request(const proto::RaftMessage& message, bool is_leader);
  void receive_reply(const proto::RaftMessage& message);
  // Grants the vote that was waiting for the hard state to become durable.
  void send_durable_vote();

 private:
  struct PendingVote {
    Member candidate;
    uint64_t round = 0;
  };

  void reset_timer();
  void receive_pre_vote_request(const proto::RaftMessage& message, bool is_leader);
  bool is_acceptable(Term term, LogPosition last_position) const;
  bool has_majority(const std::set<ReplicaId>& votes) const;
  void request_votes(bool is_pre_vote);

  ReplicaState& state_;
  const RestartRule& restart_rule_;
  uint64_t elapsed_ticks_ = 0;
  uint64_t timeout_ticks_ = 0;
  uint64_t leaderless_ticks_ = 0;  // The first of them may end a partial interval.
  std::optional<ServerIndex> leader_server_index_;
  std::optional<PendingVote> pending_vote_;

  bool is_pre_voting_ = false;
  bool is_candidate_ = false;
  // Of other replicas.
  std::set<ReplicaId> pre_votes_;
  std::set<ReplicaId> votes_;
};

}  // namespace capfs::raft
