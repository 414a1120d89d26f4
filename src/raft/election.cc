#include "raft/election.h"

#include <tuple>

#include "raft/encoding.h"
#include "raft/membership.h"

namespace capfs::raft {

Election::Election(ReplicaState& state, const RestartRule& restart_rule)
    : state_(state), restart_rule_(restart_rule) {
  reset_timer();
}

bool Election::has_majority(const std::set<ReplicaId>& votes) const {
  return has_quorum(state_.log.get_membership(), [&](const Member& member) {
    return member.replica_id == state_.replica_id || votes.contains(member.replica_id);
  });
}

bool Election::has_won_pre_vote() const { return is_pre_voting_ && has_majority(pre_votes_); }

bool Election::has_won() const {
  // The write that holds this replica's own vote also holds the log that it advertised.
  return is_candidate_ && state_.log.is_hard_state_durable() && has_majority(votes_);
}

void Election::reset_timer() {
  const Options& options = state_.options;
  elapsed_ticks_ = 0;
  timeout_ticks_ = options.min_election_ticks +
                   state_.random() % (options.max_election_ticks - options.min_election_ticks + 1);
  is_pre_voting_ = false;
  pre_votes_.clear();
}

void Election::reset() {
  reset_timer();
  leader_server_index_.reset();
  pending_vote_.reset();
  is_candidate_ = false;
  votes_.clear();
}

void Election::become_leader() {
  reset();
  leaderless_ticks_ = 0;
}

void Election::observe_leader(ServerIndex server_index) {
  reset();
  leaderless_ticks_ = 0;
  // The pre-vote breaks a tie, so the first campaign needs only a quarter of the random spread.
  const uint64_t min_ticks = state_.options.min_election_ticks;
  timeout_ticks_ = min_ticks + ((timeout_ticks_ - min_ticks) / 4);
  leader_server_index_ = server_index;
}

void Election::tick(bool can_campaign) {
  ++leaderless_ticks_;
  if (!state_.log.is_hard_state_durable()) return;
  ++elapsed_ticks_;
  const bool is_expired = elapsed_ticks_ >= timeout_ticks_;
  if (is_expired) leader_server_index_.reset();
  const bool is_only_voter = count_voters(state_.log.get_membership()) == 1;
  const bool was_pre_voting =
      std::exchange(is_pre_voting_, can_campaign && (is_expired || is_only_voter));
  const bool is_retry_due = elapsed_ticks_ % state_.options.heartbeat_ticks == 0;
  // Pre-votes expire, because their senders may have found a leader since.
  if (elapsed_ticks_ % state_.options.max_election_ticks == 0) pre_votes_.clear();
  if (is_pre_voting_ && (is_retry_due || !was_pre_voting)) request_votes(/*is_pre_vote=*/true);
  if (is_candidate_ && is_retry_due) request_votes(/*is_pre_vote=*/false);
}

void Election::become_candidate() {
  is_candidate_ = true;
  request_votes(/*is_pre_vote=*/false);
}

void Election::invalidate_votes() {
  votes_.clear();
  if (is_candidate_) request_votes(/*is_pre_vote=*/false);
}

void Election::request_votes(bool is_pre_vote) {
  const std::set<ReplicaId>& votes = is_pre_vote ? pre_votes_ : votes_;
  for (const Member& member : state_.log.get_membership()) {
    if (!member.is_voter || member.replica_id == state_.replica_id) continue;
    if (votes.contains(member.replica_id)) continue;
    auto& request = *state_.add_message(member, state_.round).mutable_vote_request();
    request.set_is_pre_vote(is_pre_vote);
    encode_position(state_.log.get_last_position(), *request.mutable_last_position());
  }
}

bool Election::is_acceptable(Term term, LogPosition last_position) const {
  return last_position >= state_.log.get_last_position() &&
         restart_rule_.permits_vote(term, last_position);
}

void Election::receive_pre_vote_request(const proto::RaftMessage& message, bool is_leader) {
  const LogPosition last_position = decode_position(message.vote_request().last_position());
  const ReplicaId voted_for = state_.log.get_hard_state().voted_for;
  const bool expects_leader = leader_server_index_ || (voted_for != 0 && !is_candidate_);
  if (is_leader || (expects_leader && elapsed_ticks_ < state_.options.min_election_ticks) ||
      !is_acceptable(state_.get_term() + 1, last_position)) {
    return;
  }
  // Of two simultaneous pre-candidates one withdraws, which avoids a split vote.
  if (is_pre_voting_ && std::tuple(last_position, message.from_replica_id()) >
                            std::tuple(state_.log.get_last_position(), state_.replica_id)) {
    is_pre_voting_ = false;
    pre_votes_.clear();
    timeout_ticks_ = elapsed_ticks_ + state_.options.min_election_ticks;
  }
  proto::RaftVoteReply& reply = *state_.add_reply(message).mutable_vote_reply();
  reply.set_is_pre_vote(true);
  reply.set_is_granted(true);
}

void Election::receive_request(const proto::RaftMessage& message, bool is_leader) {
  if (message.vote_request().is_pre_vote()) {
    receive_pre_vote_request(message, is_leader);
    return;
  }
  const HardState hard_state = state_.log.get_hard_state();
  const ReplicaId candidate_id = message.from_replica_id();
  if ((hard_state.voted_for != 0 && hard_state.voted_for != candidate_id) ||
      !is_acceptable(hard_state.term, decode_position(message.vote_request().last_position()))) {
    return;
  }
  if (hard_state.voted_for == 0) {
    state_.log.set_hard_state({.term = hard_state.term, .voted_for = candidate_id});
    reset_timer();
  }
  pending_vote_ = {.candidate = get_sender(message), .round = message.round()};
  send_durable_vote();
}

void Election::send_durable_vote() {
  if (!pending_vote_ || !state_.log.is_hard_state_durable()) return;
  proto::RaftVoteReply& reply =
      *state_.add_message(pending_vote_->candidate, pending_vote_->round).mutable_vote_reply();
  reply.set_is_granted(true);
  reply.set_leaderless_ticks(count_leaderless_ticks());
  pending_vote_.reset();
}

void Election::receive_reply(const proto::RaftMessage& message) {
  const proto::RaftVoteReply& reply = message.vote_reply();
  const ReplicaId voter_id = message.from_replica_id();
  if (!reply.is_granted() || !is_voter(state_.log.get_membership(), voter_id)) return;
  if (reply.is_pre_vote()) {
    if (is_pre_voting_) pre_votes_.insert(voter_id);
  } else if (is_candidate_ && message.round() == state_.round) {
    votes_.insert(voter_id);
    leaderless_ticks_ = std::min(leaderless_ticks_, reply.leaderless_ticks());
  }
}

}  // namespace capfs::raft
