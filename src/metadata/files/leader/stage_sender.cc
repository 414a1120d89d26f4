#include "metadata/files/leader/stage_sender.h"

#include "metadata/files/state_machine/capability_arbiter.h"
#include "protocol/limits.h"

namespace capfs::files {
namespace {

constexpr size_t kMaxFlushCount = 64;
constexpr size_t kMaxFlushExtentCount = 16384;
constexpr size_t kMaxSegmentsPerRound = 256;
constexpr size_t kTargetGrantBytes = 4 * kKiB;
// The pause after a round. It bounds a shard's grants at 5,000 per second.
constexpr Duration kPausePerGrant = 200us;
constexpr Duration kMinPause = 2ms;
constexpr Duration kDeferralDelay = 100ms;

// Returns the revoke of a writer that has suspended its writes and has more of them to commit.
std::optional<OutstandingRevoke> find_suspending_revoke(const CapabilityTable& capabilities,
                                                        SessionId writer_id, InodeId inode_id) {
  const std::optional<Holder> writer = capabilities.find_holder(writer_id, inode_id);
  if (!writer || !writer->revoke || writer->revoke->final_size == 0 ||
      capabilities.find_intent(writer_id, inode_id) == nullptr) {
    return std::nullopt;
  }
  return writer->revoke;
}

}  // namespace

StageSender::StageSender(ReplicaContext& context, const FileState& state,
                         const SessionLeader& leader)
    : context_(context),
      state_(state),
      leader_(leader),
      grant_count_(context.get_metrics().add_counter(
          "capfs_shard_stage_grants_total", "Messages with extents for readers that await a flush",
          {{"shard", std::to_string(context.get_shard_id())}})),
      inodes_scheduled_(context.get_loop()) {
  for (const auto& [ticket, waiter] : state.get_tables().waiters.get_waiters())
    schedule_waiter(waiter);
  tasks_.spawn(run_rounds());
}

void StageSender::schedule_waiter(const Waiter& waiter) {
  if (!waiter.request.acquire().accepts_stage()) return;
  scheduled_inode_ids_.insert(waiter.request.acquire().inode_id());
  inodes_scheduled_.notify_all();
}

void StageSender::restart_stages(SessionId session_id) {
  const WaitQueue& waiters = state_.get_tables().waiters;
  for (const Ticket ticket : waiters.list_tickets(session_id)) {
    for (auto& [inode_id, flush] : flushes_) flush.receivers.erase(ticket);
    schedule_waiter(waiters.get_waiters().at(ticket));
  }
}

void StageSender::handle_effects(const CommandEffects& effects) {
  if (effects.staged_inode_ids.empty()) return;
  scheduled_inode_ids_.insert(effects.staged_inode_ids.begin(), effects.staged_inode_ids.end());
  inodes_scheduled_.notify_all();
}

Task<> StageSender::run_rounds() {
  while (true) {
    while (scheduled_inode_ids_.empty() && deferred_inode_ids_.empty())
      co_await inodes_scheduled_.wait();
    if (scheduled_inode_ids_.empty()) co_await inodes_scheduled_.wait_for(kDeferralDelay);
    scheduled_inode_ids_.merge(std::exchange(deferred_inode_ids_, {}));
    size_t grant_count = 0;
    std::ignore = co_await context_.run_with_store([&] {
      forget_finished_flushes();
      for (const InodeId inode_id : std::exchange(scheduled_inode_ids_, {})) {
        grant_count += send_grants(inode_id);
      }
    });
    grant_count_.Increment(static_cast<double>(grant_count));
    co_await sleep_for(context_.get_loop(),
                       std::max<Duration>(kMinPause, grant_count * kPausePerGrant));
  }
}

void StageSender::forget_finished_flushes() {
  std::erase_if(flushes_, [&](const auto& entry) {
    const auto [writer_id, event_sequence] = entry.second.revoke_id;
    const auto revoke =
        find_suspending_revoke(state_.get_tables().capabilities, writer_id, entry.first);
    return !revoke || revoke->event_sequence != event_sequence;
  });
}

size_t StageSender::send_grants(InodeId inode_id) {
  const FileTables& tables = state_.get_tables();
  const SessionId writer_id = find_buffering_session(tables.capabilities, inode_id);
  const auto revoke = find_suspending_revoke(tables.capabilities, writer_id, inode_id);
  if (!revoke) return 0;
  if (flushes_.size() >= kMaxFlushCount && !flushes_.contains(inode_id)) return 0;
  Result<proto::Attributes> inode = state_.get_namespace().get_inode(inode_id);
  if (!inode || !inode->incomplete_ranges().empty()) return 0;

  Flush& flush = flushes_[inode_id];
  flush.revoke_id = {writer_id, revoke->event_sequence};
  bool has_remainder =
      collect_segments(*inode, *tables.capabilities.find_intent(writer_id, inode_id), flush);
  proto::StageGrant grant;
  proto::Attributes& attributes = *grant.mutable_attributes();
  attributes.set_inode_id(inode_id);
  attributes.set_size(revoke->final_size);
  attributes.set_allocated_bytes(revoke->final_size);
  *attributes.mutable_modification_time() = inode->modification_time();

  size_t grant_count = 0;
  for (const Ticket ticket : tables.waiters.find_leading_readers(inode_id)) {
    const Waiter& waiter = tables.waiters.get_waiters().at(ticket);
    const std::optional<ConnectionId> connection_id = leader_.find_connection(waiter.session_id);
    if (!waiter.request.acquire().accepts_stage()) continue;
    if (!connection_id) {
      deferred_inode_ids_.insert(inode_id);
      continue;
    }
    // The previous connection may have lost grants.
    Receiver& receiver = flush.receivers[ticket];
    if (receiver.connection_id != *connection_id) receiver = {*connection_id};
    size_t& sent_count = receiver.sent_segment_count;
    size_t end_index = sent_count;
    grant.clear_segments();
    for (size_t size = 0; end_index < flush.segments.size() && size < kTargetGrantBytes;) {
      size += (*grant.add_segments() = flush.segments[end_index++]).ByteSizeLong();
    }
    grant.set_session_id(waiter.session_id);
    grant.set_request_sequence(waiter.request.sequence());
    if (grant.segments().empty() || !context_.get_endpoint().send(*connection_id, grant)) continue;
    ++grant_count;
    sent_count = end_index;
    has_remainder |= sent_count < flush.segments.size();
  }
  if (has_remainder) scheduled_inode_ids_.insert(inode_id);
  return grant_count;
}

bool StageSender::collect_segments(const proto::Attributes& inode, const RangeSet& intent,
                                   Flush& flush) const {
  RangeSet indices;
  indices.add(0, divide_rounding_up(inode.size(), kSegmentSize));
  // Whole segments are left out, because a later step may compact one into a new chunk.
  for (const proto::ByteRange& range : intent.serialize()) {
    indices.remove(range.begin() / kSegmentSize, ((range.end() - 1) / kSegmentSize) + 1);
  }
  for (const proto::ByteRange& range : flush.scanned_segment_indices.serialize()) {
    indices.remove(range.begin(), range.end());
  }
  size_t segment_count = 0;
  for (const proto::ByteRange& range : indices.serialize()) {
    if (flush.extent_count >= kMaxFlushExtentCount) break;
    uint64_t end_index = range.end();
    const auto add_segment = [&](uint64_t segment_index, const proto::ExtentPage& stored) {
      proto::ExtentPage segment;
      for (const proto::Extent& extent : stored.extents()) {
        if (extent.has_chunk()) *segment.add_extents() = extent;
      }
      flush.extent_count += segment.extents_size();
      if (!segment.extents().empty()) flush.segments.push_back(std::move(segment));
      if (++segment_count < kMaxSegmentsPerRound) return true;
      end_index = segment_index + 1;
      return false;
    };
    state_.get_namespace().scan_segments(inode.inode_id(), range.begin(), range.end(), add_segment);
    flush.scanned_segment_indices.add(range.begin(), end_index);
    if (segment_count == kMaxSegmentsPerRound) return true;
  }
  return false;
}

}  // namespace capfs::files
