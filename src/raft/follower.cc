#include "raft/follower.h"

#include <algorithm>

#include "raft/encoding.h"

namespace capfs::raft {

void Follower::forget_leader() {
  snapshot_receiver_.cancel_transfer();
  leader_.reset();
  verified_index_ = 0;
  read_id_ = 0;
  needs_reply_ = false;
}

Result<void> Follower::receive(const proto::RaftMessage& message) {
  leader_ = {.address = get_sender(message), .round = message.round()};
  if (message.has_append_request()) return receive_append(message);
  if (message.has_heartbeat()) {
    accept_committed_position(decode_position(message.heartbeat().committed()));
    read_id_ = std::max(read_id_, message.heartbeat().read_id());
    needs_reply_ = true;
    return {};
  }
  if (message.has_snapshot_chunk()) {
    CAPFS_RETURN_IF_ERROR(snapshot_receiver_.receive_chunk(message.snapshot_chunk()));
  } else if (accept_committed_position(decode_position(message.snapshot_offer().position()))) {
    needs_reply_ = true;
  } else if (message.snapshot_offer().position().index() <= state_.commit_index) {
    return make_error(ErrorCode::kCorrupt, "snapshot at index={} conflicts with a committed entry",
                      message.snapshot_offer().position().index());
  } else {
    snapshot_receiver_.receive_offer(message.snapshot_offer());
  }
  send_snapshot_progress();
  return {};
}

bool Follower::accept_committed_position(LogPosition position) {
  if (position.index >= state_.log.get_base_index() && !state_.log.contains(position)) return false;
  verified_index_ = std::max(verified_index_, position.index);
  state_.commit_index = std::max(state_.commit_index, position.index);
  return true;
}

Result<void> Follower::receive_append(const proto::RaftMessage& message) {
  if (is_installing_snapshot()) return {};
  Log& log = state_.log;
  const proto::RaftAppendRequest& request = message.append_request();
  const LogPosition previous = decode_position(request.previous());
  if (previous.index >= log.get_base_index() && !log.contains(previous)) {
    const LogIndex hint_index = std::max(log.find_possible_match(previous), log.get_base_index());
    auto& rejection = *state_.add_reply(message).mutable_append_rejection();
    rejection.set_previous_index(previous.index);
    encode_position(log.get_position(hint_index), *rejection.mutable_hint());
    return {};
  }

  LogIndex index = previous.index;
  for (const proto::RaftEntry& entry : request.entries()) {
    ++index;
    if (index < log.get_base_index() || log.contains({entry.term(), index})) continue;
    if (index <= std::max(state_.commit_index, verified_index_)) {
      return make_error(ErrorCode::kCorrupt,
                        "entry at index={} term={} conflicts with the log: commit_index={} "
                        "verified_index={}",
                        index, entry.term(), state_.commit_index, verified_index_);
    }
    if (index <= log.get_last_index()) log.truncate_after(index - 1);
    log.append(decode_entry(entry, index));
  }
  verified_index_ = std::max(verified_index_, index);
  state_.commit_index =
      std::max(state_.commit_index, std::min(request.commit_index(), verified_index_));
  // New entries are acknowledged by the completion of their write.
  needs_reply_ |= request.entries().empty() || index <= log.get_durable_index();
  return {};
}

void Follower::complete_log_write() { needs_reply_ = leader_.has_value(); }

void Follower::complete_snapshot_step(bool is_successful) {
  std::shared_ptr<const SnapshotManifest> manifest =
      snapshot_receiver_.complete_step(is_successful);
  if (!manifest) {
    send_snapshot_progress();
    return;
  }
  const LogPosition position = decode_position(manifest->position());
  state_.log.reset(position, decode_membership(manifest->membership()));
  state_.snapshot = std::move(manifest);
  state_.commit_index = state_.applied_index = position.index;
  // The sender's term is at most the current one, whose leader therefore has these entries.
  verified_index_ = position.index;
  needs_reply_ = leader_.has_value();
}

void Follower::send_snapshot_progress() {
  const std::optional<proto::RaftSnapshotReply> progress = snapshot_receiver_.get_progress();
  if (!leader_ || !progress) return;
  *state_.add_message(leader_->address, leader_->round).mutable_snapshot_reply() = *progress;
}

void Follower::send_reply() {
  if (!std::exchange(needs_reply_, false) || !leader_) return;
  auto& reply = *state_.add_message(leader_->address, leader_->round).mutable_append_reply();
  reply.set_received_index(verified_index_);
  reply.set_durable_index(std::min(verified_index_, state_.log.get_durable_index()));
  reply.set_read_id(read_id_);
  reply.set_declines_leadership(state_.declines_leadership);
}

}  // namespace capfs::raft
