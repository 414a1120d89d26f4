#include "client/cache/disk_tier.h"

#include <spdlog/spdlog.h>

namespace capfs::cache {
namespace {

// Leaves most of the disk threads to reads when the kernel throttles writers.
constexpr uint64_t kMaxConcurrentWriteCount = 8;
// A stalled disk keeps these threads, and calls that need no cache use the same pool.
constexpr uint64_t kMaxConcurrentReadCount = 16;
// A spill keeps its chunk in memory until it ends, also if its caller has stopped waiting.
constexpr uint64_t kMaxConcurrentSpillCount = 2 * kMaxConcurrentWriteCount;
constexpr int kMaxAttemptCount = 3;
constexpr Duration kLogInterval = 10s;

// A hit counts only if two epochs have passed since the write or the last counted hit. So the
// reads that consume a read-ahead do not make a scan hot. An epoch ends after kEpochDuration, and
// after each insertion of 1 / kEpochCountPerCapacity of the capacity.
constexpr Duration kEpochDuration = 5s;
constexpr uint64_t kEpochCountPerCapacity = 8;
constexpr uint32_t kMinHitEpochDistance = 2;
constexpr uint8_t kMaxHitCount = 3;
// Outlasts every entry that is hot when it is written. It is finite, so that an eviction ends.
constexpr uint8_t kUnreadHitCount = kMaxHitCount + 1;

Extent make_extent(EntryKind kind, const ChunkSlice& slice) {
  return {.key = {slice.digest, kind},
          .begin_block = static_cast<uint8_t>(slice.blocks.begin),
          .end_block = static_cast<uint8_t>(slice.blocks.end),
          .piece_list_size = static_cast<uint16_t>(slice.piece_list.size()),
          .total_size = slice.chunk_size,
          .saved_bytes = slice.get_saved_bytes()};
}

bool is_hot(const Entry& entry) { return entry.is_linked && entry.hit_count > 0; }

}  // namespace

// Protects a segment from eviction, and keeps its files open so that a read needs no descriptor.
class DiskTier::Pin {
 public:
  Pin(DiskTier& tier, Segment& segment)
      : tier_(tier), segment_(segment), files_(tier.log_.get_files(segment)) {
    tier_.log_.pin_segment(segment_);
  }
  Pin(const Pin&) = delete;
  Pin& operator=(const Pin&) = delete;
  ~Pin() {
    tier_.log_.unpin_segment(segment_);
    if (segment_.pin_count == 0) tier_.loop_.post([tier = &tier_] { tier->start_eviction(); });
  }

 private:
  DiskTier& tier_;
  Segment& segment_;
  std::shared_ptr<SegmentFiles> files_;
};

class DiskTier::PinnedChunk final : public SpilledChunk {
 public:
  PinnedChunk(DiskTier& tier, WrittenEntry written) : tier_(tier), written_(std::move(written)) {}
  ~PinnedChunk() override {
    tier_.spilled_bytes_ -= written_.entry->extent.total_size;
    tier_.update_gauges();
  }

  Task<Result<ChunkSlice>> read() override {
    return tier_.read_pinned_entry(written_.pin, written_.entry);
  }

