#include "metadata/files/leader/proposal_queue.h"

#include <algorithm>

#include "metadata/files/state_machine/command_executor.h"
#include "metadata/replica/replicated_service.h"
#include "protocol/limits.h"
#include "protocol/unlogged_grants.h"

namespace capfs::files {
namespace {

constexpr size_t kMaxQueuedBytes = 256 * kMiB;
// So that one session cannot fill the queue.
constexpr size_t kMaxSessionQueuedBytes = 16 * kMiB;
constexpr size_t kStepOverheadBytes = 64;
constexpr size_t kMaxQueuedStepCount = 262144;

// The unit of cost is the time to apply a lookup, about 20 us.
constexpr size_t kBytesPerCost = 128;
constexpr uint64_t kWorkPerCost = 3 * kRecordWork;
// The work budget of a command, in addition to that for its cost.
constexpr uint64_t kMinCommandWork = 16 * kRecordWork;
// The limit falls when commands are slower, for instance because RocksDB reads from the disk.
constexpr size_t kMaxProposedCost = 16384;
constexpr size_t kInitialProposedCost = 2048;
constexpr size_t kMinProposedCost = 16;
constexpr Duration kMaxApplyDuration = 100ms;
// The largest window, and its repetition in a new attachment.
constexpr size_t kMaxSessionUnsequencedCount = 2 * kMaxWaitingRequests;
// A shorter delay saves less than its timer costs.
constexpr Duration kMinBatchingDelay = 50us;
constexpr Duration kMaxBatchingDelay = 2ms;
// A longer commit has waited in a queue, which further Raft messages would lengthen.
constexpr Duration kCongestedCommitDuration = 20ms;
// With this many sessions, the syncs and messages of small commands delay more than a longer wait.
constexpr size_t kBusySessionCount = 1000;
constexpr Duration kBusyCommitDuration = 4ms;
constexpr Duration kMaxCongestionDelay = 50ms;
// Each forced admission exceeds the limit on outstanding revokes by at most one for each session.
constexpr Duration kForcedAdmissionInterval = 1s;
constexpr size_t kLoggedHoldersPerCost = 8;
constexpr size_t kLocksPerCost = 1024;
// The fixed part of the cost of ending a session.
constexpr size_t kSessionCostInHolders = 16;
// A batch has a quarter of kMaxProposedCost, and its last step may exceed that limit.
static_assert((kMaxProposedCost / 4 * kBytesPerCost) + (2 * kMaxRequestBytes) <= kMaxCommandBytes);

// Each changed segment is read and written, however few bytes its extents have.
size_t estimate_segment_cost(const google::protobuf::RepeatedPtrField<proto::Extent>& extents) {
  size_t segment_count = 0;
  for (int index = 1; index < extents.size(); ++index) {
    if (extents[index].offset() / kSegmentSize != extents[index - 1].offset() / kSegmentSize) {
      ++segment_count;
    }
  }
  return segment_count;
}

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
  if (request.declared_inode_ids_size() <= kMaxDeclaredGrantCount) {
    *logged.mutable_request()->mutable_declared_inode_ids() = request.declared_inode_ids();
    logged.mutable_request()->set_declared_grant_serial(request.declared_grant_serial());
  }
  return logged;
}

}  // namespace

size_t ProposalQueue::Step::get_charged_bytes() const { return kStepOverheadBytes + bytes.size(); }

ProposalQueue::Admission ProposalQueue::add_request(const Session& session,
                                                    proto::SessionRequest request) {
  const uint64_t next_sequence = get_received_sequence(session) + 1;
  if (request.sequence() < next_sequence) return Admission::kDuplicate;
  record_answer(session.id, request);
  Stream& stream = streams_[session.id];
  if (is_full() || stream.queued_bytes >= kMaxSessionQueuedBytes) return Admission::kQueueFull;
  if (request.sequence() > next_sequence) return Admission::kGap;
  stream.received_sequence = next_sequence;
  add_request_step(session.id, std::move(request));
  return Admission::kQueued;
}

ProposalQueue::Admission ProposalQueue::add_unsequenced_lookup(SessionId session_id,
                                                               proto::SessionRequest request) {
  size_t& lookup_count = streams_[session_id].unsequenced_count;
  if (is_full() || lookup_count >= kMaxSessionUnsequencedCount) return Admission::kQueueFull;
  ++lookup_count;
  add_request_step(session_id, std::move(request));
  steps_.back().is_unsequenced = true;
  return Admission::kQueued;
}

