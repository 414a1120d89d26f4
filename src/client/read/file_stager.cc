#include "client/read/file_stager.h"

#include "client/read/cached_extent.h"
#include "protocol/limits.h"

namespace capfs {
namespace {

// For a cancellation, a close, and cache space that another file frees.
constexpr Duration kPollInterval = 100ms;
// Staging ends this long after the grant or the last sequential read.
constexpr Duration kIdleTimeout = 2s;
// After the grant, the bytes fetched for each byte that the application reads in sequence.
constexpr uint64_t kFetchedBytesPerReadByte = 4;
// The kernel splits a large read into concurrent requests, which may arrive out of order.
constexpr uint64_t kMaxReorderedReadCount = 4;
constexpr size_t kStripeBatchSize = 3;

Task<> restart_stages(Session* session) {
  if (!co_await session->wait_for_lease()) co_return;
  std::ignore =
      co_await session->query<proto::RestartStagesResponse>(proto::RestartStagesRequest());
}

}  // namespace

FileStager::FileStager(EventLoop& loop, RpcEndpoint& endpoint, InodeTable& inodes,
                       SubscriptionTable& subscriptions, MetadataFetcher& metadata,
                       FileReader& reader, Cache& cache, StripeTable* stripes, Metrics& metrics,
                       const ClientOptions& options)
    : loop_(loop),
      inodes_(inodes),
      subscriptions_(subscriptions),
      metadata_(metadata),
      reader_(reader),
      cache_(cache),
      stripes_(stripes),
      staged_file_count_(metrics.add_counter("capfs_client_staged_files_total",
                                             "Flushes during which an open began to fetch")),
      staged_byte_count_(metrics.add_counter("capfs_client_staged_bytes_total",
                                             "Bytes fetched while an open waited for a flush")),
      window_bytes_(loop, options.read_ahead_bytes),
      small_file_window_bytes_(loop, options.read_ahead_bytes),
      max_unread_bytes_(compute_max_unread_bytes(options)),
      unread_bytes_(loop, max_unread_bytes_) {
  endpoint.register_message_handler<proto::StageGrant>(
      {Role::kServer},
      [this](const RequestContext&, const proto::StageGrant& grant) { handle_grant(grant); });
}

Task<Result<std::shared_ptr<WaitingOpen>>> FileStager::acquire_for_open(
    InodePointer inode, Opener opener, OperationProtection* protection) {
  if (inode->can_use(kSharedBits)) co_return nullptr;
  const auto open = std::make_shared<WaitingOpen>(
      opener.get_program_name ? opener.get_program_name() : "", std::move(opener.is_cancelled));
  std::erase_if(inode->stage.opens, [](const auto& other) { return other.expired(); });
  open->is_scan = policy_.should_stage(open->program_name);
  if (open->is_scan || stripes_ != nullptr) inode->stage.opens.push_back(open);
  if (open->is_scan && inode->attributes.write_once_state() == proto::Attributes::OPEN)
    subscriptions_.subscribe_for_open(inode->id, open);
  CAPFS_CO_RETURN_IF_ERROR(co_await acquire_bits(inode, kSharedBits, protection));
  if (open->is_waiting()) policy_.record_open(open, *inode);
  open->has_returned = true;
  co_return open;
}

void FileStager::record_read(CachedInode& inode, uint64_t offset, uint32_t size) {
  if (inode.stage.usage) inode.stage.usage->read_bytes += size;
  const auto entry = stages_.find(inode.id);
  if (entry == stages_.end()) return;
  Stage& stage = *entry->second;
  // A copy that skips a hole is still sequential.
  const auto next_unread = stage.unread_segments.begin();
  const uint64_t expected_offset = std::max(
      stage.read_offset, next_unread == stage.unread_segments.end() ? 0 : next_unread->first);
  if (offset > expected_offset + (kMaxReorderedReadCount * size)) return;
  stage.read_offset = std::max(stage.read_offset, offset + size);
  stage.sequential_bytes += size;
  stage.last_use_time = loop_.get_time();
  stage.unread_segments.erase(next_unread, stage.unread_segments.lower_bound(stage.read_offset));
  stage.changed.notify_all();
}

void FileStager::handle_lease_lapse(ShardId shard_id) {
  for (const auto& [inode_id, stage] : stages_) {
    if (get_shard_id(inode_id) == shard_id) stage->token.get_inode().drop_stage_bit();
  }
  for (const InodePointer& inode : inodes_.list_inodes()) {
    if (get_shard_id(inode->id) != shard_id || !inode->stage.has_waiting_open()) continue;
    tasks_.spawn(restart_stages(&inode->session));
    break;
  }
}

void FileStager::handle_grant(const proto::StageGrant& grant) {
  const InodePointer inode = inodes_.find_inode(grant.attributes().inode_id());
  if (!inode || !inode->can_stage() || has_bits(inode->held_bits, kRead)) return;
  // A grant for an earlier request may name the chunks of an earlier version.
  if (!inode->session.is_request_pending(grant.session_id(), grant.request_sequence())) return;
  inode->held_bits |= kStage;
  inode->stage.attributes = std::make_unique<proto::Attributes>(grant.attributes());
  std::shared_ptr<Stage>& stage = stages_[inode->id];
  const bool is_new = !stage || stage->token.is_stale();
  if (is_new) {
    if (inode->stage.has_scanning_reader()) staged_file_count_.Increment();
    stage = std::make_shared<Stage>(FillToken::issue(inode, kStage).value(), Condition(loop_));
  }
  for (const proto::ExtentPage& segment : grant.segments()) {
    for (const proto::Extent& extent : segment.extents()) {
      inode->stage.extents.overlay(extent);
      stage->pending_offsets.insert(extent.offset() / kSegmentSize * kSegmentSize);
    }
  }
  inode->changed.notify_all();
  stage->changed.notify_all();
  if (is_new) tasks_.spawn(run_stage(stage));
}

Task<> FileStager::run_stage(std::shared_ptr<Stage> stage) {
  const FillToken& token = stage->token;
  CachedInode& inode = token.get_inode();
  Semaphore& window_bytes = inode.get_content_attributes().size() <= kMaxSmallFileSize
                                ? small_file_window_bytes_
                                : window_bytes_;
  while (true) {
    Semaphore::Permit permit = co_await window_bytes.acquire(kSegmentSize);
    // A chunk that does not reach the disk would have to be fetched again.
    co_await cache_.wait_for_write_capacity();
    if (token.is_stale()) break;
    if (!inode.stage.has_scanning_reader()) {
      if (!has_bits(inode.held_bits, kStage) || !inode.stage.has_waiting_open()) break;
      permit.reset();
      co_await fetch_stripe_segments(stage);
      continue;
    }
    if (has_bits(inode.held_bits, kStage)) stage->last_use_time = loop_.get_time();
    if (loop_.get_time() > stage->last_use_time + kIdleTimeout) break;
    Semaphore::Permit cache_space =
        can_fetch(*stage) ? unread_bytes_.try_acquire(kSegmentSize) : nullptr;
    if (!cache_space) {
      permit.reset();
      co_await stage->changed.wait_for(kPollInterval);
      continue;
    }
    const std::optional<uint64_t> offset = take_next_offset(*stage);
    if (!offset) break;
    if (*offset < stage->read_offset) continue;
    std::vector<proto::Extent> extents = co_await find_missing_extents(token, *offset);
    if (extents.empty()) continue;
    UnreadSegment& segment = stage->unread_segments[*offset];
    segment.cache_space = std::move(cache_space);
    for (const proto::Extent& extent : extents)
      segment.unread_marks.push_back(mark_as_unread(cache_, extent));
    tasks_.spawn(fetch_segment(stage, *offset, std::move(extents), std::move(permit)));
    reader_.start_early_fetches(token);
  }
  const auto entry = stages_.find(inode.id);
  if (entry == stages_.end() || entry->second != stage) co_return;
  stages_.erase(entry);
  inode.drop_stage_bit();
  inode.stage.clear_content();
}

Task<> FileStager::fetch_stripe_segments(std::shared_ptr<Stage> stage) {
  const std::vector<uint64_t> offsets = stripes_->select_staged_offsets(
      stage->token.get_inode(), stage->pending_offsets, kStripeBatchSize);
  if (offsets.empty()) co_await stage->changed.wait_for(kPollInterval);
  std::vector<Task<>> fetches;
  for (const uint64_t offset : offsets) {
    stage->pending_offsets.erase(offset);
    std::vector<proto::Extent> extents = co_await find_missing_extents(stage->token, offset);
    if (!extents.empty())
      fetches.push_back(fetch_segment(stage, offset, std::move(extents), nullptr));
  }
  co_await wait_for_all(loop_, std::move(fetches));
}

bool FileStager::can_fetch(const Stage& stage) const {
  // A full or broken disk, or other files, may leave less space than the cache's size.
  if (!stage.unread_segments.empty()) {
    const auto& extent = stage.unread_segments.begin()->second.first_extent;
    if (extent && !is_cached(cache_, *extent)) return false;
  }
  if (has_bits(stage.token.get_inode().held_bits, kStage)) {
    // A segment that was committed early must outlast the fetches of all those before it.
    return !stage.pending_offsets.empty() && *stage.pending_offsets.begin() < max_unread_bytes_;
  }
  return stage.bytes_after_grant < kFetchedBytesPerReadByte * stage.sequential_bytes;
}

std::optional<uint64_t> FileStager::take_next_offset(Stage& stage) {
  const CachedInode& inode = stage.token.get_inode();
  if (has_bits(inode.held_bits, kStage)) {
    return stage.pending_offsets.extract(stage.pending_offsets.begin()).value();
  }
  stage.bytes_after_grant += kSegmentSize;
  while (stage.map_offset < inode.attributes.size()) {
    const uint64_t offset = std::exchange(stage.map_offset, stage.map_offset + kSegmentSize);
    if (stage.pending_offsets.erase(offset) > 0 ||
        inode.stage.extents.find_extents(offset, stage.map_offset).empty()) {
      return offset;
    }
  }
  return std::nullopt;
}

Task<std::vector<proto::Extent>> FileStager::find_missing_extents(FillToken token,
                                                                  uint64_t offset) {
  const uint64_t end = offset + kSegmentSize;
  std::vector<proto::Extent> extents = token.get_inode().stage.extents.find_extents(offset, end);
  if (extents.empty()) {
    extents = (co_await metadata_.find_extents(token, offset, end)).value_or(extents);
  }
  std::erase_if(extents, [this](const proto::Extent& extent) { return is_cached(cache_, extent); });
  co_return extents;
}

Task<> FileStager::fetch_segment(std::shared_ptr<Stage> stage, uint64_t offset,
                                 std::vector<proto::Extent> extents,
                                 [[maybe_unused]] Semaphore::Permit permit) {
  if (!co_await reader_.prefetch_extents(stage->token, extents)) co_return;
  if (const auto entry = stage->unread_segments.find(offset);
      entry != stage->unread_segments.end()) {
    entry->second.first_extent = extents.front();
  }
  if (!has_bits(stage->token.get_inode().held_bits, kStage)) co_return;
  for (const proto::Extent& extent : extents) staged_byte_count_.Increment(extent.length());
}

}  // namespace capfs