 private:
  DiskTier& tier_;
  WrittenEntry written_;
};

DiskTier::DiskTier(EventLoop& loop, Disk& disk, Metrics& metrics, const Sha256& binding,
                   const DiskLimits& limits)
    : loop_(loop),
      log_(loop, disk, binding, limits),
      start_time_(loop.get_time()),
      read_slots_(loop, kMaxConcurrentReadCount),
      spill_slots_(loop, kMaxConcurrentSpillCount),
      write_slots_(loop, kMaxConcurrentWriteCount),
      admission_mutex_(loop, 1),
      space_changed_(loop),
      dropped_entries_(metrics.add_counter("capfs_cache_dropped_entries_total",
                                           "Disk cache entries that failed a read or a check")),
      write_errors_(
          metrics.add_counter("capfs_cache_write_errors_total", "Failed disk cache writes")),
      evicted_segments_(
          metrics.add_counter("capfs_cache_evicted_segments_total", "Removed disk cache segments")),
      relocated_bytes_(metrics.add_counter("capfs_cache_relocated_bytes_total",
                                           "Bytes of hot entries copied out of evicted segments")),
      used_bytes_gauge_(metrics.add_gauge("capfs_cache_disk_bytes", "Size of the disk cache")),
      entry_count_gauge_(metrics.add_gauge("capfs_cache_disk_entries", "Disk cache index slots")),
      spilled_bytes_gauge_(
          metrics.add_gauge("capfs_cache_spilled_bytes", "Dirty bytes on the cache disk")) {
  if (const Result<void> loaded = log_.load_segments(index_); !loaded) {
    spdlog::warn("disk cache disabled, caching in memory only: {}", loaded.error().format());
  }
  update_gauges();
  if (log_.is_headroom_low()) loop_.post([this] { start_eviction(); });
}

uint32_t DiskTier::get_epoch() const {
  const uint64_t bytes_per_epoch = (log_.get_limits().disk_bytes / kEpochCountPerCapacity) + 1;
  // The offset lets the first hit on an entry of an earlier process count.
  return kMinHitEpochDistance + ((loop_.get_time() - start_time_) / kEpochDuration) +
         (inserted_bytes_ / bytes_per_epoch);
}

std::shared_ptr<void> DiskTier::mark_as_unread(const Digest& digest) {
  return {this, [this, digest, position = unread_digests_.insert(digest)](void*) {
            unread_digests_.erase(position);
            if (Entry* entry = index_.find_entry({digest, EntryKind::kChunk}, 0)) {
              entry->hit_count = 0;
              entry->last_use_epoch = get_epoch();
            }
          }};
}

void DiskTier::unlink_entries(const EntryKey& key) {
  for (uint32_t block_index = 0; block_index < kMaxBlockCount; ++block_index) {
    while (Entry* entry = index_.find_entry(key, block_index)) index_.unlink_entry(*entry);
  }
}

void DiskTier::record_hit(const EntryKey& key, uint32_t block_index) {
  Entry* entry = index_.find_entry(key, block_index);
  if (entry == nullptr) return;
  const uint32_t epoch = get_epoch();
  if (epoch - entry->last_use_epoch < kMinHitEpochDistance) return;
  entry->last_use_epoch = epoch;
  if (entry->hit_count < kMaxHitCount) ++entry->hit_count;
}

Promise<Result<ChunkSlice>> DiskTier::start_read(const Entry& entry, BlockRange blocks,
                                                 ReadStage stage, TimePoint start_time) {
  Promise<Result<ChunkSlice>> promise(loop_);
  tasks_.spawn(run_read(
      [files = log_.get_files(*entry.segment), slot = entry.make_index_slot(), blocks,
       stage]() mutable {
        // The last close of a removed file frees its storage, which must not happen on the loop.
        return std::exchange(files, nullptr)->read_blocks(slot, blocks, stage);
      },
      start_time, promise));
  return promise;
}

Task<> DiskTier::run_read(ReadWork work, TimePoint start_time,
                          Promise<Result<ChunkSlice>> promise) {
  const auto position = read_start_times_.insert(start_time);
  const Semaphore::Permit slot = co_await read_slots_.acquire();
  promise.set_value(co_await run_offloaded(loop_, WorkKind::kDisk, std::move(work)));
  read_start_times_.erase(position);
}

bool DiskTier::is_overdue(CacheReadDeadline deadline) const {
  if (!read_start_times_.empty())
    deadline.start_time = std::min(deadline.start_time, *read_start_times_.begin());
  return loop_.get_time() >= deadline.get_end_time();
}

void DiskTier::drop_entry(Entry& entry, const Error& error) {
  const bool is_obsolete = !entry.is_linked || entry.segment->is_being_removed;
  index_.unlink_entry(entry);
  if (is_obsolete) return;
  dropped_entries_.Increment();
  log_error("read", error);
}

Task<std::optional<BlockRun>> DiskTier::read_run(EntryKey key, BlockRange blocks, ReadStage stage,
                                                 CacheReadDeadline deadline) {
  // After a failure, another copy may exist: a relocated one, or one from before a restart.
  for (int attempt = 0; attempt < kMaxAttemptCount && !is_overdue(deadline); ++attempt) {
    Entry* entry = index_.find_entry(key, blocks.begin);
    if (entry == nullptr) break;
    const std::shared_ptr<Segment> segment = entry->segment->shared_from_this();
    const BlockRange range{blocks.begin, std::min<uint32_t>(blocks.end, entry->extent.end_block)};
    const BlockMask mask = make_block_mask(range);
    const bool is_verified = (entry->verified_blocks & mask) == mask;
    const auto read =
        start_read(*entry, range, is_verified ? std::min(stage, ReadStage::kDecoded) : stage,
                   deadline.start_time);
    std::optional<Result<ChunkSlice>> slice =
        co_await read.wait_for(deadline.get_end_time() - loop_.get_time());
    if (!slice) break;
    if (!*slice) {
      drop_entry(*entry, slice->error());
    } else {
      if (stage == ReadStage::kHashed) entry->verified_blocks |= mask;
      co_return BlockRun{key, **std::move(slice)};
    }
  }
  co_return std::nullopt;
}

Task<Result<ChunkSlice>> DiskTier::read_pinned_entry(std::shared_ptr<Pin> /*pin*/,
                                                     const Entry* entry) {
  // This is the only copy of dirty data, so a transient error must not lose it.
  for (int attempt = 1;; ++attempt) {
    Result<ChunkSlice> slice = co_await start_read(*entry, entry->extent.get_blocks(),
                                                   ReadStage::kHashed, loop_.get_time())
                                   .wait();
    if (slice || attempt == kMaxAttemptCount) co_return slice;
  }
}

Task<Result<void>> DiskTier::write_slice(EntryKind kind, ChunkSlice slice) {
  const Extent extent = make_extent(kind, slice);
  CAPFS_CO_RETURN_IF_ERROR(co_await write_entry(extent, std::move(slice), WritePurpose::kInsert));
  co_return {};
}

Task<Result<std::unique_ptr<SpilledChunk>>> DiskTier::spill_chunk(ChunkSlice chunk) {
  Semaphore::Permit slot = co_await spill_slots_.acquire();
  if (spilled_bytes_ + chunk.chunk_size > log_.get_limits().spill_bytes) {
    co_return make_error(ErrorCode::kNoSpace,
                         "cannot spill chunk_size={}: spilled_bytes={} spill_bytes={}",
                         chunk.chunk_size, spilled_bytes_, log_.get_limits().spill_bytes);
  }
  // The write runs in tasks_, because its accounting must finish even if the caller is destroyed.
  const SpillPromise promise(loop_);
  tasks_.spawn(run_spill(std::move(chunk), promise, std::move(slot)));
  co_return co_await promise.wait();
}

Task<> DiskTier::run_spill(ChunkSlice chunk, SpillPromise promise, Semaphore::Permit /*slot*/) {
  // A cached copy may be damaged, so a spill always writes a new one.
  const Extent extent = make_extent(EntryKind::kChunk, chunk);
  spilled_bytes_ += extent.total_size;
  Result<WrittenEntry> written =
      co_await write_entry(extent, std::move(chunk), WritePurpose::kSpill);
  if (written) {
    promise.set_value(std::make_unique<PinnedChunk>(*this, std::move(*written)));
  } else {
    spilled_bytes_ -= extent.total_size;
    promise.set_value(tl::unexpected(std::move(written.error())));
  }
  update_gauges();
}

Task<Result<DiskTier::WrittenEntry>> DiskTier::write_entry(Extent extent, ChunkSlice slice,
                                                           WritePurpose purpose) {
  const Semaphore::Permit write_slot = co_await write_slots_.acquire();
  for (int attempt = 1;; ++attempt) {
    CAPFS_CO_RETURN_IF_ERROR(co_await wait_for_room(extent, purpose));
    Result<WrittenEntry> written = co_await append_entry(extent, slice, purpose);
    if (!has_error(written, ErrorCode::kNoSpace) || attempt == kMaxAttemptCount) {
      inserted_bytes_ += extent.get_stored_size();
      co_return written;
    }
  }
}

Task<Result<void>> DiskTier::wait_for_room(Extent extent, WritePurpose purpose) {
  const Semaphore::Permit admission = co_await admission_mutex_.acquire();
  if (!log_.has_room(extent, purpose) && log_.can_ever_fit(extent, purpose)) {
    waiting_write_.emplace(extent, purpose);
    start_eviction();
    while (is_evicting_ && !log_.has_room(extent, purpose)) co_await space_changed_.wait();
    waiting_write_.reset();
  }
  if (log_.has_room(extent, purpose)) co_return {};
  co_return make_error(ErrorCode::kNoSpace, "disk cache has no room for size={}: used_bytes={}",
                       extent.get_stored_size(), log_.get_used_bytes());
}

Task<Result<DiskTier::WrittenEntry>> DiskTier::append_entry(Extent extent, ChunkSlice slice,
                                                            WritePurpose purpose) {
  SegmentLog::Allocation allocation = log_.allocate_extent(extent, purpose);
  Segment& segment = *allocation.segment;
  extent.file_offset = allocation.file_offset;
  auto pin = purpose == WritePurpose::kSpill ? std::make_shared<Pin>(*this, segment) : nullptr;
  start_eviction();
  const Result<IndexSlot> slot = co_await run_offloaded(
      loop_, WorkKind::kDisk,
      [files = std::move(allocation.files), slot_index = allocation.slot_index, extent, purpose,
       slice = std::move(slice)] {
        return files->write_extent(extent, slot_index, slice,
                                   /*is_expendable=*/purpose != WritePurpose::kSpill);
      });
  if (has_error(slot, ErrorCode::kNoSpace)) log_.handle_full_disk();
  log_.complete_write(segment, extent);
  space_changed_.notify_all();
  update_gauges();
  if (!slot) {
    write_errors_.Increment();
    log_error("write", slot.error());
    co_return tl::unexpected(slot.error());
  }
  Entry& entry = index_.add_entry(segment, *slot);
  index_.unlink_covered_entries(entry);
  entry.verified_blocks = make_block_mask(extent.get_blocks());
  entry.last_use_epoch = get_epoch();
  if (unread_digests_.contains(extent.key.digest)) entry.hit_count = kUnreadHitCount;
  co_return WrittenEntry{&entry, std::move(pin)};
}

bool DiskTier::is_eviction_needed() const {
  return log_.is_headroom_low() ||
         (waiting_write_ && !log_.has_room(waiting_write_->first, waiting_write_->second));
}

void DiskTier::start_eviction() {
  if (is_evicting_ || !is_eviction_needed()) return;
  is_evicting_ = true;
  tasks_.spawn(run_eviction());
}

Task<> DiskTier::run_eviction() {
  for (int failure_count = 0; failure_count < kMaxAttemptCount && is_eviction_needed();) {
    if (const std::shared_ptr<Segment> victim = log_.find_victim()) {
      const Result<void> eviction = co_await evict_segment(victim);
      failure_count = eviction ? 0 : failure_count + 1;
      if (!eviction) log_error("eviction", eviction.error());
    } else if (log_.has_pending_writes()) {
      co_await space_changed_.wait();
    } else {
      break;
    }
  }
  is_evicting_ = false;
  space_changed_.notify_all();
}

Task<Result<void>> DiskTier::evict_segment(std::shared_ptr<Segment> segment) {
  log_.move_to_back(*segment);
  uint64_t hot_bytes = 0;
  for (const Entry& entry : segment->entries) {
    if (is_hot(entry)) hot_bytes += entry.extent.get_stored_size() + kIndexSlotSize;
  }
  if (hot_bytes > segment->byte_count / 2) {
    for (Entry& entry : segment->entries) entry.hit_count -= is_hot(entry) ? 1 : 0;
    co_return {};
  }

  log_.seal_segment(*segment);
  for (Entry& entry : segment->entries) {
    if (is_hot(entry)) co_await relocate_entry(&entry);
  }
  co_return co_await remove_segment(std::move(segment));
}

Task<Result<void>> DiskTier::remove_segment(std::shared_ptr<Segment> segment) {
  // The entries stay linked until the files are gone, so a read-only disk keeps serving them.
  segment->is_being_removed = true;
  const Result<void> removal =
      co_await run_offloaded(loop_, WorkKind::kDisk, [files = log_.get_files(*segment)]() mutable {
        return std::exchange(files, nullptr)->remove_files();
      });
  if (!removal) {
    segment->is_being_removed = false;
    co_return removal;
  }
  for (Entry& entry : segment->entries) index_.unlink_entry(entry);
  log_.erase_segment(*segment);
  evicted_segments_.Increment();
  update_gauges();
  space_changed_.notify_all();
  co_return {};
}

Task<> DiskTier::relocate_entry(Entry* entry) {
  const Extent extent = entry->extent;
  if (!log_.has_room(extent, WritePurpose::kRelocate)) co_return;
  Result<ChunkSlice> slice =
      co_await start_read(*entry, extent.get_blocks(), ReadStage::kHashed, loop_.get_time()).wait();
  if (!slice) drop_entry(*entry, slice.error());
  if (!entry->is_linked || !log_.has_room(extent, WritePurpose::kRelocate)) co_return;
  const auto written = co_await append_entry(extent, std::move(*slice), WritePurpose::kRelocate);
  if (!written) co_return;
  written->entry->hit_count = entry->hit_count - 1;
  written->entry->last_use_epoch = entry->last_use_epoch;
  relocated_bytes_.Increment(extent.get_stored_size());
}

void DiskTier::log_error(std::string_view operation, const Error& error) {
  if (loop_.get_time() < next_log_time_) return;
  next_log_time_ = loop_.get_time() + kLogInterval;
  spdlog::warn("disk cache {} failed: {}", operation, error.format());
}

void DiskTier::update_gauges() {
  used_bytes_gauge_.Set(log_.get_used_bytes());
  entry_count_gauge_.Set(log_.get_entry_count());
  spilled_bytes_gauge_.Set(spilled_bytes_);
}

}  // namespace capfs::cache
