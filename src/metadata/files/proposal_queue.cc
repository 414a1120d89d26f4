#include "metadata/files/proposal_queue.h"

#include <algorithm>

#include "metadata/files/command_executor.h"
#include "metadata/replica/replicated_service.h"
#include "protocol/limits.h"

namespace capfs::files {
namespace {

constexpr size_t kMaxQueuedBytes = 256 * kMiB;
// So that one session cannot fill the queue.
constexpr size_t kMaxSessionQueuedBytes = 16 * kMiB;
constexpr size_t kStepOverheadBytes = 64;
// A batch is closed at kMaxRequestBytes, so its last step may add as much again.
static_assert((2 * kMaxRequestBytes) + kKiB <= kMaxCommandBytes);

// Keeps the position of an oversized request in its stream, but not its operation.
proto::FileCommand::Request make_logged_request(SessionId session_id,
                                                proto::SessionRequest request) {
  proto::FileCommand::Request logged;
  logged.set_session_id(session_id);
  const size_t size = request.ByteSizeLong();
  if (size <= kMaxRequestBytes) {
    *logged.mutable_request() = std::move(request);
    return logged;
  }
  if (has_reply(request)) logged.set_oversized_bytes(size);
  logged.mutable_request()->set_sequence(request.sequence());
  logged.mutable_request()->set_acknowledged_event_sequence(request.acknowledged_event_sequence());
  logged.mutable_request()->set_chunk_watermark(request.chunk_watermark());
  return logged;
}

}  // namespace

ProposalQueue::Admission ProposalQueue::add_request(const Session& session,
                                                    proto::SessionRequest request) {
  const uint64_t next_sequence = get_received_sequence(session) + 1;
  Stream& stream = streams_[session.id];
  if (request.sequence() < next_sequence) return Admission::kDuplicate;
  if (is_full() || stream.queued_bytes >= kMaxSessionQueuedBytes) return Admission::kQueueFull;
  if (request.sequence() > next_sequence) return Admission::kGap;
  proto::FileCommand command;
  *command.add_steps()->mutable_request() = make_logged_request(session.id, std::move(request));
  stream.received_sequence = next_sequence;
  stream.queued_bytes += add_step(session.id, command);
  return Admission::kQueued;
}

uint64_t ProposalQueue::get_received_sequence(const Session& session) const {
  const auto entry = streams_.find(session.id);
  return std::max(session.accepted_request_sequence,
                  entry == streams_.end() ? 0 : entry->second.received_sequence);
}

void ProposalQueue::add_open_session(const SessionIdentity& identity) {
  proto::FileCommand command;
  *command.add_steps()->mutable_open_session() = identity;
  add_step(0, command);
}

void ProposalQueue::add_end_session(SessionId session_id, bool is_eviction) {
  proto::FileCommand command;
  proto::FileCommand::EndSession& end = *command.add_steps()->mutable_end_session();
  end.set_session_id(session_id);
  end.set_is_eviction(is_eviction);
  add_step(0, command);
}

void ProposalQueue::add_transaction_step(const proto::FileCommand::Step& step) {
  proto::FileCommand command;
  *command.add_steps() = step;
  add_step(0, command);
}

bool ProposalQueue::is_full() const { return queued_bytes_ >= kMaxQueuedBytes; }

size_t ProposalQueue::add_step(SessionId requesting_session_id, const proto::FileCommand& command) {
  steps_.push_back({requesting_session_id, command.SerializeAsString()});
  const size_t charged_bytes = kStepOverheadBytes + steps_.back().bytes.size();
  queued_bytes_ += charged_bytes;
  return charged_bytes;
}

ProposalQueue::Batch ProposalQueue::build_batch(const LeaseTracker& leases,
                                                bool has_other_shards) const {
  proto::FileCommand header;
  header.set_format_version(kFormatVersion);
  header.set_has_other_shards(has_other_shards);
  Batch batch{.command = header.SerializeAsString()};
  while (batch.step_count < steps_.size() && batch.command.size() < kMaxRequestBytes) {
    const Step& step = steps_[batch.step_count++];
    if (step.requesting_session_id == 0 || leases.has_valid_lease(step.requesting_session_id)) {
      batch.command += step.bytes;
    }
  }
  return batch;
}

void ProposalQueue::remove_steps(size_t step_count) {
  for (; step_count > 0; --step_count) {
    const size_t charged_bytes = kStepOverheadBytes + steps_.front().bytes.size();
    queued_bytes_ -= charged_bytes;
    const auto stream = streams_.find(steps_.front().requesting_session_id);
    if (stream != streams_.end()) stream->second.queued_bytes -= charged_bytes;
    steps_.pop_front();
  }
}

}  // namespace capfs::files