void ProposalQueue::add_request_step(SessionId session_id, proto::SessionRequest request) {
  proto::FileCommand command;
  *command.add_steps()->mutable_request() = make_logged_request(session_id, std::move(request));
  add_step(session_id, command);
  streams_[session_id].queued_bytes += steps_.back().get_charged_bytes();
}

void ProposalQueue::record_answer(SessionId session_id, const proto::SessionRequest& request) {
  if (!request.has_acknowledge_revoke() && !request.has_answer_attribute_query()) return;
  const auto& acknowledgement = request.acknowledge_revoke();
  const auto& answer = request.answer_attribute_query();
  auto& answered_events = streams_[session_id].answered_events;
  // A holder has at most one revoke and one attribute query.
  if (answered_events.size() > 2 * state_.get_tables().capabilities.count_holders(session_id)) {
    list_unanswered_events(session_id);
  }
  answered_events.insert(
      request.has_answer_attribute_query()
          ? std::pair(answer.attribute_query_event_sequence(), answer.inode_id())
          : std::pair(acknowledgement.revoke_event_sequence(), acknowledgement.inode_id()));
}

std::map<uint64_t, InodeId> ProposalQueue::list_unanswered_events(SessionId session_id) {
  auto events = state_.get_tables().capabilities.list_outstanding_events(session_id);
  std::erase_if(streams_[session_id].answered_events, [&](const auto& answered) {
    const auto event = events.find(answered.first);
    if (event == events.end() || event->second != answered.second) return true;
    events.erase(event);
    return false;
  });
  return events;
}

uint64_t ProposalQueue::get_received_sequence(const Session& session) const {
  const auto entry = streams_.find(session.id);
  return std::max(session.accepted_request_sequence,
                  entry == streams_.end() ? 0 : entry->second.received_sequence);
}

bool ProposalQueue::has_queued_requests(SessionId session_id) const {
  const auto stream = streams_.find(session_id);
  return stream != streams_.end() && stream->second.queued_bytes > 0;
}

void ProposalQueue::release_held_requests(SessionId session_id) {
  std::vector<Step> steps = std::exchange(streams_[session_id].held_steps, {});
  for (const Step& step : steps) queued_cost_ += step.cost;
  steps_.insert(steps_.begin(), std::move_iterator(steps.begin()), std::move_iterator(steps.end()));
  has_due_steps_ |= !steps.empty();
}

void ProposalQueue::drop_held_requests(SessionId session_id) {
  for (const Step& step : std::exchange(streams_[session_id].held_steps, {})) uncharge_step(step);
}

void ProposalQueue::uncharge_step(const Step& step) {
  queued_bytes_ -= step.get_charged_bytes();
  const auto stream = streams_.find(step.requesting_session_id);
  if (stream == streams_.end()) return;
  stream->second.queued_bytes -= step.get_charged_bytes();
  if (step.is_unsequenced) --stream->second.unsequenced_count;
}

void ProposalQueue::remove_session(SessionId session_id) {
  drop_held_requests(session_id);
  streams_.erase(session_id);
}

void ProposalQueue::add_open_session(const SessionIdentity& identity) {
  proto::FileCommand command;
  *command.add_steps()->mutable_open_session() = identity;
  add_step(0, command);
}

void ProposalQueue::add_end_session(
    SessionId session_id, bool is_eviction,
    const google::protobuf::RepeatedField<InodeId>& synced_inode_ids, bool has_reported_uses) {
  if (std::exchange(streams_[session_id].is_ending, true)) return;
  drop_held_requests(session_id);
  end_deferral();
  proto::FileCommand::EndSession& end = ends_.emplace_back();
  end.set_session_id(session_id);
  end.set_is_eviction(is_eviction);
  end.set_has_reported_uses(has_reported_uses);
  *end.mutable_synced_inode_ids() = synced_inode_ids;
}

void ProposalQueue::add_transaction_step(const proto::FileCommand::Step& step) {
  proto::FileCommand command;
  *command.add_steps() = step;
  add_step(0, command);
}

