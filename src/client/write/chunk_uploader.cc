#include "client/write/chunk_uploader.h"

#include <spdlog/spdlog.h>

#include "client/chunk_io/transfer_window.h"
#include "client/delta/recipe_builder.h"

namespace capfs {
namespace {

constexpr uint64_t kMaxConcurrentUploads = 32;
constexpr uint64_t kMinConcurrentUploads = 6;
constexpr Duration kSlowUploadDuration = 500ms;
constexpr int kMaxRecipeCount = 4;
// For the cache reads of all recipes of one chunk.
constexpr Duration kRecipeReadTimeout = 1s;
constexpr Duration kSlowRestoreDuration = 100ms;
constexpr size_t kMaxSlowRestoreCount = 32;
constexpr Duration kRetryDelay = 100ms;
constexpr Duration kMaxNoSpaceRetryDelay = 1s;
constexpr Duration kStallTimeout = 1s;
// Much longer than the root shard needs to find that the data servers themselves have failed.
constexpr Duration kIsolationTimeout = 15s;
constexpr Duration kMaxTransferPause = 3s;
constexpr Duration kMaxMapAge = 3s;
constexpr Duration kFetchProbeDelay = 3s;
constexpr Duration kFetchIsolationTimeout = 25s;

}  // namespace

ChunkUploader::ChunkUploader(EventLoop& loop, ChunkIo& chunk_io, Cache& cache, PieceCache& pieces,
                             DirtyMemory& memory, Metrics& metrics,
                             CompressionMode compression_mode)
    : loop_(loop),
      chunk_io_(chunk_io),
      cache_(cache),
      pieces_(pieces),
      memory_(memory),
      compressor_(loop, metrics, compression_mode),
      uploaded_byte_count_(
          metrics.add_counter("capfs_client_uploaded_bytes_total", "Bytes of chunks made durable")),
      spilled_byte_count_(metrics.add_counter("capfs_client_spilled_bytes_total",
                                              "Dirty bytes moved to the cache disk")),
      large_chunk_slots_(loop, kMaxConcurrentUploads),
      small_chunk_slots_(loop, kMaxConcurrentUploads),
      large_chunk_slot_count_(kMaxConcurrentUploads),
      progress_(loop),
      slow_restores_ended_(loop) {}

void ChunkUploader::start_upload(Session& session, std::shared_ptr<DirtyChunk> chunk,
                                 uint64_t file_size) {
  memory_bytes_ += chunk->size;
  const proto::TransferClass transfer_class = classify_transfer(file_size, chunk->size);
  tasks_.spawn(run_upload({session, session.get_generation(), std::move(chunk), transfer_class}));
  if (monitor_.get_task_count() == 0) monitor_.spawn(monitor_isolation());
}

std::shared_ptr<void> ChunkUploader::track_compaction_fetch() {
  std::shared_ptr<TimePoint> start_time = fetch_start_time_.lock();
  if (!start_time) start_time = std::make_shared<TimePoint>(loop_.get_time());
  fetch_start_time_ = start_time;
  if (monitor_.get_task_count() == 0) monitor_.spawn(monitor_isolation());
  return start_time;
}

Task<bool> ChunkUploader::wait_for_progress() { return progress_.wait_for(kRetryDelay); }

bool ChunkUploader::is_stalled() const {
  if (isolation_start_time_ && loop_.get_time() - *isolation_start_time_ > kIsolationTimeout)
    return true;
  return tasks_.get_task_count() > 0 && transfer_count_ == 0 && restore_count_ == 0 &&
         loop_.get_time() - last_progress_time_ > kStallTimeout;
}

bool ChunkUploader::is_isolated() const {
  if (chunk_io_.get_map_fetcher().get_confirmation_time() < loop_.get_time() - kMaxMapAge)
    return false;
  const DataServerCaller& caller = chunk_io_.get_caller();
  bool has_writable_copyset = false;
  for (const proto::Copyset& copyset : caller.get_map()->copysets()) {
    if (!is_writable(copyset)) continue;
    has_writable_copyset = true;
    for (const proto::CopysetMember& member : copyset.members()) {
      if (is_active(member) && (!caller.is_silent(member.server_index()) ||
                                caller.is_transferring(member.server_index(), kMaxTransferPause))) {
        return false;
      }
    }
  }
  return has_writable_copyset;
}

bool ChunkUploader::is_fetch_stalled() const {
  return fetch_isolation_start_time_ &&
         loop_.get_time() - *fetch_isolation_start_time_ > kFetchIsolationTimeout;
}

void ChunkUploader::probe_data_servers() {
  DataServerCaller& caller = chunk_io_.get_caller();
  for (int index = 0; index < caller.get_map()->servers_size(); ++index) {
    if (caller.get_map()->servers(index).is_up()) caller.probe_server(index);
  }
}

Task<> ChunkUploader::monitor_isolation() {
  do {
    co_await sleep_for(loop_, kStallTimeout);
    if (tasks_.get_task_count() == 0 || !is_isolated()) {
      isolation_start_time_.reset();
    } else if (!isolation_start_time_) {
      isolation_start_time_ = loop_.get_time();
    }
    const std::shared_ptr<TimePoint> start_time = fetch_start_time_.lock();
    if (!start_time || !is_isolated()) {
      fetch_isolation_start_time_.reset();
    } else if (!fetch_isolation_start_time_) {
      fetch_isolation_start_time_ = loop_.get_time();
    }
    // A fetch contacts only one copyset, but is_isolated() needs the current state of all servers.
    if (start_time && loop_.get_time() - *start_time >= kFetchProbeDelay) probe_data_servers();
  } while (tasks_.get_task_count() > 0 || !fetch_start_time_.expired());
}

// Each upload has its own connection. On a slow link they add no throughput, but together they
// overflow its queue, which then drops renewals too.
void ChunkUploader::adapt_concurrency(Duration upload_duration) {
  large_chunk_slot_count_ = upload_duration > kSlowUploadDuration
                                ? std::max(large_chunk_slot_count_ - 1, kMinConcurrentUploads)
                                : std::min(large_chunk_slot_count_ + 1, kMaxConcurrentUploads);
  large_chunk_slots_.set_capacity(large_chunk_slot_count_);
}

void ChunkUploader::release_memory(DirtyChunk& chunk) {
  if (chunk.content.empty()) return;
  memory_bytes_ -= chunk.size;
  chunk.content.clear();
  chunk.charge.reset();
}

Task<> ChunkUploader::run_upload(Upload upload) {
  co_await upload_chunk(&upload);
  DirtyChunk& chunk = *upload.chunk;
  release_memory(chunk);
  chunk.spilled_chunk.reset();
  chunk.is_lost |= !chunk.reference;
  last_progress_time_ = loop_.get_time();
  progress_.notify_all();
}

Task<> ChunkUploader::upload_chunk(const Upload* upload) {
  DirtyChunk& chunk = *upload->chunk;
  ChunkSlice slice = co_await run_computation(
      &loop_, chunk.size, [parts = chunk.content.get_parts(0, chunk.size)] {
        ChunkSlice hashed_chunk =
            encode_chunk_slice(hash_chunk(Buffer::concatenate(parts)), Compression::kNone);
        hashed_chunk.piece_list = compute_piece_list(hashed_chunk.data.get_view());
        return hashed_chunk;
      });
  chunk.content.assign(0, slice.data);

  Semaphore& slots = upload->transfer_class == proto::TRANSFER_CLASS_BULK ? large_chunk_slots_
                                                                          : small_chunk_slots_;
  // The start of a large file is short too, and must not add to the chunks that cannot spill.
  Semaphore::Permit slot;
  if (upload->transfer_class == proto::TRANSFER_CLASS_SHORT)
    slot = large_chunk_slots_.try_acquire();
  if (!slot) slot = slots.try_acquire();
  if (!slot) {
    // A spill that has not ended by then is cancelled, so a stalled disk delays no upload.
    TaskScope spill;
    if (memory_bytes_ > memory_.get_capacity_bytes() / 2) spill.spawn(spill_chunk(&chunk, &slice));
    slot = co_await slots.acquire();
  }
  if (!upload->is_needed()) co_return;

  if (chunk.spilled_chunk) {
    Result<ChunkSlice> restored_slice =
        co_await restore_chunk(chunk.spilled_chunk.get(), &slots, &slot);
    if (!restored_slice) {
      spdlog::error("a spilled chunk of size={} is lost: {}", chunk.size,
                    restored_slice.error().format());
      co_return;
    }
    slice = *std::move(restored_slice);
  }
  std::optional<proto::ChunkRecipe> recipe;
  if (pieces_.is_worth_using(compressor_.get_link()))
    recipe = co_await transfer_recipe(upload, &slice);
  if (!chunk.reference) {
    slice = co_await compressor_.compress_chunk(std::move(slice));
    if (!co_await transfer_chunk(upload, slice)) {
      spdlog::error(
          "an encoded chunk of size={} does not match its digest; sending it plain. Check this "
          "machine's memory",
          chunk.size);
      slice.set_payload({.bytes = slice.data});
      if (!co_await transfer_chunk(upload, slice))
        spdlog::error("a chunk of size={} is lost: its bytes do not match its digest", chunk.size);
    }
  }
  if (!chunk.reference) co_return;
  uploaded_byte_count_.Increment(slice.chunk_size);
  pieces_.add_chunk(*chunk.reference, slice.piece_list);
  if (chunk.spilled_chunk) co_return;
  // Only the digest in a committed map, or this client's dirty data, leads to this entry.
  slot.reset();
  co_await cache_.wait_for_write_capacity();
  const Digest digest = slice.digest;
  if (recipe) {
    cache_.insert_derived_chunk(std::move(slice), {.recipe = *std::move(recipe)});
  } else {
    cache_.insert_blocks(std::move(slice));
  }
  // A full chunk is part of a large file, which would otherwise displace the whole memory cache.
  if (chunk.size == kMaxChunkSize) cache_.release_memory(digest);
}

Task<> ChunkUploader::spill_chunk(DirtyChunk* chunk, ChunkSlice* slice) {
  auto spilled_chunk = co_await cache_.spill_chunk(*slice);
  if (!spilled_chunk) co_return;
  spilled_byte_count_.Increment(chunk->size);
  chunk->spilled_chunk = *std::move(spilled_chunk);
  *slice = {};
  release_memory(*chunk);
}

Task<Result<ChunkSlice>> ChunkUploader::restore_chunk(SpilledChunk* chunk, Semaphore* slots,
                                                      Semaphore::Permit* slot) {
  // This bounds the memory of restored chunks without a slot.
  while (slow_restore_count_ >= kMaxSlowRestoreCount) {
    slot->reset();
    co_await slow_restores_ended_.wait();
    *slot = co_await slots->acquire();
  }
  TaskScope timer;
  timer.spawn(release_slot_after_delay(slot));
  ++restore_count_;
  Result<ChunkSlice> slice = co_await chunk->read();
  --restore_count_;
  last_progress_time_ = loop_.get_time();
  timer.cancel_all();
  if (!*slot) {
    *slot = co_await slots->acquire();
    if (slow_restore_count_-- == kMaxSlowRestoreCount) slow_restores_ended_.notify_all();
  }
  co_return slice;
}

Task<> ChunkUploader::release_slot_after_delay(Semaphore::Permit* slot) {
  co_await sleep_for(loop_, kSlowRestoreDuration);
  ++slow_restore_count_;
  slot->reset();
}

ChunkIo::ChunkIdAllocator ChunkUploader::Upload::make_id_allocator() const {
  return [this]() -> Result<proto::ChunkId> {
    if (!is_needed()) return make_error(ErrorCode::kSessionFenced, "the chunk is no longer needed");
    if (!session.has_required_map()) {
      return make_error(ErrorCode::kUnavailable, "the shard requires a newer cluster map");
    }
    return session.allocate_chunk_id(chunk->sequence_holds);
  };
}

void ChunkUploader::Upload::finish_write(const Result<proto::ChunkReference>& reference) const {
  if (reference) chunk->reference = *reference;
  std::erase_if(chunk->sequence_holds, [&](const ChunkSequences::Hold& sequence) {
    return !reference || *sequence != reference->id().sequence();
  });
}

Task<std::optional<proto::ChunkRecipe>> ChunkUploader::transfer_recipe(const Upload* upload,
                                                                       const ChunkSlice* slice) {
  std::vector<proto::ChunkId> missing_source_ids;
  Duration read_timeout = kRecipeReadTimeout;
  for (int count = 0; count < kMaxRecipeCount; ++count) {
    const CacheReadDeadline deadline{loop_.get_time(), read_timeout};
    std::optional<proto::ChunkRecipe> recipe =
        co_await build_recipe(&pieces_, slice, &missing_source_ids, deadline);
    if (!recipe) break;
    read_timeout = deadline.get_end_time() - loop_.get_time();
    recipe->set_compression(
        static_cast<proto::ChunkRecipe::Codec>(compressor_.select_compression(slice->chunk_size)));
    const size_t missing_count = missing_source_ids.size();
    ++transfer_count_;
    const Result<proto::ChunkReference> reference = co_await chunk_io_.write_recipe(
        *slice, *recipe, upload->make_id_allocator(), &missing_source_ids);
    --transfer_count_;
    upload->finish_write(reference);
    progress_.notify_all();
    if (upload->chunk->reference) co_return recipe;
    if (missing_source_ids.size() == missing_count) break;
  }
  co_return std::nullopt;
}

Task<bool> ChunkUploader::transfer_chunk(const Upload* upload, ChunkSlice slice) {
  ++transfer_count_;
  bool is_refused = false;
  bool is_intact = true;
  Duration retry_delay = kRetryDelay;
  while (upload->is_needed()) {
    const TimePoint start_time = loop_.get_time();
    const Result<proto::ChunkReference> reference =
        co_await chunk_io_.write_chunk(slice, upload->make_id_allocator(), upload->transfer_class);
    upload->finish_write(reference);
    if (reference) {
      compressor_.record_transfer(slice, loop_.get_time() - start_time, transfer_count_);
      if (upload->transfer_class != proto::TRANSFER_CLASS_UNLIMITED)
        adapt_concurrency(loop_.get_time() - start_time);
      break;
    }
    is_intact = !has_error(reference, ErrorCode::kCorrupt);
    if (!is_intact) break;
    if (has_error(reference, ErrorCode::kNoSpace) && !std::exchange(is_refused, true)) {
      ++refused_chunk_count_;
      progress_.notify_all();
    }
    // The delay ends early if another refused chunk was stored or dropped.
    const TimePoint retry_time = loop_.get_time() + retry_delay;
    const uint32_t refused_count = refused_chunk_count_;
    do {
      co_await sleep_for(loop_, kRetryDelay);
    } while (loop_.get_time() < retry_time && upload->is_needed() &&
             refused_chunk_count_ >= refused_count);
    retry_delay = has_error(reference, ErrorCode::kNoSpace)
                      ? std::min(2 * retry_delay, kMaxNoSpaceRetryDelay)
                      : kRetryDelay;
  }
  if (is_refused) --refused_chunk_count_;
  --transfer_count_;
  progress_.notify_all();
  co_return is_intact;
}

}  // namespace capfs
