#pragma once

#include <map>
#include <set>
#include <vector>

#include "raft/replica_state.h"
#include "raft/status.h"

namespace capfs::raft {

// Protects the group from a replica that restarts with an old copy of its disk, and so has
// forgotten entries and votes. See journal/replica-restart.md and models/replica_restart.pml.
//
// The restarted replica learns the newest term and log from a majority that excludes itself. That
// majority cannot report a quorum that is still being collected, with a forgotten vote or
// acknowledgement in it. So answering a query changes the responder's restart epoch, and a
// collector that sees any epoch change starts again.
//
// A group of five or more tolerates several old disks, so another restarted replica may have
// forgotten the same entry. Its answer counts only together with those of all other voters, from
// processes that ran at one time: the disks that were old at that time are a minority.
//
// A minority of a group that has grown can be a majority of the membership that the old disks have.
// So restarted replicas that only confirm each other also need the answers of the servers on which
// a larger group could exist. A group grows to seven or nine only with the knowledge of all its
// voters, so a majority of such a group would have to be silent.
class RestartRule {
 public:
  RestartRule(ReplicaState& state, bool is_restarted);

  RestartState get_state() const { return restart_state_; }
  std::vector<ServerIndex> list_unanswered_servers() const;
  // Whether the rule permits a vote in `term` for a log that ends at `last_position`.
  bool permits_vote(Term term, LogPosition last_position) const;

  void tick(bool has_leader);
  // Call for every message. Returns true if collected votes and acknowledgements are now invalid.
  bool observe_sender(const proto::RaftMessage& message);
  // Returns true if collected votes and acknowledgements are now invalid.
  bool answer_query(const proto::RaftMessage& message);
  // Requires that the replica has adopted the term of `message`, if that is newer.
  void receive_answer(const proto::RaftMessage& message);
  // Call when the durable log has changed.
  void update_state();
  void override_wait();
  // See Node for these two.
  bool needs_possible_hosts() const;
  void set_possible_hosts(std::set<ServerIndex> server_indices);

 private:
  struct Answer {
    ReplicaId replica_id = 0;
    LogPosition position;
    Membership membership;
    Membership previous_membership;
    bool is_unverified = false;
    uint64_t responder_query_id = 0;
    uint64_t query_round = 0;
    uint64_t receipt_tick = 0;
  };

  Answer get_own_answer() const;
  // Includes this replica's own log.
  Answer find_newest_answer(bool is_voter_required) const;
  bool lacks_other_majority(const Membership& membership) const;
  bool tolerates_other_old_disk(const Membership& membership) const;
  bool has_verified_answer(const Member& member) const;
  bool has_current_answer(const Member& member) const;
  bool is_covered(const Membership& membership) const;
  bool is_covered(const Answer& answer) const;
  // Returns the size of the smallest group in which the restarted voters could be a minority with
  // old disks that hides the group from this replica, if they suffice for that.
  std::optional<size_t> compute_hidden_group_size() const;
  // The servers that must answer to rule out such a group.
  std::set<ServerIndex> list_missing_hosts() const;
  std::vector<ServerIndex> list_silent_servers_with_newer_log() const;
  std::set<ServerIndex> list_servers_to_query() const;
  void end_wait();

  ReplicaState& state_;
  RestartState restart_state_;
  const uint64_t query_id_;
  uint64_t tick_count_ = 0;
  uint64_t query_round_ = 0;
  bool has_leader_ = false;
  std::map<ServerIndex, Answer> answers_;
  std::optional<std::set<ServerIndex>> possible_hosts_;
  LogPosition min_candidate_position_;
  Term min_vote_term_ = 0;

  std::map<ServerIndex, uint64_t> peer_epochs_;
  std::map<ServerIndex, uint64_t> answered_query_ids_;
};

}  // namespace capfs::raft