void ProposalQueue::admit_stalled_waiter(TimePoint now) {
  const std::set<Ticket>& tickets = state_.get_tables().waiters.get_deferred_tickets();
  const Ticket ticket = tickets.empty() ? 0 : *tickets.begin();
  if (std::exchange(first_deferred_ticket_, ticket) != ticket) {
    forced_admission_time_ = now + kForcedAdmissionInterval;
  }
  if (ticket == 0 || now < forced_admission_time_) return;
  forced_admission_time_ = now + kForcedAdmissionInterval;
  proto::FileCommand::Step step;
  step.set_admitted_ticket(ticket);
  add_transaction_step(step);
}

bool ProposalQueue::is_full() const {
  return queued_bytes_ >= kMaxQueuedBytes || steps_.size() >= kMaxQueuedStepCount;
}

void ProposalQueue::add_step(SessionId requesting_session_id, const proto::FileCommand& command) {
  std::string bytes = command.SerializeAsString();
  const proto::SessionRequest& request = command.steps(0).request().request();
  const size_t sibling_count = std::min<size_t>(
      request.lookup().siblings().max_count() + request.grant_directories().inode_ids_size() +
          request.grant_directories().entries().max_count(),
      kMaxSiblingCount);
  const size_t orphan_count = std::ranges::count_if(
      request.release().items(),
      [&](const auto& item) { return state_.get_namespace().is_orphan(item.inode_id()); });
  const size_t erasure_cost = command.steps(0).erase_segments().work_limit() / kWorkPerCost;
  const proto::ByteRange& copied_range = request.copy().range();
  const size_t copy_cost = std::min((copied_range.end() - copied_range.begin()) / kSegmentSize,
                                    state_.get_limits().max_command_work / kWorkPerCost);
  const size_t declaration_cost = request.declared_inode_ids_size() / 4;
  const proto::QuotaChange& quota_change = command.steps(0).change_quotas();
  const size_t use_cost = command.steps(0).record_uses().uses_size() / 2;
  const size_t holder_cost =
      command.steps(0).log_holders().session_ids_size() / kLoggedHoldersPerCost;
  const size_t segment_cost = estimate_segment_cost(request.commit().extents());
  const size_t lock_cost =
      state_.get_tables().locks.get_held_locks(request.lock().inode_id()).size() / kLocksPerCost;
  size_t quota_cost = quota_change.finished_scans_size();
  for (const auto& group : quota_change.inherit().groups()) quota_cost += group.inode_ids_size();
  steps_.push_back({.requesting_session_id = requesting_session_id,
                    .cost = 1 + (bytes.size() / kBytesPerCost) + (sibling_count / 2) +
                            orphan_count + erasure_cost + copy_cost + (quota_cost / 2) +
                            declaration_cost + use_cost + holder_cost + segment_cost + lock_cost,
                    .bytes = std::move(bytes)});
  queued_bytes_ += steps_.back().get_charged_bytes();
  queued_cost_ += steps_.back().cost;
  has_due_steps_ |= !is_bare_declaration(request) || queued_cost_ >= get_max_batch_cost();
}

size_t ProposalQueue::get_max_proposed_cost() const {
  if (apply_duration_ <= 0s) return kInitialProposedCost;
  return std::clamp<size_t>(applied_cost_ * kMaxApplyDuration / apply_duration_, kMinProposedCost,
                            kMaxProposedCost);
}

bool ProposalQueue::can_propose_steps() const {
  return has_due_steps_ && proposed_cost_ < get_max_proposed_cost();
}

// An end follows the requests of its session.
bool ProposalQueue::can_propose_end(size_t end_index) const {
  return proposed_end_count_ == 0 && end_index < ends_.size() &&
         !has_queued_requests(ends_[end_index].session_id());
}

