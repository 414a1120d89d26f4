#include "raft/node.h"

#include "base/check.h"
#include "raft/encoding.h"
#include "raft/membership.h"

namespace capfs::raft {
namespace {

// Bounds the time for which one tick frees entries.
constexpr LogIndex kMaxCompactionStep = 65'536;

Result<void> validate_options(const Options& options) {
  if (options.heartbeat_ticks == 0 || options.min_election_ticks <= options.heartbeat_ticks ||
      options.max_election_ticks <= options.min_election_ticks ||
      options.max_in_flight_bytes == 0 || options.snapshot_chunk_bytes == 0 ||
      options.server_index >= kMaxServerCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "Raft options need 0 < heartbeat_ticks={} < min_election_ticks={} < "
                      "max_election_ticks={}, max_in_flight_bytes={} > 0, "
                      "snapshot_chunk_bytes={} > 0 and server_index={} < {}",
                      options.heartbeat_ticks, options.min_election_ticks,
                      options.max_election_ticks, options.max_in_flight_bytes,
                      options.snapshot_chunk_bytes, options.server_index, kMaxServerCount);
  }
  return {};
}

bool is_from_leader(const proto::RaftMessage& message) {
  return message.has_heartbeat() || message.has_timeout_now() || is_bulk_message(message);
}

}  // namespace

Result<std::unique_ptr<Node>> Node::create(const Options& options, StoredLog stored_log,
                                           std::optional<SnapshotManifest> snapshot) {
  CAPFS_RETURN_IF_ERROR(validate_options(options));
  if (snapshot) CAPFS_RETURN_IF_ERROR(validate_manifest(*snapshot));
  const LogIndex snapshot_index = snapshot ? snapshot->position().index() : 0;
  if (stored_log.base.index > snapshot_index) {
    return make_error(ErrorCode::kCorrupt,
                      "entries are missing between snapshot_index={} and the log at base_index={}",
                      snapshot_index, stored_log.base.index);
  }
  const ReplicaId replica_id = stored_log.replica_id;
  const bool is_restarted = !stored_log.is_new;
  const LogIndex commit_index = std::max(stored_log.commit_index, snapshot_index);
  const SnapshotManifest& manifest = snapshot ? *snapshot : SnapshotManifest::default_instance();
  Log log(std::move(stored_log), decode_position(manifest.position()),
          decode_membership(manifest.membership()));
  if (commit_index > log.get_last_index()) {
    return make_error(ErrorCode::kCorrupt,
                      "the snapshot at index={} conflicts with the log at commit_index={}",
                      snapshot_index, commit_index);
  }
  const Member* member = find_member(log.get_membership(), replica_id);
  if (member != nullptr && member->server_index != options.server_index) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the disk of server_index={} was started as server_index={}",
                      member->server_index, options.server_index);
  }
  std::unique_ptr<Node> node(new Node(options, replica_id, std::move(log), is_restarted));
  if (snapshot) node->state_.snapshot = std::make_shared<SnapshotManifest>(std::move(*snapshot));
  node->state_.applied_index = snapshot_index;
  node->state_.commit_index = commit_index;
  return node;
}

Node::Node(const Options& options, ReplicaId replica_id, Log log, bool is_restarted)
    : state_(options, replica_id, std::move(log)),
      restart_rule_(state_, is_restarted),
      election_(state_, restart_rule_),
      follower_(state_) {}

Result<void> Node::bootstrap(Membership membership) {
  if (state_.log.get_last_index() != 0 || get_term() != 0) {
    return make_error(ErrorCode::kAlreadyExists, "cannot bootstrap at term={} last_index={}",
                      get_term(), state_.log.get_last_index());
  }
  std::ranges::sort(membership, {}, &Member::replica_id);
  CAPFS_RETURN_IF_ERROR(validate_membership(membership));
  if (!is_voter(membership, state_.replica_id)) {
    return make_error(ErrorCode::kInvalidArgument, "replica_id={:x} is not an initial voter",
                      state_.replica_id);
  }
  enter_term({.term = 1});
  state_.log.append({.term = 1,
                     .index = 1,
                     .type = EntryType::kMembership,
                     .data = Buffer::copy_from(encode_membership(membership).SerializeAsString())});
  return {};
}

void Node::enter_term(HardState hard_state) {
  state_.log.set_hard_state(hard_state);
  follower_.forget_leader();
  step_down();
}

void Node::step_down() {
  leader_.reset();
  election_.reset();
}

