#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <functional>
#include <set>

#include "base/metrics.h"
#include "data/store/page_cache_policy.h"
#include "data/store/segment_writer.h"

namespace capfs {

// A repair may use half of the reserve, so that a cluster that clients have filled still heals.
enum class WritePurpose : uint8_t { kNewData, kRepair };

// The immutable chunks on one disk. Owned by one event loop, which must stop before the store is
// destroyed. Invariant: a chunk is in the index only if its record is durable.
class ChunkStore {
 public:
  // Loads the index, blocking meanwhile. An unreadable segment is retried in the background.
  static Result<std::unique_ptr<ChunkStore>> open(EventLoop& loop, Disk& disk, Metrics& metrics,
                                                  uint64_t reserved_bytes);

  // Returns once `chunk`, a whole verified chunk, is durable. Succeeds if the same chunk is stored
  // already, and replaces a damaged copy. Fails with kAlreadyExists if `key` names other content,
  // with kNoSpace, or with the disk's error.
  Task<Result<void>> put_chunk(ChunkKey key, ChunkSlice chunk, WritePurpose purpose);

  // Does not decode the payload.
  // Fails with kNotFound if no chunk has `key` and `digest`, with kInvalidArgument if `blocks` is
  // not within it, and with kCorrupt, after marking it as damaged, if it cannot be read intact.
  Task<Result<ChunkSlice>> read_blocks(ChunkKey key, Digest digest, BlockRange blocks);
  // Like read_blocks(), for repair and scrubbing. A success clears the mark.
  Task<Result<ChunkSlice>> read_whole_chunk(ChunkKey key);
  // Like read_whole_chunk(), but verifies the slot and the record on the device. Stores the chunk
  // again if they are damaged but it can still be read.
  Task<Result<ChunkSlice>> scrub_chunk(ChunkKey key);

  // The chunk disappears at once, and its space is freed in the background. A crash may restore it.
  void remove_chunk(const ChunkKey& key);

  bool has_chunk(const ChunkKey& key) const { return index_.contains(key); }
  bool has_intact_chunk(const ChunkKey& key) const {
    return has_chunk(key) && !damaged_keys_.contains(key);
  }
  std::optional<uint32_t> find_chunk_size(const ChunkKey& key) const {
    const auto entry = index_.find(key);
    return entry == index_.end() ? std::nullopt : std::optional(entry->second.chunk_size);
  }
  // Returns the lowest key that is not below `first_key`.
  std::optional<ChunkKey> find_next_key(const ChunkKey& first_key) const;
  // The same among the chunks that were stored before `position`.
  std::optional<ChunkKey> find_next_key(const ChunkKey& first_key,
                                        const AppendPosition& position) const;
  AppendPosition get_append_position() const { return writer_.get_append_position(); }
  // Returns up to `max_count` keys of the copyset of `first_key` that are not below it, ascending.
  std::vector<ChunkKey> list_keys(const ChunkKey& first_key, size_t max_count) const;
  const std::set<ChunkKey>& get_damaged_keys() const { return damaged_keys_; }
  size_t get_chunk_count() const { return index_.size(); }
  uint64_t get_stored_bytes() const { return stored_bytes_; }
  // The chunk bytes that were written or read since the start. It omits the reads that cannot
  // explain a late write: those of the scrub, and those while the appends themselves are slow.
  uint64_t get_transferred_bytes() const {
    return static_cast<uint64_t>(written_bytes_.Value()) + transferred_read_bytes_;
  }
  uint64_t get_copyset_bytes(CopysetId copyset_id) const {
    const auto entry = copyset_bytes_.find(copyset_id);
    return entry == copyset_bytes_.end() ? 0 : entry->second;
  }
  // The segments that were unreadable in open() and have been loaded since.
  uint64_t get_late_segment_count() const { return late_segment_count_; }

  // `handler` runs for each chunk that is added after open().
  void set_insertion_handler(std::function<void(const ChunkKey&)> handler) {
    insertion_handler_ = std::move(handler);
  }

  // `available_bytes` excludes the part of the reserve that `purpose` may not use.
  DiskSpace get_space(WritePurpose purpose) const;
  void refresh_space() { writer_.refresh_space(); }
  void request_disk_probe() { writer_.request_probe(); }
  bool is_disk_failing() const { return writer_.is_failing(); }

 private:
  ChunkStore(EventLoop& loop, Disk& disk, Metrics& metrics, uint64_t reserved_bytes);

  Result<void> load_index();
  Task<> retry_segments(std::deque<SegmentId> segment_ids);
  // Adds `entry` to the index, and releases the record that it replaces.
  void insert_entry(const SlotEntry& entry);
  void release_entry(const SlotEntry& entry);
  void update_gauges();
  Task<Result<void>> append_chunk(ChunkKey key, ChunkSlice chunk, WritePurpose purpose);
  void mark_damaged(const ChunkKey& key, const Error& error);
  void clear_damage(const ChunkKey& key);
  Task<> persist_damaged_keys();
  Task<Result<ChunkSlice>> read_unrecovered_chunk(ChunkKey key, BlockRange blocks);
  Task<Result<ChunkSlice>> read_chunk(ChunkKey key, std::optional<BlockRange> blocks);

  EventLoop& loop_;
  Disk& disk_;
  uint64_t reserved_bytes_;
  absl::btree_map<ChunkKey, RecordLocation> index_;
  // The records of segments whose recovery has failed, as on a read-only file system. They serve
  // read_blocks(), but count as no replica.
  absl::btree_map<ChunkKey, RecordLocation> unrecovered_index_;
  std::set<ChunkKey> damaged_keys_;
  Condition damage_changed_;
  std::set<ChunkKey> appending_keys_;
  Condition append_finished_;
  uint64_t stored_bytes_ = 0;
  uint64_t saved_bytes_ = 0;
  uint64_t transferred_read_bytes_ = 0;
  absl::btree_map<CopysetId, uint64_t> copyset_bytes_;
  uint64_t late_segment_count_ = 0;
  std::function<void(const ChunkKey&)> insertion_handler_;
  Semaphore read_slots_;
  PageCachePolicy page_cache_policy_;
  Gauge& chunk_count_gauge_;
  Gauge& stored_bytes_gauge_;
  Gauge& saved_bytes_gauge_;
  Counter& written_bytes_;
  Counter& read_bytes_;
  Counter& damage_count_;
  SegmentWriter writer_;
  TaskScope tasks_;
};

}  // namespace capfs
