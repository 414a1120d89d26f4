#include "raft/restart_rule.h"

#include "raft/encoding.h"
#include "raft/membership.h"

namespace capfs::raft {
namespace {

// Stores `value` and returns true unless it was already stored.
bool replace_value(std::map<ServerIndex, uint64_t>& values, ServerIndex key, uint64_t value) {
  const auto [stored, is_new] = values.try_emplace(key, value);
  return std::exchange(stored->second, value) != value || is_new;
}

}  // namespace

RestartRule::RestartRule(ReplicaState& state, bool is_restarted)
    : state_(state),
      restart_state_(is_restarted ? RestartState::kWaiting : RestartState::kComplete),
      query_id_(state.random()) {
  if (!state.options.reports_possible_hosts) possible_hosts_.emplace();
  update_state();
}

std::set<ServerIndex> RestartRule::list_servers_to_query() const {
  std::set<ServerIndex> servers;
  for (const bool is_voter_required : {false, true}) {
    const Answer newest = find_newest_answer(is_voter_required);
    for (const Member& member : newest.membership) servers.insert(member.server_index);
    for (const Member& member : newest.previous_membership) servers.insert(member.server_index);
  }
  // The disk may be older than every current member, or than any membership.
  for (const auto& [server_index, epoch] : peer_epochs_) servers.insert(server_index);
  servers.merge(list_missing_hosts());
  servers.erase(state_.options.server_index);
  return servers;
}

std::vector<ServerIndex> RestartRule::list_unanswered_servers() const {
  std::vector<ServerIndex> servers;
  if (restart_state_ != RestartState::kWaiting) return list_silent_servers_with_newer_log();
  const Answer newest = find_newest_answer(/*is_voter_required=*/false);
  for (const ServerIndex server_index : list_servers_to_query()) {
    const auto answer = answers_.find(server_index);
    // A new identity on the server cannot answer for a voter whose disk is gone.
    const auto is_missing_voter = [&](const Member& member) {
      if (!member.is_voter || member.server_index != server_index) return false;
      return member.replica_id != answer->second.replica_id ||
             (tolerates_other_old_disk(newest.membership) && !has_current_answer(member));
    };
    if (answer == answers_.end() || std::ranges::any_of(newest.membership, is_missing_voter)) {
      servers.push_back(server_index);
    }
  }
  return servers;
}

// This replica refuses every candidate that lacks the entries of such a server.
std::vector<ServerIndex> RestartRule::list_silent_servers_with_newer_log() const {
  std::vector<ServerIndex> servers;
  if (restart_state_ != RestartState::kCatchingUp || has_leader_) return servers;
  for (const auto& [server_index, answer] : answers_) {
    if (answer.position >= min_candidate_position_ &&
        tick_count_ - answer.receipt_tick > state_.options.max_election_ticks) {
      servers.push_back(server_index);
    }
  }
  return servers;
}

bool RestartRule::permits_vote(Term term, LogPosition last_position) const {
  return restart_state_ != RestartState::kWaiting && term >= min_vote_term_ &&
         last_position >= min_candidate_position_;
}

void RestartRule::tick(bool has_leader) {
  if (restart_state_ == RestartState::kComplete) return;
  has_leader_ = has_leader;
  update_state();
  // A reported log may have been truncated since, so a replica without a leader asks again.
  const bool needs_answers = restart_state_ == RestartState::kWaiting ||
                             (restart_state_ == RestartState::kCatchingUp && !has_leader);
  if (tick_count_++ % state_.options.heartbeat_ticks != 0 || !needs_answers) return;
  for (const ServerIndex server_index : list_servers_to_query()) {
    auto& query = *state_.add_message({.server_index = server_index}, 0).mutable_restart_query();
    query.set_query_id(query_id_);
    query.set_query_round(query_round_);
  }
}

bool RestartRule::observe_sender(const proto::RaftMessage& message) {
  return replace_value(peer_epochs_, message.from_server_index(), message.restart_epoch());
}

bool RestartRule::answer_query(const proto::RaftMessage& message) {
  const uint64_t query_id = message.restart_query().query_id();
  const bool is_new = replace_value(answered_query_ids_, message.from_server_index(), query_id);
  if (is_new) ++state_.restart_epoch;

  // Only durable entries can have been acknowledged, and only they are certain to remain available.
  const Answer answer = get_own_answer();
  proto::RaftRestartReply& reply = *state_.add_reply(message).mutable_restart_reply();
  reply.set_query_id(query_id);
  reply.set_query_round(message.restart_query().query_round());
  reply.set_responder_query_id(query_id_);
  encode_position(answer.position, *reply.mutable_durable_position());
  *reply.mutable_membership() = encode_membership(answer.membership);
  *reply.mutable_previous_membership() = encode_membership(answer.previous_membership);
  reply.set_is_unverified(answer.is_unverified);
  return is_new;
}

void RestartRule::receive_answer(const proto::RaftMessage& message) {
  const proto::RaftRestartReply& reply = message.restart_reply();
  if (restart_state_ == RestartState::kComplete || reply.query_id() != query_id_) return;
  Answer& answer = answers_[message.from_server_index()];
  if (answer.responder_query_id != reply.responder_query_id()) ++query_round_;
  answer = {.replica_id = message.from_replica_id(),
            .position = decode_position(reply.durable_position()),
            .membership = decode_membership(reply.membership()),
            .previous_membership = decode_membership(reply.previous_membership()),
            .is_unverified = reply.is_unverified(),
            .responder_query_id = reply.responder_query_id(),
            .query_round = reply.query_round(),
            .receipt_tick = tick_count_};
  update_state();
}

RestartRule::Answer RestartRule::get_own_answer() const {
  const Log::DiskState& durable = state_.log.get_durable_state();
  return {.replica_id = state_.replica_id,
          .position = durable.last_position,
          .membership = durable.membership,
          .previous_membership = durable.previous_membership,
          .is_unverified = restart_state_ != RestartState::kComplete};
}

RestartRule::Answer RestartRule::find_newest_answer(bool is_voter_required) const {
  Answer newest;
  const auto consider_answer = [&](const Answer& answer) {
    if (is_voter_required && !is_voter(answer.membership, answer.replica_id)) return;
    if (answer.position > newest.position ||
        (answer.position == newest.position && answer.previous_membership.empty())) {
      newest = answer;
    }
  };
  consider_answer(get_own_answer());
  for (const auto& [server_index, answer] : answers_) consider_answer(answer);
  return newest;
}

bool RestartRule::lacks_other_majority(const Membership& membership) const {
  return count_voters(membership) <= 2 && is_voter(membership, state_.replica_id);
}

// If this replica's disk is the only old one, every answer is true. If it is not old, this replica
// needs no answer.
bool RestartRule::tolerates_other_old_disk(const Membership& membership) const {
  constexpr size_t kMinOtherVoterCount = 4;
  return count_voters(membership) - (is_voter(membership, state_.replica_id) ? 1 : 0) >=
         kMinOtherVoterCount;
}

bool RestartRule::has_verified_answer(const Member& member) const {
  const auto answer = answers_.find(member.server_index);
  return answer != answers_.end() && answer->second.replica_id == member.replica_id &&
         !answer->second.is_unverified;
}

// A new identity on the member's server counts: its empty disk is one of the tolerated old ones.
bool RestartRule::has_current_answer(const Member& member) const {
  const auto answer = answers_.find(member.server_index);
  return has_verified_answer(member) ||
         (answer != answers_.end() && answer->second.query_round == query_round_);
}

bool RestartRule::is_covered(const Answer& answer) const {
  // While a removal is uncommitted, the removed voter can be elected with this replica's vote. Only
  // a full majority of the smaller membership is certain to intersect that quorum.
  if (lacks_other_majority(answer.membership) &&
      count_voters(answer.previous_membership) > count_voters(answer.membership) &&
      !is_covered(answer.previous_membership)) {
    return false;
  }
  return is_covered(answer.membership);
}

bool RestartRule::is_covered(const Membership& membership) const {
  const auto find_answer = [&](const Member& member) -> const Answer* {
    const auto answer = answers_.find(member.server_index);
    if (answer == answers_.end()) return nullptr;
    return !member.is_voter || answer->second.replica_id == member.replica_id ? &answer->second
                                                                              : nullptr;
  };
  const auto has_answered = [&](const Member& member) { return find_answer(member) != nullptr; };
  const auto is_own_or_answered = [&](const Member& member) {
    return member.server_index == state_.options.server_index || has_answered(member);
  };
  // The other voters are no majority here, so the group may have grown without their knowledge.
  // It can only have promoted one of these learners.
  if (lacks_other_majority(membership)) return std::ranges::all_of(membership, is_own_or_answered);
  if (!has_quorum(membership, has_answered)) return false;
  const auto is_missing_voter = [&](const Member& member) {
    return member.is_voter && member.server_index != state_.options.server_index &&
           !has_current_answer(member);
  };
  return !tolerates_other_old_disk(membership) ||
         has_quorum(membership, std::bind_front(&RestartRule::has_verified_answer, this)) ||
         std::ranges::none_of(membership, is_missing_voter);
}

std::optional<size_t> RestartRule::compute_hidden_group_size() const {
  const Membership membership = find_newest_answer(/*is_voter_required=*/false).membership;
  const size_t voter_count = count_voters(membership);
  // Of two voters, one true disk shows each server that can have been promoted.
  const size_t old_disk_count = std::max(std::min<size_t>(voter_count, 2), (voter_count + 1) / 2);
  const size_t restarted_count = std::ranges::count_if(membership, [&](const Member& member) {
    return member.is_voter &&
           (member.server_index == state_.options.server_index ||
            (answers_.contains(member.server_index) && !has_verified_answer(member)));
  });
  if (voter_count == 0 || restarted_count < old_disk_count) return std::nullopt;
  return (2 * old_disk_count) + 1;
}

std::set<ServerIndex> RestartRule::list_missing_hosts() const {
  const std::optional<size_t> group_size = compute_hidden_group_size();
  if (!group_size || !possible_hosts_) return {};
  // A server that has ever been promoted answers with a log in which it is a member.
  const auto has_answered = [&](ServerIndex server_index) {
    return server_index == state_.options.server_index || answers_.contains(server_index);
  };
  std::set<ServerIndex> servers = *possible_hosts_;
  std::erase_if(servers, has_answered);
  const Membership membership = find_newest_answer(/*is_voter_required=*/false).membership;
  for (const Member& member : membership) servers.insert(member.server_index);
  if (servers.size() < *group_size) return {};
  std::erase_if(servers, has_answered);
  // Each voter of such a group has stored a membership of that size, and none has answered with it.
  // So all those with a true disk, a majority, would be silent.
  if (requires_all_voters(*group_size) && membership.size() < *group_size &&
      2 * servers.size() < *group_size) {
    return {};
  }
  return servers;
}

bool RestartRule::needs_possible_hosts() const {
  return restart_state_ == RestartState::kWaiting && compute_hidden_group_size() &&
         (!possible_hosts_ || !list_missing_hosts().empty());
}

void RestartRule::set_possible_hosts(std::set<ServerIndex> server_indices) {
  possible_hosts_ = std::move(server_indices);
  update_state();
}

void RestartRule::update_state() {
  if (restart_state_ == RestartState::kComplete) return;
  // Only a voter's log sets the limit for candidates: a learner may hold an uncommitted entry that
  // no voter has, and then nobody could be elected. Its membership must be covered nevertheless.
  const Answer newest_voter = find_newest_answer(/*is_voter_required=*/true);
  const bool has_enough_answers =
      is_covered(newest_voter) && is_covered(find_newest_answer(/*is_voter_required=*/false));
  if (has_enough_answers) min_candidate_position_ = newest_voter.position;

  if (restart_state_ == RestartState::kWaiting) {
    if (!has_enough_answers || needs_possible_hosts()) return;
    end_wait();
  }
  if (state_.log.get_durable_state().last_position >= min_candidate_position_) override_wait();
}

void RestartRule::end_wait() {
  restart_state_ = RestartState::kCatchingUp;
  // A forgotten vote that was counted belongs to this term or an earlier one.
  min_vote_term_ = state_.get_term() + 1;
}

void RestartRule::override_wait() {
  if (restart_state_ == RestartState::kWaiting) end_wait();
  restart_state_ = RestartState::kComplete;
  min_candidate_position_ = {};
  answers_.clear();
}

}  // namespace capfs::raft