bool Node::is_disk_stalled() const {
  return is_state_machine_stalled_ || write_ticks_ > state_.options.max_write_ticks;
}

bool Node::can_campaign() const {
  return restart_rule_.get_state() == RestartState::kComplete && !is_disk_stalled() &&
         !follower_.is_installing_snapshot() &&
         is_voter(state_.log.get_membership(), state_.replica_id);
}

void Node::start_campaign() {
  if (!can_campaign()) return;
  enter_term({.term = get_term() + 1, .voted_for = state_.replica_id});
  election_.become_candidate();
}

void Node::advance_election() {
  if (election_.has_won()) {
    ticks_since_previous_leader_ = election_.count_leaderless_ticks();
    election_.become_leader();
    leader_.emplace(state_);
  } else if (election_.has_won_pre_vote()) {
    start_campaign();
  }
}

void Node::start_round() {
  ++state_.round;
  election_.invalidate_votes();
  if (leader_) leader_->invalidate_acknowledgements();
}

void Node::tick() {
  if (state_.log.is_writing()) ++write_ticks_;
  restart_rule_.tick(get_leader_server_index().has_value());
  if (leader_) {
    ++ticks_since_previous_leader_;
    leader_->tick();
    if (!leader_->has_quorum_contact() || is_disk_stalled()) step_down();
  } else {
    const bool defers_campaign =
        state_.declines_leadership &&
        election_.count_leaderless_ticks() < uint64_t{2} * state_.options.max_election_ticks;
    election_.tick(can_campaign() && !defers_campaign);
    advance_election();
  }
  compact_log();
}

Result<void> Node::receive(const proto::RaftMessage& message) {
  CAPFS_RETURN_IF_ERROR(validate_message(message));
  const bool is_recipient = message.to_replica_id() == state_.replica_id ||
                            (message.to_replica_id() == 0 && message.has_restart_query());
  if (!is_recipient || message.to_server_index() != state_.options.server_index ||
      message.from_server_index() == state_.options.server_index) {
    return {};
  }
  if (message.term() > get_term()) enter_term({.term = message.term()});
  if (restart_rule_.observe_sender(message)) start_round();

  if (message.has_restart_query()) {
    if (restart_rule_.answer_query(message)) start_round();
  } else if (message.has_restart_reply()) {
    restart_rule_.receive_answer(message);
  } else if (restart_rule_.get_state() == RestartState::kWaiting) {
    return {};
  } else if (message.term() == get_term()) {
    return receive_in_current_term(message);
  } else if (message.has_vote_request() || is_from_leader(message)) {
    // A refused vote has no effect but to tell the sender the current term.
    state_.add_reply(message).mutable_vote_reply();
  }
  return {};
}

Result<void> Node::receive_in_current_term(const proto::RaftMessage& message) {
  if (message.has_vote_request()) {
    election_.receive_request(message, is_leader());
  } else if (message.has_vote_reply()) {
    election_.receive_reply(message);
    advance_election();
  } else if (!is_from_leader(message)) {
    if (leader_) return leader_->receive(message);
  } else if (leader_) {
    return make_error(ErrorCode::kInvalidArgument, "replica_id={:x} also acts as leader of term={}",
                      message.from_replica_id(), message.term());
  } else if (message.has_timeout_now()) {
    start_campaign();
  } else {
    election_.observe_leader(message.from_server_index());
    return follower_.receive(message);
  }
  return {};
}

bool Node::has_entries_to_apply() const {
  return state_.applied_index < state_.commit_index && !follower_.is_installing_snapshot();
}

bool Node::has_output() const {
  const Output& output = state_.output;
  return !output.messages.empty() || !output.snapshot_reads.empty() || output.snapshot_step ||
         state_.log.has_write(state_.commit_index) || has_entries_to_apply() ||
         follower_.has_reply() || (leader_ && leader_->has_output());
}

Output Node::take_output() {
  Log& log = state_.log;
  if (has_entries_to_apply()) {
    const LogIndex end_index = log.find_batch_end(state_.applied_index, state_.commit_index,
                                                  state_.options.max_batch_bytes);
    while (state_.applied_index < end_index) {
      state_.output.committed_entries.push_back(log.get_entry(++state_.applied_index));
    }
  }
  if (log.has_write(state_.commit_index))
    state_.output.log_write = log.take_write(state_.commit_index);
  if (leader_) leader_->fill_output();
  follower_.send_reply();
  return std::exchange(state_.output, {});
}

