#include "client/write/flusher.h"

#include <spdlog/spdlog.h>

#include <set>

#include "client/chunk_io/transfer_window.h"
#include "client/write/commit.h"
#include "protocol/file_time.h"
#include "protocol/limits.h"

namespace capfs {
namespace {

constexpr size_t kMaxConcurrentSegments = 16;
// For each shard. It retains a reply, with the file's extended attributes, until a later request
// acknowledges it, and evicts a session whose retained replies are above a limit.
constexpr uint64_t kMaxUnansweredCommits = 1024;
// A commit is closed at this size. One more segment still fits in kMaxRequestBytes.
constexpr size_t kTargetCommitBytes = kMaxRequestBytes * 3 / 4;
// A shard applies a commit in one step, which takes about 35 us for each segment.
constexpr size_t kMaxCommitSegments = 1024;
constexpr size_t kExtentFramingBytes = 4;
// Readers lag behind the writer by one step, and each step costs a message to each of them.
constexpr int kElapsedTimePerStepInterval = 16;
constexpr int kMaxStepIntervalFactor = 12;
constexpr Duration kCompactionTimeout = 60s;
constexpr Duration kCompactionRetryDelay = 1s;
constexpr Duration kStallReportInterval = 5s;
// The fetched, the concatenated and the compressed bytes of a segment, and a margin.
constexpr uint64_t kBytesPerCompaction = 8 * kSegmentSize;

proto::Extent make_extent(uint64_t begin, uint64_t end, const DirtyChunk& chunk,
                          uint32_t chunk_offset) {
  proto::Extent extent;
  extent.set_offset(begin);
  extent.set_length(static_cast<uint32_t>(end - begin));
  if (chunk.reference) {
    *extent.mutable_chunk() = *chunk.reference;
    extent.set_chunk_offset(chunk_offset);
    return extent;
  }
  for (const Buffer& part : chunk.content.get_parts(chunk_offset, chunk_offset + end - begin)) {
    extent.mutable_inline_data()->append(part.get_view());
  }
  return extent;
}

void add_affected_range(uint64_t begin, uint64_t end, uint64_t committed_size, RangeSet& ranges) {
  const auto [affected_begin, affected_end] = get_affected_range(begin, end, committed_size);
  ranges.add(affected_begin, affected_end);
}

// Returns the intent that remains once all buffered writes are committed. Withdrawing that of a
// waiting write would make it ask again, unless a revoke has already stopped it.
RangeSet get_retained_intent(const CachedInode& inode) {
  RangeSet intent = inode.writes.mapped_ranges;
  if (!has_bits(inode.suspended_bits, kWrite)) {
    for (const auto& [begin, end] : inode.awaited_intents) intent.add(begin, end);
  }
  return intent;
}

Task<> record_unsaved_writes(Task<Result<void>> flush, Result<void>* result) {
  Result<void> flush_result = co_await flush;
  if (!flush_result && !has_error(flush_result, ErrorCode::kLostWrite))
    *result = std::move(flush_result);
}

Task<> hold_lock_until_reply(Semaphore::Permit lock, Task<Result<proto::OperationReply>> reply,
                             InodePointer /*inode*/,
                             Promise<std::optional<Result<proto::OperationReply>>> outcome) {
  outcome.set_value(co_await reply);
  lock.reset();
}

// Fails other clients' calls on `inode` while its compaction reaches no data server. A saturated
// link has the same symptoms, so the session and its buffered writes must survive.
Task<> report_stalled_fetch(EventLoop* loop, ChunkUploader* uploader, InodePointer inode) {
  const std::shared_ptr<void> fetch_guard = uploader->track_compaction_fetch();
  while (true) {
    co_await sleep_for(*loop, kStallReportInterval);
    if (!uploader->is_fetch_stalled() || !has_bits(inode->suspended_bits, kWrite)) continue;
    proto::SessionRequest request;
    request.mutable_report_no_space()->set_inode_id(inode->id);
    request.mutable_report_no_space()->set_has_unreadable_source(true);
    inode->session.post(std::move(request));
  }
}

}  // namespace

Flusher::Flusher(EventLoop& loop, InodeTable& inodes, ChunkUploader& uploader,
                 ChunkAnnouncer& announcer, FileReader& reader, MetadataFetcher& metadata,
                 DirtyMemory& memory, Metrics& metrics, const ClientOptions& options)
    : loop_(loop),
      inodes_(inodes),
      uploader_(uploader),
      announcer_(announcer),
      reader_(reader),
      metadata_(metadata),
      memory_(memory),
      options_(options),
      compaction_count_(metrics.add_counter("capfs_client_compactions_total",
                                            "Fragmented segments rewritten as one chunk")),
      compaction_slots_(loop,
                        std::max<uint64_t>(options.dirty_memory_bytes / kBytesPerCompaction, 1)) {}

Result<void> Flusher::Flush::check_session() const {
  if (inode->session.get_generation() == session_generation) return {};
  return make_error(ErrorCode::kLostWrite, "the session ended during the flush of inode_id={}",
                    inode->id);
}

bool Flusher::can_be_inline(size_t size) const {
  return size <= std::min<size_t>(options_.inline_data_bytes, kMaxSegmentInlineBytes);
}

void Flusher::seal_segment(CachedInode& inode, uint64_t segment_index, uint64_t min_bytes) {
  std::shared_ptr<DirtyChunk> chunk =
      inode.writes.dirty_data.seal_segment(segment_index, min_bytes, memory_);
  if (!chunk) return;
  chunk->is_inline = can_be_inline(chunk->size);
  if (!chunk->is_inline) announcer_.record_segment(inode, segment_index);
  if (!chunk->is_inline) uploader_.start_upload(inode.session, std::move(chunk), inode.get_size());
}

void Flusher::upload_last_segment(CachedInode& inode) {
  const DirtyData& dirty_data = inode.writes.dirty_data;
  if (!inode.writes.is_new_file || dirty_data.empty() || inode.get_size() > kMaxSmallFileSize)
    return;
  const uint64_t segment_index = (dirty_data.get_end_offset() - 1) / kSegmentSize;
  // Repeated queries must not split a segment into many chunks.
  const bool has_chunk = inode.attributes.size() > segment_index * kSegmentSize ||
                         std::ranges::any_of(dirty_data.find_segment_pieces(segment_index),
                                             [](const DirtyData::Piece& piece) {
                                               return piece.value.chunk != nullptr;
                                             });
  if (!has_chunk) seal_segment(inode, segment_index, uint64_t{options_.inline_data_bytes} + 1);
}

Task<Result<void>> Flusher::flush(InodePointer inode) {
  Flush flush{inode, inode->session.get_generation()};
  if (!has_bits(inode->held_bits, kWrite)) co_return Result<void>();
  const auto lock = co_await inode->flush_lock.acquire();
  CAPFS_CO_RETURN_IF_ERROR(flush.check_session());
  const WriteState& writes = inode->writes;
  if (writes.dirty_data.empty() && writes.sent_intent == get_retained_intent(*inode)) {
    co_return Result<void>();
  }

  std::vector<SegmentCommit> segments;
  for (const uint64_t segment_index : writes.dirty_data.list_segments()) {
    seal_segment(*inode, segment_index, 1);
    segments.push_back({.segment_index = segment_index,
                        .pieces = writes.dirty_data.find_segment_pieces(segment_index)});
  }
  flush.next_step_time = loop_.get_time() + options_.flush_step_interval;
  flush.remaining_segment_count = segments.size();
  std::span<SegmentCommit> remaining = segments;
  do {
    const size_t segment_count = co_await wait_for_step(&flush, remaining);
    CAPFS_CO_RETURN_IF_ERROR(co_await commit_step(&flush, remaining.first(segment_count)));
    remaining = remaining.subspan(segment_count);
  } while (!remaining.empty());
  inode->writes.compaction_deadline.reset();
  co_return Result<void>();
}

Task<bool> Flusher::upload_writes(InodePointer inode) {
  const Flush flush{inode, inode->session.get_generation()};
  const DirtyData& dirty_data = inode->writes.dirty_data;
  for (const uint64_t index : dirty_data.list_segments()) seal_segment(*inode, index, 1);
  // A strong reference would keep the upload of a truncated chunk running.
  std::vector<std::weak_ptr<DirtyChunk>> chunks;
  for (const DirtyData::Piece& piece : dirty_data.find_pieces(0, kUnboundedEnd)) {
    chunks.push_back(piece.value.chunk);
  }
  while (flush.check_session() && !uploader_.is_out_of_space()) {
    while (!chunks.empty() &&
           (chunks.back().expired() || chunks.back().lock()->is_ready_to_commit())) {
      chunks.pop_back();
    }
    if (chunks.empty()) co_return true;
    co_await uploader_.wait_for_progress();
  }
  co_return false;
}

Task<size_t> Flusher::wait_for_step(Flush* flush, std::span<SegmentCommit> segments) {
  const CachedInode& inode = *flush->inode;
  const auto is_durable = [](const SegmentCommit& segment) {
    return std::ranges::all_of(segment.pieces, [](const DirtyData::Piece& piece) {
      return piece.value.chunk->is_ready_to_commit();
    });
  };
  auto durable_end = segments.begin();
  // commit_step() reports the failures.
  while (flush->check_session() && !uploader_.is_out_of_space()) {
    const TimePoint now = loop_.get_time();
    const bool is_due = inode.writes.is_content_final && now >= flush->next_step_time;
    durable_end = is_due ? std::partition(durable_end, segments.end(), is_durable)
                         : std::find_if_not(durable_end, segments.end(), is_durable);
    if (durable_end == segments.end()) break;
    // A first step without segments lets readers stage what earlier flushes have committed.
    const bool has_earlier_data =
        !flush->first_step_time && inode.attributes.allocated_bytes() > kSegmentSize;
    if (is_due && (durable_end != segments.begin() || has_earlier_data)) {
      flush->first_step_time = flush->first_step_time.value_or(now);
      flush->next_step_time =
          now + std::clamp((now - *flush->first_step_time) / kElapsedTimePerStepInterval,
                           options_.flush_step_interval,
                           kMaxStepIntervalFactor * options_.flush_step_interval);
      co_return durable_end - segments.begin();
    }
    co_await uploader_.wait_for_progress();
  }
  // The space for the other segments may come only after the repair that waits for these.
  // The commit also lets `capfs usage` count the closed file that has filled the servers.
  if (uploader_.is_out_of_space() &&
      (inode.session.has_awaited_chunks() || inode.handle_count == 0)) {
    durable_end = std::partition(durable_end, segments.end(), is_durable);
    if (durable_end != segments.begin()) co_return durable_end - segments.begin();
  }
  co_return segments.size();
}

Task<Result<void>> Flusher::commit_step(const Flush* flush, std::span<SegmentCommit> segments) {
  for (size_t begin = 0; begin < segments.size(); begin += kMaxConcurrentSegments) {
    const auto group =
        segments.subspan(begin, std::min(kMaxConcurrentSegments, segments.size() - begin));
    std::vector<Task<>> preparations;
    for (SegmentCommit& segment : group) preparations.push_back(prepare_segment(flush, &segment));
    co_await wait_for_all(loop_, std::move(preparations));
    for (const SegmentCommit& segment : group) CAPFS_CO_RETURN_IF_ERROR(segment.result);
  }

  std::span<SegmentCommit> remaining = segments;
  do {
    size_t segment_count = 0;
    const size_t max_segment_count = std::min(remaining.size(), kMaxCommitSegments);
    for (size_t byte_count = 0;
         segment_count < max_segment_count && byte_count < kTargetCommitBytes; ++segment_count) {
      for (const proto::Extent& extent : remaining[segment_count].extents) {
        byte_count += extent.ByteSizeLong() + kExtentFramingBytes;
      }
    }
    CAPFS_CO_RETURN_IF_ERROR(co_await commit_segments(flush, remaining.first(segment_count)));
    remaining = remaining.subspan(segment_count);
  } while (!remaining.empty());
  co_return Result<void>();
}

Task<Result<void>> Flusher::flush_files(std::vector<InodePointer> files) {
  Result<void> result;
  std::vector<Task<>> flushes;
  flushes.reserve(files.size());
  for (InodePointer& file : files)
    flushes.push_back(record_unsaved_writes(flush(std::move(file)), &result));
  co_await wait_for_all(loop_, std::move(flushes));
  co_return result;
}

Task<> Flusher::prepare_segment(const Flush* flush, SegmentCommit* segment) {
  segment->result = co_await build_extents(flush, segment);
}

Task<bool> Flusher::check_unreachable(const Flush* flush) {
  const auto is_closed = [&] { return flush->inode->handle_count == 0; };
  if (!flush->is_file_unreachable && flush->inode->attributes.link_count() == 0 && is_closed() &&
      !co_await query_other_pins(flush->inode)) {
    flush->is_file_unreachable = is_closed();
  }
  co_return flush->is_file_unreachable;
}

Task<Result<void>> Flusher::wait_for_chunk(const Flush* flush, DirtyChunk* chunk) {
  while (!chunk->is_ready_to_commit()) {
    CAPFS_CO_RETURN_IF_ERROR(flush->check_session());
    if (!uploader_.is_out_of_space()) {
      co_await uploader_.wait_for_progress();
    } else if (co_await check_unreachable(flush)) {
      // Writes that nobody can read must not keep the servers full.
      chunk->is_lost = true;
    } else {
      co_return make_error(ErrorCode::kNoSpace, "the data servers have no space for inode_id={}",
                           flush->inode->id);
    }
  }
  co_return flush->check_session();
}

Task<Result<void>> Flusher::build_extents(const Flush* flush, SegmentCommit* segment) {
  const CachedInode& inode = *flush->inode;
  for (const auto& [begin, end, piece] : segment->pieces) {
    CAPFS_CO_RETURN_IF_ERROR(co_await wait_for_chunk(flush, piece.chunk.get()));
    if (piece.chunk->is_lost) {
      add_affected_range(begin, end, inode.attributes.size(), segment->lost_ranges);
    } else {
      segment->extents.push_back(make_extent(begin, end, *piece.chunk, piece.chunk_offset));
    }
  }
  while (true) {
    const Result<void> result = co_await compact_if_needed(flush, segment);
    CAPFS_CO_RETURN_IF_ERROR(flush->check_session());
    if (result || has_error(result, ErrorCode::kNoSpace)) co_return result;
    if (has_error(result, ErrorCode::kStaleFill)) continue;
    if (co_await check_unreachable(flush)) break;
    // Every replica may fail its reads for some time.
    co_await sleep_for(loop_, kCompactionRetryDelay);
    CAPFS_CO_RETURN_IF_ERROR(flush->check_session());
    std::optional<TimePoint>& deadline = flush->inode->writes.compaction_deadline;
    deadline = deadline.value_or(loop_.get_time() + kCompactionTimeout);
    if (loop_.get_time() >= *deadline) {
      co_return make_error(ErrorCode::kIoError,
                           "cannot compact segment_index={} of inode_id={}: {}",
                           segment->segment_index, inode.id, result.error().format());
    }
  }

  for (const DirtyData::Piece& piece : segment->pieces) {
    add_affected_range(piece.begin, piece.end, inode.attributes.size(), segment->lost_ranges);
  }
  segment->extents.clear();
  co_return Result<void>();
}

Task<Result<void>> Flusher::compact_if_needed(const Flush* flush, SegmentCommit* segment) {
  if (!segment->must_compact &&
      (segment->extents.empty() || segment->extents.front().length() == kSegmentSize)) {
    co_return Result<void>();
  }
  const uint64_t segment_begin = segment->segment_index * kSegmentSize;
  const uint64_t segment_end = segment_begin + kSegmentSize;
  CAPFS_CO_ASSIGN_OR_RETURN(const FillToken token, FillToken::issue_for_flush(flush->inode));
  CAPFS_CO_ASSIGN_OR_RETURN(const auto committed_extents,
                            co_await metadata_.find_extents(token, segment_begin, segment_end));
  ExtentMap merged;
  for (const proto::Extent& extent : committed_extents) merged.overlay(extent);
  for (const proto::Extent& extent : segment->extents) merged.overlay(extent);
  if (segment->must_compact ? committed_extents.empty()
                            : merged.is_segment_within_limits(segment->segment_index)) {
    co_return Result<void>();
  }

  std::optional<TaskScope> fetch_monitor;
  fetch_monitor.emplace().spawn(report_stalled_fetch(&loop_, &uploader_, flush->inode));
  const Semaphore::Permit slot = co_await compaction_slots_.acquire();
  CAPFS_CO_RETURN_IF_ERROR(token.check());
  std::vector<proto::Extent> extents = merged.find_extents(segment_begin, segment_end);
  const uint64_t begin = extents.front().offset();
  const uint64_t end = extents.back().offset() + extents.back().length();
  ByteMap bytes;
  CAPFS_CO_RETURN_IF_ERROR(co_await reader_.fetch_extents(token, std::move(extents), &bytes));
  fetch_monitor.reset();
  const auto chunk = std::make_shared<DirtyChunk>();
  chunk->size = static_cast<uint32_t>(end - begin);
  chunk->content.overlay(0, bytes, begin, end);
  bytes.clear();
  uploader_.start_upload(flush->inode->session, chunk, flush->inode->get_size());
  CAPFS_CO_RETURN_IF_ERROR(co_await wait_for_chunk(flush, chunk.get()));
  if (chunk->is_lost) co_return make_error(ErrorCode::kLostWrite, "the compacted chunk is lost");
  compaction_count_.Increment();
  segment->extents = {make_extent(begin, end, *chunk, 0)};
  segment->compacted_chunk = chunk;
  co_return Result<void>();
}

Task<Result<void>> Flusher::compact_segment(InodePointer inode, uint64_t segment_index) {
  const Flush flush{inode, inode->session.get_generation()};
  const auto lock = co_await inode->flush_lock.acquire();
  if (!flush.check_session() || !inode->can_use(kExclusiveBits)) co_return Result<void>();
  SegmentCommit segment{.segment_index = segment_index, .must_compact = true};
  CAPFS_CO_RETURN_IF_ERROR(co_await compact_if_needed(&flush, &segment));
  if (!segment.compacted_chunk) co_return Result<void>();
  co_return co_await commit_segments(&flush, std::span(&segment, 1));
}

Task<Result<bool>> Flusher::prepare_write(InodePointer inode, uint64_t offset, Buffer data,
                                          std::shared_ptr<DirtyChunk>* chunk) {
  const Flush preparation{inode, inode->session.get_generation()};
  if (!inode->writes.dirty_data.empty()) CAPFS_CO_RETURN_IF_ERROR(co_await flush(inode));
  if (!can_be_inline(data.size()) && !*chunk) {
    const auto upload = std::make_shared<DirtyChunk>();
    upload->size = static_cast<uint32_t>(data.size());
    upload->content.assign(0, data);
    uploader_.start_upload(inode->session, upload, inode->get_size());
    CAPFS_CO_RETURN_IF_ERROR(co_await wait_for_chunk(&preparation, upload.get()));
    if (upload->reference) *chunk = upload;
  }

  const uint64_t segment_index = offset / kSegmentSize;
  const uint64_t segment_end = (segment_index + 1) * kSegmentSize;
  CAPFS_CO_ASSIGN_OR_RETURN(const FillToken token, FillToken::issue_for_flush(inode));
  CAPFS_CO_ASSIGN_OR_RETURN(
      const auto extents,
      co_await metadata_.find_extents(token, segment_index * kSegmentSize, segment_end));
  proto::Extent written;
  written.set_offset(offset);
  written.set_length(static_cast<uint32_t>(data.size()));
  if (*chunk) {
    *written.mutable_chunk() = *(*chunk)->reference;
  } else {
    written.set_inline_data(std::string(data.get_view()));
  }
  ExtentMap merged;
  for (const proto::Extent& extent : extents) merged.overlay(extent);
  merged.overlay(written);
  if (merged.is_segment_within_limits(segment_index)) co_return true;
  CAPFS_CO_RETURN_IF_ERROR(co_await compact_segment(inode, segment_index));
  co_return false;
}

Task<Result<void>> Flusher::commit_segments(const Flush* flush, std::span<SegmentCommit> segments) {
  CachedInode& inode = *flush->inode;
  Semaphore& slots =
      commit_slots_.try_emplace(get_shard_id(inode.id), loop_, kMaxUnansweredCommits).first->second;
  const Semaphore::Permit slot = co_await slots.acquire();
  CAPFS_CO_RETURN_IF_ERROR(flush->check_session());
  WriteState& writes = inode.writes;
  const uint64_t previous_size = inode.attributes.size();

  proto::CommitOperation commit;
  uint64_t size = previous_size;
  RangeSet lost_ranges;
  std::set<const DirtyChunk*> committed_chunks;
  for (const SegmentCommit& segment : segments) {
    for (const proto::Extent& extent : segment.extents) {
      *commit.add_extents() = extent;
      size = std::max(size, extent.offset() + extent.length());
    }
    lost_ranges.add(segment.lost_ranges);
    for (const auto& piece : segment.pieces) committed_chunks.insert(piece.value.chunk.get());
  }
  lost_ranges.coarsen(kMaxIntentRanges);
  *commit.mutable_lost_ranges() = lost_ranges.serialize();
  writes.add_unsent_modification_time(commit);
  if (writes.is_content_final) commit.set_final_size(inode.get_size());
  flush->remaining_segment_count -= std::min(flush->remaining_segment_count, segments.size());
  commit.set_is_partial_flush(flush->remaining_segment_count > 0);

  RangeSet intent = get_retained_intent(inode);
  for (const auto& [begin, end, piece] : writes.dirty_data.find_pieces(0, kUnboundedEnd)) {
    if (!committed_chunks.contains(piece.chunk.get())) add_affected_range(begin, end, size, intent);
  }
  // With a release, `has_writable_handle` cannot report a write after the removal.
  const bool reports_removed_file =
      inode.attributes.is_written_after_removal() && inode.writable_handle_count > 0;
  if (writes.may_commit_release && !reports_removed_file && writes.is_content_final &&
      intent.empty() && lost_ranges.empty() && inode.program_handle_count == 0) {
    commit.set_releases_write_bits(true);
    commit.set_has_writable_handle(inode.writable_handle_count > 0);
    writes.is_release_sent = true;
  }
  const auto reply =
      co_await submit_commit(flush->inode, std::move(commit), std::move(intent),
                             [this, &inode, segments, previous_size](const proto::OperationReply&) {
                               apply_commit(inode, segments, previous_size);
                             });
  for (SegmentCommit& segment : segments) segment = {};
  co_return reply ? Result<void>() : flush->check_session();
}

void Flusher::apply_commit(CachedInode& inode, std::span<const SegmentCommit> segments,
                           uint64_t previous_size) {
  for (const SegmentCommit& segment : segments) {
    for (const proto::Extent& extent : segment.extents) {
      const uint64_t page_index = extent.offset() / kExtentPageSpan;
      if (inode.reads.loaded_pages.contains(page_index) ||
          page_index * kExtentPageSpan >= previous_size) {
        inodes_.install_extent(inode, extent);
      }
    }
    // A compaction and a prepared write do not pass seal_segment().
    if (std::ranges::any_of(segment.extents, &proto::Extent::has_chunk))
      announcer_.record_segment(inode, segment.segment_index);
    std::set<const DirtyChunk*> removed_chunks;
    for (const DirtyData::Piece& piece : segment.pieces) {
      if (!removed_chunks.insert(piece.value.chunk.get()).second) continue;
      inode.writes.dirty_data.remove_chunk(segment.segment_index, piece.value.chunk.get());
    }
    const bool is_in_use = inode.attributes.link_count() > 0 || inode.handle_count > 0;
    if (!segment.lost_ranges.empty() && is_in_use) inodes_.record_loss(inode);
  }
  inode.writes.forget_sent_modification_time();
}

Task<Result<proto::OperationReply>> Flusher::submit_change(const InodePointer& inode,
                                                           proto::CommitOperation commit,
                                                           RangeSet intent,
                                                           Cancellation* cancellation,
                                                           std::function<void()> handle_success) {
  inode->writes.record_change();
  inode->writes.change_cancellation = cancellation;
  // A commit cannot be withdrawn. It stays pending after the answer, so that the caller gets that.
  if (cancellation != nullptr) cancellation->set_pending_change([] {});
  return submit_commit(
      inode, std::move(commit), std::move(intent),
      [inode, handle_success = std::move(handle_success)](const proto::OperationReply&) {
        inode->writes.change_cancellation = nullptr;
        handle_success();
      });
}

Task<Result<void>> Flusher::truncate(InodePointer inode, uint64_t size) {
  Semaphore::Permit lock = co_await inode->flush_lock.acquire();
  Cancellation* cancellation = co_await get_cancellation();
  WriteState& writes = inode->writes;
  const auto needs_intent = [&] {
    return cancellation != nullptr && !writes.mapped_ranges.empty();
  };
  RangeSet intent = writes.sent_intent;
  while (true) {
    if (!inode->can_truncate()) {
      co_return make_error(ErrorCode::kCapabilityNotHeld, "inode_id={} was revoked", inode->id);
    }
    CAPFS_CO_RETURN_IF_ERROR(co_await check_not_cancelled());
    const uint64_t begin = std::min(size, inode->attributes.size());
    if (!needs_intent() || writes.logged_intent.contains(begin, kUnboundedEnd)) break;
    RangeSet widened_intent = writes.sent_intent;
    widened_intent.add(begin, kUnboundedEnd);
    // The only failure is the end of the session, after which can_truncate() is false.
    std::ignore = co_await submit_commit(inode, {}, std::move(widened_intent));
  }

  // The commit withdraws the widened intent, except where later writes rely on it.
  if (intent != writes.sent_intent) {
    intent.add(get_retained_intent(*inode));
    for (const auto& [begin, end, piece] : writes.dirty_data.find_pieces(0, kUnboundedEnd)) {
      add_affected_range(begin, end, size, intent);
    }
  }
  proto::CommitOperation commit;
  commit.set_truncate_size(size);
  *commit.mutable_modification_time() = make_file_time(loop_.get_wall_time_ns());
  writes.is_modification_time_sent = true;
  writes.has_unanswered_truncation = true;
  // Writes that complete before the reply are ordered before the truncation.
  auto reply =
      submit_change(inode, std::move(commit), std::move(intent), cancellation, [inode, size] {
        discard_content(*inode, size);
        inode->writes.has_unanswered_truncation = false;
        inode->writes.reported_truncation_size.reset();
        inode->writes.forget_sent_modification_time();
      });
  if (!needs_intent()) {
    CAPFS_CO_RETURN_IF_ERROR(co_await reply);
    co_return Result<void>();
  }

  const Flush flush{inode, inode->session.get_generation()};
  const Promise<std::optional<Result<proto::OperationReply>>> outcome(loop_);
  cancellation->set_pending_change([outcome] { outcome.set_value(std::nullopt); });
  tasks_.spawn(hold_lock_until_reply(std::move(lock), std::move(reply), inode, outcome));
  const auto answer = co_await outcome.wait();
  if (answer) {
    CAPFS_CO_RETURN_IF_ERROR(*answer);
    co_return Result<void>();
  }
  // The reply or the end of the session may have followed the cancellation.
  if (writes.change_cancellation == cancellation) {
    writes.change_cancellation = nullptr;
    writes.reported_truncation_size = size;
    discard_content(*inode, size);
  }
  co_return flush.check_session();
}

Task<Result<void>> Flusher::punch_hole(InodePointer inode, uint64_t begin, uint64_t end,
                                       uint64_t minimum_size) {
  const Flush flush{inode, inode->session.get_generation()};
  const auto lock = co_await inode->flush_lock.acquire();
  end = std::min(end, inode->get_size());
  begin = std::min(begin, end);
  // A hole inside one extent splits it, which may take its segment beyond the limit.
  SegmentCommit segment{.segment_index = begin / kSegmentSize};
  if (begin < end && end / kSegmentSize == segment.segment_index) {
    proto::Extent& hole = segment.extents.emplace_back();
    hole.set_offset(begin);
    hole.set_length(static_cast<uint32_t>(end - begin));
    segment.result = co_await compact_if_needed(&flush, &segment);
  }
  if (!flush.check_session() || !inode->can_use(kExclusiveBits)) {
    co_return make_error(ErrorCode::kCapabilityNotHeld, "inode_id={} was revoked", inode->id);
  }
  CAPFS_CO_RETURN_IF_ERROR(segment.result);
  CAPFS_CO_RETURN_IF_ERROR(co_await check_not_cancelled());
  if (begin == end && minimum_size <= inode->attributes.size()) co_return Result<void>();

  proto::CommitOperation commit;
  // The hole may remove the buffered write that determines the size.
  commit.set_minimum_size(std::max(minimum_size, end));
  commit.mutable_punched_range()->set_begin(begin);
  commit.mutable_punched_range()->set_end(end);
  if (segment.compacted_chunk) *commit.add_extents() = segment.extents.front();
  *commit.mutable_modification_time() = make_file_time(loop_.get_wall_time_ns());
  inode->writes.is_modification_time_sent = true;
  const uint64_t previous_size = inode->attributes.size();
  Cancellation* cancellation = co_await get_cancellation();
  // Writes to the hole that complete before the reply are ordered before it.
  CAPFS_CO_RETURN_IF_ERROR(co_await submit_change(
      inode, std::move(commit), inode->writes.sent_intent, cancellation, [&] {
        inode->invalidate_fills(kSharedBits);
        inode->reads.extents.punch_hole(begin, end);
        inode->writes.dirty_data.erase(begin, end);
        apply_commit(*inode, std::span(&segment, 1), previous_size);
      }));
  co_return Result<void>();
}

}  // namespace capfs
