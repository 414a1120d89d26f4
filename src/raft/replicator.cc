#include "raft/replicator.h"

#include <algorithm>

#include "raft/encoding.h"

namespace capfs::raft {

Replicator::Replicator(ReplicaState& state, const Member& follower)
    : state_(state),
      follower_(follower),
      window_start_index_(state.log.get_last_index()),
      sent_index_(window_start_index_) {}

LogIndex Replicator::get_snapshot_index() const {
  return snapshot_sender_ ? snapshot_sender_->get_snapshot_index() : 0;
}

LogIndex Replicator::get_required_index() const {
  return snapshot_sender_ ? get_snapshot_index() : window_start_index_;
}

void Replicator::tick() {
  ++silent_ticks_;
  if (!snapshot_sender_) return;
  // Release a snapshot whose follower is gone, or from which the log no longer continues.
  if (silent_ticks_ > state_.options.max_snapshot_silence_ticks ||
      get_snapshot_index() < state_.log.get_base_index()) {
    snapshot_sender_.reset();
  } else {
    snapshot_sender_->tick();
  }
}

Result<void> Replicator::receive(const proto::RaftMessage& message) {
  has_replied_ = true;
  silent_ticks_ = 0;
  if (message.has_snapshot_reply()) {
    if (!snapshot_sender_) return {};
    snapshot_sender_->receive_reply(message.snapshot_reply());
    if (transfer_count_ > 1) extra_retained_bytes_ = snapshot_sender_->get_received_bytes();
    return {};
  }
  if (message.round() != state_.round) return {};
  if (message.has_append_reply()) return receive_reply(message.append_reply());
  receive_rejection(message.append_rejection());
  return {};
}

Result<void> Replicator::receive_reply(const proto::RaftAppendReply& reply) {
  if (reply.received_index() > state_.log.get_last_index() ||
      reply.durable_index() > reply.received_index() || reply.read_id() > state_.last_read_id) {
    return make_error(ErrorCode::kInvalidArgument,
                      "append reply exceeds what was sent: received_index={} durable_index={} "
                      "read_id={} last_index={}",
                      reply.received_index(), reply.durable_index(), reply.read_id(),
                      state_.log.get_last_index());
  }
  declines_leadership_ = reply.declines_leadership();
  read_id_ = std::max(read_id_, reply.read_id());
  match_index_ = std::max(match_index_, reply.durable_index());
  has_progressed_ |= reply.received_index() > received_index_;
  received_index_ = std::max(received_index_, reply.received_index());
  window_start_index_ = std::max(window_start_index_, match_index_);
  if (received_index_ >= std::max(sent_index_, state_.log.get_base_index())) {
    sent_index_ = received_index_;
    is_probing_ = false;
    snapshot_sender_.reset();
  }
  if (match_index_ >= state_.get_snapshot_index()) transfer_count_ = extra_retained_bytes_ = 0;
  return {};
}

void Replicator::receive_rejection(const proto::RaftAppendRejection& rejection) {
  const LogIndex rejected_index = rejection.previous_index();
  const bool is_stale = rejected_index <= received_index_ || rejected_index > sent_index_ ||
                        (is_probing_ && rejected_index != sent_index_);
  if (is_stale || snapshot_sender_) return;
  const LogIndex hint_index = state_.log.find_possible_match(decode_position(rejection.hint()));
  window_start_index_ = sent_index_ = std::clamp(hint_index, received_index_, rejected_index - 1);
  is_probing_ = true;
  send_probe();
}

void Replicator::complete_snapshot_read(const SnapshotRead& read, const Result<Buffer>& data) {
  if (snapshot_sender_ && !snapshot_sender_->complete_read(read, data)) snapshot_sender_.reset();
}

void Replicator::invalidate_acknowledgements() {
  match_index_ = 0;
  received_index_ = 0;
}

bool Replicator::can_send_entries() const {
  const Log& log = state_.log;
  return !is_probing_ && !snapshot_sender_ && sent_index_ >= log.get_base_index() &&
         sent_index_ < log.get_last_index() &&
         log.count_bytes(window_start_index_, sent_index_) < state_.options.max_in_flight_bytes;
}

void Replicator::send_entries() {
  const Log& log = state_.log;
  while (can_send_entries()) {
    send_append(
        log.find_batch_end(sent_index_, log.get_last_index(), state_.options.max_batch_bytes));
  }
}

void Replicator::send_append(LogIndex last_index) {
  auto& request = *state_.add_message(follower_, state_.round).mutable_append_request();
  encode_position(state_.log.get_position(sent_index_), *request.mutable_previous());
  request.set_commit_index(state_.commit_index);
  while (sent_index_ < last_index) {
    encode_entry(state_.log.get_entry(++sent_index_), *request.add_entries());
  }
}

void Replicator::send_probe() {
  if (sent_index_ >= state_.log.get_base_index()) {
    send_append(sent_index_);
  } else if (is_active() && !snapshot_sender_) {
    snapshot_sender_.emplace(state_, follower_);
    ++transfer_count_;
    extra_retained_bytes_ = 0;
  }
}

void Replicator::probe_if_stalled() {
  const bool has_unconfirmed_entries =
      is_probing_ || received_index_ < std::max(sent_index_, state_.log.get_base_index());
  if (!std::exchange(has_progressed_, false) && has_unconfirmed_entries) send_probe();
}

void Replicator::send_heartbeat() {
  auto& heartbeat = *state_.add_message(follower_, state_.round).mutable_heartbeat();
  const LogIndex committed_index =
      std::max(std::min(state_.commit_index, sent_index_), state_.log.get_base_index());
  encode_position(state_.log.get_position(committed_index), *heartbeat.mutable_committed());
  heartbeat.set_read_id(state_.last_read_id);
}

}  // namespace capfs::raft
