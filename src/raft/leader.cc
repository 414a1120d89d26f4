#include "raft/leader.h"

#include "raft/encoding.h"
#include "raft/membership.h"

namespace capfs::raft {

Leader::Leader(ReplicaState& state) : state_(state) {
  for (const Member& member : state_.log.get_membership()) {
    if (member.replica_id == state_.replica_id) continue;
    replicators_.try_emplace(member.replica_id, state_, member);
  }
  no_op_index_ = append_entry(EntryType::kNoOp, {}).index;
  caught_up_index_ = next_caught_up_index_ = no_op_index_;
}

void Leader::record_client_message() {
  constexpr uint64_t kBurstMessageCount = 64;
  if (++client_message_count_ < kBurstMessageCount) return;
  burst_end_tick_ = tick_count_ + state_.options.max_election_ticks;
}

bool Leader::has_quorum_contact() const {
  // In a burst, a reply passes four growing queues, and a heartbeat only two. An election would
  // add every client's search for the leader to the load.
  const uint64_t timeout_count = tick_count_ < burst_end_tick_ ? 3 : 1;
  return has_quorum(state_.log.get_membership(), [&](const Member& member) {
    return member.replica_id == state_.replica_id ||
           !replicators_.at(member.replica_id).has_timed_out(timeout_count);
  });
}

bool Leader::is_sending_snapshot(LogIndex snapshot_index) const {
  return std::ranges::any_of(replicators_, [&](const auto& item) {
    return item.second.get_snapshot_index() == snapshot_index;
  });
}

LogIndex Leader::get_required_index() const {
  LogIndex required_index = state_.log.get_last_index();
  for (const auto& [replica_id, replicator] : replicators_) {
    const bool is_catching_up = !replicator.has_timed_out() || replicator.get_snapshot_index() != 0;
    const LogIndex min_index =
        state_.log.find_suffix_start(state_.get_snapshot_index(), replicator.get_retention_limit());
    if (!is_catching_up || replicator.get_required_index() < min_index) continue;
    required_index = std::min(required_index, replicator.get_required_index());
  }
  return required_index;
}

bool Leader::is_caught_up(const Replicator& replicator) const {
  return replicator.is_active() && replicator.get_match_index() >= caught_up_index_;
}

std::vector<FollowerStatus> Leader::list_followers() const {
  std::vector<FollowerStatus> followers;
  for (const Member& member : state_.log.get_membership()) {
    if (member.replica_id == state_.replica_id) continue;
    const Replicator& replicator = replicators_.at(member.replica_id);
    followers.push_back({.member = member,
                         .match_index = replicator.get_match_index(),
                         .is_active = replicator.is_active(),
                         .is_caught_up = is_caught_up(replicator),
                         .is_receiving_snapshot = replicator.get_snapshot_index() != 0,
                         .declines_leadership = replicator.declines_leadership()});
  }
  return followers;
}

void Leader::tick() {
  ++tick_count_;
  if (tick_count_ % state_.options.min_election_ticks == 0) {
    client_message_count_ = 0;
    caught_up_index_ =
        std::exchange(next_caught_up_index_, std::max(state_.commit_index, no_op_index_));
  }
  if (tick_count_ >= transfer_end_tick_) transfer_target_ = 0;
  for (auto& [replica_id, replicator] : replicators_) replicator.tick();
  if (tick_count_ % state_.options.heartbeat_ticks != 0) return;
  needs_heartbeat_ = true;
  for (auto& [replica_id, replicator] : replicators_) replicator.probe_if_stalled();
}

Result<void> Leader::receive(const proto::RaftMessage& message) {
  const auto replicator = replicators_.find(message.from_replica_id());
  if (replicator == replicators_.end()) return {};
  CAPFS_RETURN_IF_ERROR(replicator->second.receive(message));
  update_commit_index();
  if (message.from_replica_id() == transfer_target_) send_timeout_now();
  return {};
}

void Leader::complete_snapshot_read(const SnapshotRead& read, const Result<Buffer>& data) {
  const auto replicator = replicators_.find(read.follower_id);
  if (replicator != replicators_.end()) replicator->second.complete_snapshot_read(read, data);
}

void Leader::update_commit_index() {
  const Log& log = state_.log;
  const LogIndex index = compute_quorum_value(log.get_membership(), [&](const Member& member) {
    return member.replica_id == state_.replica_id
               ? log.get_durable_index()
               : replicators_.at(member.replica_id).get_match_index();
  });
  // Counting replicas does not commit an entry of an earlier term (Figure 8 of the Raft paper).
  // The restart rule also requires that every counted replica knows that it is a voter.
  if (index >= no_op_index_ && index >= log.get_membership_index()) {
    state_.commit_index = std::max(state_.commit_index, index);
  }
}

void Leader::invalidate_acknowledgements() {
  for (auto& [replica_id, replicator] : replicators_) replicator.invalidate_acknowledgements();
  needs_heartbeat_ = true;
}

LogPosition Leader::append_entry(EntryType type, Buffer data) {
  state_.log.append({.term = state_.get_term(),
                     .index = state_.log.get_last_index() + 1,
                     .type = type,
                     .data = std::move(data)});
  return state_.log.get_last_position();
}

Result<void> Leader::check_no_transfer() const {
  if (transfer_target_ == 0) return {};
  return make_error(ErrorCode::kBusy, "leadership is being transferred to replica_id={:x}",
                    transfer_target_);
}

Result<LogPosition> Leader::propose(Buffer command) {
  const Options& options = state_.options;
  if (command.size() > options.max_command_bytes) {
    return make_error(ErrorCode::kInvalidArgument, "command size={} exceeds max_command_bytes={}",
                      command.size(), options.max_command_bytes);
  }
  CAPFS_RETURN_IF_ERROR(check_no_transfer());
  const LogIndex last_index = state_.log.get_last_index();
  const uint64_t uncommitted_bytes = state_.log.count_bytes(state_.commit_index, last_index);
  const uint64_t log_bytes = state_.log.count_bytes(state_.get_snapshot_index(), last_index);
  if (uncommitted_bytes >= options.max_uncommitted_bytes ||
      log_bytes >= options.max_bytes_after_snapshot) {
    return make_error(ErrorCode::kOverloaded,
                      "the log is full: uncommitted_bytes={} bytes_after_snapshot={}",
                      uncommitted_bytes, log_bytes);
  }
  return append_entry(EntryType::kCommand, std::move(command));
}

Result<LogPosition> Leader::append_membership(Membership membership) {
  std::ranges::sort(membership, {}, &Member::replica_id);
  CAPFS_RETURN_IF_ERROR(validate_membership(membership));
  CAPFS_RETURN_IF_ERROR(check_no_transfer());
  // Otherwise two memberships with disjoint majorities could be in effect at once.
  const LogIndex required_index = std::max(no_op_index_, state_.log.get_membership_index());
  if (state_.commit_index < required_index) {
    return make_error(ErrorCode::kBusy, "a membership change needs commit_index={} to reach {}",
                      state_.commit_index, required_index);
  }
  std::erase_if(replicators_,
                [&](const auto& item) { return !find_member(membership, item.first); });
  for (const Member& member : membership) {
    if (member.replica_id == state_.replica_id) continue;
    replicators_.try_emplace(member.replica_id, state_, member);
  }
  return append_entry(EntryType::kMembership,
                      Buffer::copy_from(encode_membership(membership).SerializeAsString()));
}

Result<LogPosition> Leader::add_learner(ReplicaId replica_id, ServerIndex server_index) {
  Membership membership = state_.log.get_membership();
  membership.push_back({.replica_id = replica_id, .server_index = server_index});
  return append_membership(std::move(membership));
}

Result<LogPosition> Leader::promote_learner(ReplicaId replica_id) {
  Membership membership = state_.log.get_membership();
  const auto learner = std::ranges::find(membership, replica_id, &Member::replica_id);
  if (learner == membership.end() || learner->is_voter) {
    return make_error(ErrorCode::kInvalidArgument, "replica_id={:x} is not a learner", replica_id);
  }
  if (!is_caught_up(replicators_.at(replica_id))) {
    return make_error(ErrorCode::kBusy, "learner replica_id={:x} has not caught up to index={}",
                      replica_id, caught_up_index_);
  }
  learner->is_voter = true;
  if (requires_all_voters(count_voters(membership))) {
    const LogIndex required_index = std::max(no_op_index_, state_.log.get_membership_index());
    for (const Member& member : membership) {
      if (member.is_voter && member.replica_id != state_.replica_id &&
          replicators_.at(member.replica_id).get_match_index() < required_index) {
        return make_error(ErrorCode::kBusy,
                          "voter_count={} needs replica_id={:x} to store index={}",
                          count_voters(membership), member.replica_id, required_index);
      }
    }
  }
  return append_membership(std::move(membership));
}

Result<LogPosition> Leader::remove_member(ReplicaId replica_id) {
  if (!replicators_.contains(replica_id)) {
    return make_error(ErrorCode::kInvalidArgument, "replica_id={:x} is the leader or not a member",
                      replica_id);
  }
  Membership membership = state_.log.get_membership();
  std::erase_if(membership, [&](const Member& member) { return member.replica_id == replica_id; });
  const auto is_active = [&](const Member& member) {
    return member.replica_id == state_.replica_id || replicators_.at(member.replica_id).is_active();
  };
  if (!has_quorum(membership, is_active)) {
    return make_error(ErrorCode::kBusy, "removing replica_id={:x} would leave no active majority",
                      replica_id);
  }
  return append_membership(std::move(membership));
}

Result<void> Leader::transfer_leadership(ReplicaId replica_id) {
  if (replica_id == state_.replica_id || !is_voter(state_.log.get_membership(), replica_id)) {
    return make_error(ErrorCode::kInvalidArgument, "replica_id={:x} is the leader or not a voter",
                      replica_id);
  }
  CAPFS_RETURN_IF_ERROR(check_no_transfer());
  transfer_target_ = replica_id;
  transfer_end_tick_ = tick_count_ + state_.options.max_election_ticks;
  send_timeout_now();
  return {};
}

void Leader::send_timeout_now() {
  if (replicators_.at(transfer_target_).get_match_index() < state_.log.get_last_index()) return;
  const Member& target = *find_member(state_.log.get_membership(), transfer_target_);
  state_.add_message(target, state_.round).mutable_timeout_now();
}

ReadId Leader::request_read() {
  has_unsent_reads_ = true;
  return state_.last_read_id + 1;
}

bool Leader::is_confirmed(const ReadBatch& batch) const {
  return has_quorum(state_.log.get_membership(), [&](const Member& member) {
    return member.replica_id == state_.replica_id ||
           replicators_.at(member.replica_id).get_read_id() >= batch.read_id;
  });
}

bool Leader::can_start_read_batch() const {
  // Reads that arrive meanwhile join the next batch, which bounds the rate of heartbeats.
  constexpr size_t kMaxReadBatchCount = 2;
  return has_unsent_reads_ && read_batches_.size() < kMaxReadBatchCount;
}

bool Leader::can_release_read_batch() const {
  return !read_batches_.empty() && read_batches_.front().index <= state_.applied_index &&
         is_confirmed(read_batches_.front());
}

bool Leader::has_output() const {
  return needs_heartbeat_ || can_start_read_batch() || can_release_read_batch() ||
         std::ranges::any_of(replicators_,
                             [](const auto& item) { return item.second.can_send_entries(); });
}

void Leader::fill_output() {
  if (can_start_read_batch()) {
    // Until the no-op is committed, commit_index may lack entries that earlier leaders committed.
    read_batches_.push_back(
        {.read_id = ++state_.last_read_id, .index = std::max(state_.commit_index, no_op_index_)});
    has_unsent_reads_ = false;
    needs_heartbeat_ = true;
  }
  for (; can_release_read_batch(); read_batches_.pop_front()) {
    state_.output.confirmed_read_id = read_batches_.front().read_id;
  }
  for (auto& [replica_id, replicator] : replicators_) {
    replicator.send_entries();
    if (needs_heartbeat_) replicator.send_heartbeat();
  }
  needs_heartbeat_ = false;
}

}  // namespace capfs::raft
