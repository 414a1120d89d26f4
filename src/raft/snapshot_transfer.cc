#include "raft/snapshot_transfer.h"

#include <algorithm>

#include "base/check.h"
#include "raft/encoding.h"

namespace capfs::raft {

SnapshotLayout::SnapshotLayout(std::shared_ptr<const SnapshotManifest> manifest)
    : manifest_(std::move(manifest)) {
  for (const proto::RaftSnapshotFile& file : manifest_->files()) {
    end_offsets_.push_back(get_total_bytes() + file.size());
  }
}

SnapshotLayout::Location SnapshotLayout::find_location(uint64_t offset) const {
  const auto end_offset = std::ranges::upper_bound(end_offsets_, offset);
  const auto& file = manifest_->files(static_cast<int>(end_offset - end_offsets_.begin()));
  const uint64_t remaining_bytes = *end_offset - offset;
  return {.file_name = file.name(),
          .file_offset = file.size() - remaining_bytes,
          .remaining_file_bytes = remaining_bytes};
}

SnapshotSender::SnapshotSender(ReplicaState& state, const Member& follower)
    : state_(state), follower_(follower), layout_(state.snapshot) {
  send_offer();
}

void SnapshotSender::send_offer() {
  *state_.add_message(follower_, state_.round).mutable_snapshot_offer() = *layout_.get_manifest();
  is_offer_outstanding_ = true;
  stalled_ticks_ = 0;
}

void SnapshotSender::tick() {
  if (++stalled_ticks_ >= state_.options.min_election_ticks) send_offer();
}

void SnapshotSender::receive_reply(const proto::RaftSnapshotReply& reply) {
  if (reply.snapshot_index() != get_snapshot_index() ||
      reply.received_bytes() > layout_.get_total_bytes() ||
      reply.stored_bytes() > reply.received_bytes()) {
    return;
  }
  if (reply.received_bytes() > received_bytes_) {
    received_bytes_ = reply.received_bytes();
    next_offset_ = std::max(next_offset_, received_bytes_);
    stalled_ticks_ = 0;
  } else if (is_offer_outstanding_) {
    // Chunks were lost, or the follower has started again.
    next_offset_ = received_bytes_ = reply.received_bytes();
    stored_bytes_ = 0;
  }
  stored_bytes_ = std::max(stored_bytes_, reply.stored_bytes());
  is_offer_outstanding_ = false;
  request_next_read();
}

void SnapshotSender::request_next_read() {
  if (read_sequence_ != 0 || next_offset_ == layout_.get_total_bytes() ||
      next_offset_ >= stored_bytes_ + state_.options.max_in_flight_bytes) {
    return;
  }
  SnapshotLayout::Location location = layout_.find_location(next_offset_);
  read_sequence_ = ++state_.last_snapshot_read_sequence;
  read_offset_ = next_offset_;
  state_.output.snapshot_reads.push_back(
      {.follower_id = follower_.replica_id,
       .snapshot_index = get_snapshot_index(),
       .file_name = std::move(location.file_name),
       .file_offset = location.file_offset,
       .size = std::min(location.remaining_file_bytes, state_.options.snapshot_chunk_bytes),
       .sequence = read_sequence_});
}

bool SnapshotSender::complete_read(const SnapshotRead& read, const Result<Buffer>& data) {
  if (read.sequence != read_sequence_) return true;
  if (!data || data->size() != read.size) return false;
  read_sequence_ = 0;
  if (read_offset_ == next_offset_) {
    auto& chunk = *state_.add_message(follower_, state_.round).mutable_snapshot_chunk();
    chunk.set_snapshot_index(get_snapshot_index());
    chunk.set_offset(next_offset_);
    chunk.mutable_data()->assign(data->get_view());
    next_offset_ += read.size;
  }
  request_next_read();
  return true;
}

std::optional<proto::RaftSnapshotReply> SnapshotReceiver::get_progress() const {
  if (!transfer_) return std::nullopt;
  proto::RaftSnapshotReply reply;
  reply.set_snapshot_index(transfer_->layout.get_index());
  reply.set_received_bytes(transfer_->received_bytes);
  reply.set_stored_bytes(transfer_->stored_bytes);
  return reply;
}

void SnapshotReceiver::receive_offer(const SnapshotManifest& manifest) {
  // Within a term, a lower index is a delayed offer and an equal one names the same files.
  if (is_installing() ||
      (transfer_ && manifest.position().index() <= transfer_->layout.get_index())) {
    return;
  }
  const auto shared_manifest = std::make_shared<const SnapshotManifest>(manifest);
  transfer_ = Transfer{.layout = SnapshotLayout(shared_manifest)};
  transfer_->steps.push_back({.kind = SnapshotStep::Kind::kBegin, .manifest = shared_manifest});
  start_next_step();
}

Result<void> SnapshotReceiver::receive_chunk(const proto::RaftSnapshotChunk& chunk) {
  if (!transfer_ || chunk.snapshot_index() != transfer_->layout.get_index() ||
      chunk.offset() != transfer_->received_bytes ||
      chunk.offset() >= transfer_->stored_bytes + state_.options.max_in_flight_bytes) {
    return {};
  }
  const SnapshotLayout& layout = transfer_->layout;
  SnapshotLayout::Location location;
  if (chunk.offset() < layout.get_total_bytes()) location = layout.find_location(chunk.offset());
  if (chunk.data().empty() || chunk.data().size() > location.remaining_file_bytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "snapshot chunk is empty or exceeds its file: offset={} size={}",
                      chunk.offset(), chunk.data().size());
  }
  transfer_->received_bytes += chunk.data().size();
  transfer_->steps.push_back({.kind = SnapshotStep::Kind::kWrite,
                              .manifest = layout.get_manifest(),
                              .file_name = std::move(location.file_name),
                              .file_offset = location.file_offset,
                              .data = Buffer::copy_from(chunk.data())});
  start_next_step();
  return {};
}

void SnapshotReceiver::start_next_step() {
  if (is_step_outstanding_ || !transfer_) return;
  const std::shared_ptr<const SnapshotManifest> manifest = transfer_->layout.get_manifest();
  // Installing now would discard later entries, which may have been acknowledged.
  if (manifest->position().index() <= state_.commit_index ||
      state_.log.contains(decode_position(manifest->position()))) {
    cancel_transfer();
    return;
  }
  if (transfer_->steps.empty()) {
    if (transfer_->stored_bytes < transfer_->layout.get_total_bytes()) return;
    transfer_->steps.push_back({.kind = SnapshotStep::Kind::kInstall, .manifest = manifest});
    installing_manifest_ = manifest;
  }
  state_.output.snapshot_step = transfer_->steps.front();
  transfer_->is_first_step_outstanding = true;
  is_step_outstanding_ = true;
}

std::shared_ptr<const SnapshotManifest> SnapshotReceiver::complete_step(bool is_successful) {
  CAPFS_CHECK(is_step_outstanding_, "no snapshot step is outstanding");
  is_step_outstanding_ = false;
  if (is_installing()) {
    cancel_transfer();
    std::shared_ptr<const SnapshotManifest> manifest = std::exchange(installing_manifest_, nullptr);
    return is_successful ? manifest : nullptr;
  }
  if (transfer_ && std::exchange(transfer_->is_first_step_outstanding, false)) {
    transfer_->stored_bytes += transfer_->steps.front().data.size();
    transfer_->steps.pop_front();
    if (!is_successful) cancel_transfer();
  }
  start_next_step();
  return nullptr;
}

}  // namespace capfs::raft