void Node::complete_log_write() {
  state_.log.complete_write();
  write_ticks_ = 0;
  restart_rule_.update_state();
  follower_.complete_log_write();
  election_.send_durable_vote();
  advance_election();
  if (leader_) leader_->update_commit_index();
}

void Node::complete_snapshot_read(const SnapshotRead& read, const Result<Buffer>& data) {
  if (leader_) leader_->complete_snapshot_read(read, data);
}

void Node::complete_snapshot_step(bool is_successful) {
  follower_.complete_snapshot_step(is_successful);
}

tl::unexpected<Error> Node::make_not_leader_error() const {
  return make_error(ErrorCode::kNotLeader, "server_index={} is not the leader of term={}",
                    state_.options.server_index, get_term());
}

Result<LogPosition> Node::propose(Buffer command) {
  return leader_ ? leader_->propose(std::move(command)) : make_not_leader_error();
}

Result<ReadId> Node::request_read() {
  if (!leader_) return make_not_leader_error();
  return leader_->request_read();
}

Result<LogPosition> Node::add_learner(ReplicaId replica_id, ServerIndex server_index) {
  return leader_ ? leader_->add_learner(replica_id, server_index) : make_not_leader_error();
}

Result<LogPosition> Node::promote_learner(ReplicaId replica_id) {
  return leader_ ? leader_->promote_learner(replica_id) : make_not_leader_error();
}

Result<LogPosition> Node::remove_member(ReplicaId replica_id) {
  return leader_ ? leader_->remove_member(replica_id) : make_not_leader_error();
}

Result<void> Node::transfer_leadership(ReplicaId replica_id) {
  return leader_ ? leader_->transfer_leadership(replica_id) : make_not_leader_error();
}

SnapshotManifest Node::begin_snapshot() const {
  CAPFS_CHECK(state_.applied_index > 0, "a snapshot needs an applied entry");
  SnapshotManifest manifest;
  encode_position(state_.log.get_position(state_.applied_index), *manifest.mutable_position());
  *manifest.mutable_membership() =
      encode_membership(state_.log.get_membership_at(state_.applied_index));
  return manifest;
}

Result<void> Node::complete_snapshot(SnapshotManifest manifest) {
  CAPFS_RETURN_IF_ERROR(validate_manifest(manifest));
  const LogIndex index = manifest.position().index();
  CAPFS_CHECK(index <= state_.applied_index, "snapshot_index={} exceeds applied_index={}", index,
              state_.applied_index);
  if (index <= state_.get_snapshot_index()) return {};
  state_.snapshot = std::make_shared<SnapshotManifest>(std::move(manifest));
  compact_log();
  return {};
}

void Node::compact_log() {
  Log& log = state_.log;
  const Options& options = state_.options;
  const LogIndex snapshot_index = state_.get_snapshot_index();
  LogIndex index = log.find_suffix_start(snapshot_index, options.min_retained_bytes);
  if (leader_) index = std::min(index, leader_->get_required_index());
  log.compact(
      std::min({index, log.get_durable_index(), log.get_base_index() + kMaxCompactionStep}));
}

bool Node::is_snapshot_in_use(LogIndex snapshot_index) const {
  return snapshot_index == state_.get_snapshot_index() ||
         (leader_ && leader_->is_sending_snapshot(snapshot_index));
}

uint64_t Node::get_applied_bytes_after_snapshot() const {
  return state_.log.count_bytes(state_.get_snapshot_index(), state_.applied_index);
}

std::optional<ServerIndex> Node::get_leader_server_index() const {
  return leader_ ? state_.options.server_index : election_.get_leader_server_index();
}

Status Node::get_status() const {
  const Log& log = state_.log;
  Status status{.replica_id = state_.replica_id,
                .role = election_.is_candidate() ? Role::kCandidate : Role::kFollower,
                .term = get_term(),
                .leader_server_index = get_leader_server_index(),
                .restart_state = restart_rule_.get_state(),
                .unanswered_servers = restart_rule_.list_unanswered_servers(),
                .snapshot_index = state_.get_snapshot_index(),
                .applied_index = state_.applied_index,
                .commit_index = state_.commit_index,
                .durable_index = log.get_durable_index(),
                .last_index = log.get_last_index(),
                .log_bytes = log.count_bytes(log.get_base_index(), log.get_last_index()),
                .membership = log.get_membership(),
                .is_membership_committed = log.get_membership_index() <= state_.commit_index};
  if (leader_) {
    status.role = Role::kLeader;
    status.followers = leader_->list_followers();
  }
  return status;
}

}  // namespace capfs::raft
