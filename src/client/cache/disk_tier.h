#pragma once

#include <set>

#include "client/cache/cache.h"
#include "client/cache/memory_store.h"
#include "client/cache/segment_log.h"

namespace capfs::cache {

// The persistent tier. Owned by one event loop; its I/O and checksums run off the loop.
//
// Eviction takes the oldest segment. If most of it is hot it moves to the back of the queue;
// otherwise its hot entries are copied and its files are removed.
class DiskTier {
 public:
  // Blocks while it loads the index. Without a usable disk, every write fails with kNoSpace.
  DiskTier(EventLoop& loop, Disk& disk, Metrics& metrics, const Sha256& binding,
           const DiskLimits& limits);

  BlockMask get_block_mask(const EntryKey& key) const { return index_.get_block_mask(key); }
  std::shared_ptr<void> mark_as_unread(const Digest& digest);  // See Cache.
  void unlink_entries(const EntryKey& key);
  // Counts a use of the block's entry, wherever it was served from, towards keeping that entry.
  void record_hit(const EntryKey& key, uint32_t block_index);

  // Returns blocks that start at blocks.begin and may end before blocks.end. An entry that
  // fails is dropped. Returns nullopt once is_overdue(deadline). A
  // process hashes each block only once.
  Task<std::optional<BlockRun>> read_run(EntryKey key, BlockRange blocks, ReadStage stage,
                                         CacheReadDeadline deadline);
  // True after `deadline`, and while another operation has waited longer than its `timeout`.
  bool is_overdue(CacheReadDeadline deadline) const;

  // Resumes when the data and its index slot are written. Must not be cancelled before the loop
  // stops. For a record, `slice` has the blocks [0, 1) and no block hashes.
  Task<Result<void>> write_slice(EntryKind kind, ChunkSlice slice);

  // See Cache for these three. clear_entries() must not be cancelled before the loop stops.
  Task<Result<std::unique_ptr<SpilledChunk>>> spill_chunk(ChunkSlice chunk);
  Task<CachePassResult> verify_entries();
  Task<Result<CachePassResult>> clear_entries();

 private:
  class Pin;
  class PinnedChunk;
  using ReadWork = absl::AnyInvocable<Result<ChunkSlice>()>;
  using SpillPromise = Promise<Result<std::unique_ptr<SpilledChunk>>>;

  // `pin` is set for WritePurpose::kSpill.
  struct WrittenEntry {
    Entry* entry;
    std::shared_ptr<Pin> pin;
  };

  Promise<Result<ChunkSlice>> start_read(const Entry& entry, BlockRange blocks, ReadStage stage,
                                         TimePoint start_time);
  Task<> run_read(ReadWork work, TimePoint start_time, Promise<Result<ChunkSlice>> promise);
  Task<Result<ChunkSlice>> read_pinned_entry(std::shared_ptr<Pin> pin, const Entry* entry);
  void drop_entry(Entry& entry, const Error& error);
  uint32_t get_epoch() const;

  Task<> run_spill(ChunkSlice chunk, SpillPromise promise, Semaphore::Permit slot);
  Task<Result<WrittenEntry>> write_entry(Extent extent, ChunkSlice slice, WritePurpose purpose);
  Task<Result<void>> wait_for_room(Extent extent, WritePurpose purpose);
  Task<Result<WrittenEntry>> append_entry(Extent extent, ChunkSlice slice, WritePurpose purpose);

  bool is_eviction_needed() const;
  void start_eviction();
  Task<> run_eviction();
  Task<Result<void>> evict_segment(std::shared_ptr<Segment> segment);
  // Requires a sealed segment, and `is_evicting_`.
  Task<Result<void>> remove_segment(std::shared_ptr<Segment> segment);
  Task<> relocate_entry(Entry* entry);

  void log_error(std::string_view operation, const Error& error);
  void update_gauges();

  EventLoop& loop_;
  DiskIndex index_;
  SegmentLog log_;
  TimePoint start_time_;
  std::multiset<Digest> unread_digests_;
  uint64_t inserted_bytes_ = 0;
  uint64_t spilled_bytes_ = 0;
  // For each pending disk read, the start of the operation that it belongs to.
  std::multiset<TimePoint> read_start_times_;
  Semaphore read_slots_;
  Semaphore spill_slots_;
  Semaphore write_slots_;
  Semaphore admission_mutex_;
  // The write that holds admission_mutex_ and waits for room.
  std::optional<std::pair<Extent, WritePurpose>> waiting_write_;
  Condition space_changed_;
  bool is_evicting_ = false;
  TimePoint next_log_time_ = TimePoint::min();

  Counter& dropped_entries_;
  Counter& write_errors_;
  Counter& evicted_segments_;
  Counter& relocated_bytes_;
  Gauge& used_bytes_gauge_;
  Gauge& entry_count_gauge_;
  Gauge& spilled_bytes_gauge_;
  TaskScope tasks_;
};

}  // namespace capfs::cache