ProposalQueue::Batch ProposalQueue::build_batch(const LeaseTracker& leases,
                                                const ClusterConfig& config) const {
  Batch batch;
  proto::FileCommand header;
  header.set_format_version(kFormatVersion);
  header.set_has_other_shards(config.shard_count > 1);
  header.set_has_listing_scopes(true);
  header.set_max_outstanding_revokes(state_.get_limits().max_outstanding_revokes);
  for (size_t holder_count = 0; holder_count < state_.get_limits().max_ended_holders_per_command &&
                                can_propose_end(batch.end_count);) {
    const proto::FileCommand::EndSession& end = ends_[batch.end_count++];
    *header.add_steps()->mutable_end_session() = end;
    holder_count +=
        kSessionCostInHolders + state_.get_tables().capabilities.count_holders(end.session_id());
  }
  batch.command = header.SerializeAsString();
  while (can_propose_steps() && batch.step_count < steps_.size() &&
         batch.cost < get_max_batch_cost()) {
    const Step& step = steps_[batch.step_count++];
    batch.cost += step.cost;
    if (step.requesting_session_id == 0 ||
        leases.may_propose_requests(step.requesting_session_id)) {
      batch.command += step.bytes;
    } else {
      batch.held_step_indices.insert(batch.step_count - 1);
    }
  }
  batch.has_full_budget = !is_full_budget_proposed_;
  const uint64_t max_work = state_.get_limits().max_command_work;
  proto::FileCommand trailer;
  trailer.set_work_limit(batch.has_full_budget || batch.end_count > 0
                             ? max_work
                             : std::min(max_work, kMinCommandWork + (batch.cost * kWorkPerCost)));
  trailer.AppendToString(&batch.command);
  return batch;
}

void ProposalQueue::record_proposal(const Batch& batch, TimePoint now) {
  for (size_t index = 0; index < batch.step_count; ++index) {
    Step& step = steps_.front();
    queued_cost_ -= step.cost;
    const auto stream = batch.held_step_indices.contains(index)
                            ? streams_.find(step.requesting_session_id)
                            : streams_.end();
    if (stream == streams_.end() || stream->second.is_ending) {
      uncharge_step(step);
    } else {
      stream->second.held_steps.push_back(std::move(step));
    }
    steps_.pop_front();
  }
  has_due_steps_ &= !steps_.empty();
  if (batch.has_empty_command()) return;
  const auto next_end = ends_.begin() + static_cast<ptrdiff_t>(batch.end_count);
  proposals_.push_back({.ends = {ends_.begin(), next_end},
                        .cost = batch.cost,
                        .has_full_budget = batch.has_full_budget,
                        .time = now});
  ends_.erase(ends_.begin(), next_end);
  is_full_budget_proposed_ |= batch.has_full_budget;
  proposed_cost_ += batch.cost;
  proposed_end_count_ += batch.end_count;
}

// During a term, the applied commands are the proposed ones, in the same order.
void ProposalQueue::record_application(TimePoint now, Duration apply_duration) {
  if (proposals_.empty()) return;
  proposed_cost_ -= proposals_.front().cost;
  proposed_end_count_ -= proposals_.front().ends.size();
  if (proposals_.front().has_full_budget) is_full_budget_proposed_ = false;
  for (const proto::FileCommand::EndSession& end : proposals_.front().ends) {
    if (state_.get_tables().sessions.find(end.session_id()) != nullptr) ends_.push_back(end);
  }
  if (proposals_.front().ends.empty()) {
    if (applied_cost_ > kMaxProposedCost || apply_duration_ > kMaxApplyDuration) {
      applied_cost_ /= 2;
      apply_duration_ /= 2;
    }
    applied_cost_ += proposals_.front().cost;
    apply_duration_ += apply_duration;
  }
  mean_commit_duration_ += (now - proposals_.front().time - mean_commit_duration_) / 8;
  proposals_.pop_front();
}

Duration ProposalQueue::get_batching_delay(TimePoint now) const {
  if (proposals_.empty() || proposals_.back().cost >= get_max_batch_cost()) return {};
  // The mean lags behind a burst, and is 0 at the start of a term.
  const Duration commit_duration = std::max(mean_commit_duration_, now - proposals_.front().time);
  const bool has_many_sessions =
      state_.get_tables().sessions.get_sessions().size() >= kBusySessionCount;
  const Duration congestion_delay = std::clamp<Duration>(
      (commit_duration - (has_many_sessions ? kBusyCommitDuration : kCongestedCommitDuration)) / 2,
      0s, kMaxCongestionDelay);
  const Duration delay = proposals_.back().time + congestion_delay +
                         std::min(mean_commit_duration_ / 6, kMaxBatchingDelay) - now;
  return delay < kMinBatchingDelay ? Duration() : delay;
}

}  // namespace capfs::files
