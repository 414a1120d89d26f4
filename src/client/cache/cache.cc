#include "client/cache/cache.h"

#include <set>

#include "base/check.h"
#include "client/cache/disk_tier.h"
#include "client/cache/recipe_store.h"

namespace capfs::cache {
namespace {

// The coroutine frames and the block hashes of a queued write.
constexpr uint64_t kWriteOverheadBytes = 2 * kKiB;
// Uploads wait while queued writes hold 1/8 of the memory. Beyond 1/2, writes are skipped.
constexpr uint64_t kWriteWaitDivisor = 8;
constexpr uint64_t kWriteSkipDivisor = 2;
constexpr Duration kWriteStallTimeout = 1s;
// An entry takes about 120 bytes of memory.
constexpr uint64_t kMinEntryLimit = 2'000'000;
constexpr uint64_t kDiskBytesPerEntry = 128 * kKiB;

// Returns a copy of `data` if it keeps much more storage alive than it uses.
Buffer compact_storage(Buffer data) {
  if (data.get_storage_size() <= data.size() + (data.size() / 8)) return data;
  return Buffer::copy_from(data.get_view());
}

bool is_valid_range(BlockRange blocks, uint32_t block_count) {
  return blocks.begin < blocks.end && blocks.end <= std::min(block_count, kMaxBlockCount);
}

bool is_encoded_only(const ChunkSlice& slice) {
  return slice.data.empty() && !slice.encoded.sizes.empty();
}

void check_slice(const ChunkSlice& slice) {
  const uint32_t block_count = get_block_count(slice.chunk_size);
  CAPFS_CHECK(block_count <= kMaxBlockCount && is_valid_range(slice.blocks, block_count) &&
                  slice.block_hashes.size() == block_count * sizeof(Blake3) &&
                  (is_encoded_only(slice) ||
                   slice.data.size() == slice.blocks.get_byte_count(slice.chunk_size)),
              "unverified slice: chunk_size={} blocks=[{},{}) data_size={}", slice.chunk_size,
              slice.blocks.begin, slice.blocks.end, slice.data.size());
}

Counter& add_read_counter(Metrics& metrics, const std::string& result) {
  return metrics.add_counter("capfs_cache_reads_total", "Cache reads of blocks and records",
                             {{"result", result}});
}

class TieredCache final : public Cache {
 public:
  TieredCache(EventLoop& loop, Disk& disk, Metrics& metrics, const CacheOptions& options)
      : loop_(loop),
        memory_bytes_(options.memory_bytes),
        binding_(compute_binding(options.cluster_id)),
        write_completed_(loop),
        memory_hits_(add_read_counter(metrics, "memory_hit")),
        disk_hits_(add_read_counter(metrics, "disk_hit")),
        misses_(add_read_counter(metrics, "miss")),
        skipped_writes_(metrics.add_counter("capfs_cache_skipped_writes_total",
                                            "Cache insertions that did not reach the disk")),
        memory_gauge_(metrics.add_gauge("capfs_cache_memory_bytes",
                                        "Memory of cached blocks and queued cache writes")),
        queued_gauge_(
            metrics.add_gauge("capfs_cache_queued_bytes", "Memory of queued cache writes")),
        disk_(
            loop, disk, metrics, binding_,
            {.disk_bytes = options.disk_bytes,
             .spill_bytes = options.spill_bytes,
             .max_entry_count = std::max(kMinEntryLimit, options.disk_bytes / kDiskBytesPerEntry)}),
        recipes_(loop, disk_, metrics) {}

  Task<std::optional<ChunkSlice>> read_blocks(Digest digest, uint32_t chunk_size,
                                              BlockRange blocks) override {
    if (!is_valid_range(blocks, get_block_count(chunk_size))) co_return std::nullopt;
    std::optional<ChunkSlice> slice = co_await read_entry({digest, EntryKind::kChunk}, blocks);
    if (!slice || slice->data.size() != blocks.get_byte_count(chunk_size)) co_return std::nullopt;
    slice->chunk_size = chunk_size;
    co_return slice;
  }

  Task<std::optional<ChunkSlice>> peek_blocks(Digest digest, BlockRange blocks,
                                              CacheReadDeadline deadline) override {
    if (!is_valid_range(blocks, kMaxBlockCount)) co_return std::nullopt;
    const EntryKey key{digest, EntryKind::kChunk};
    std::optional<BlockRun> run = find_resident_run(key, blocks);
    if (!run) run = co_await read_from_disk(key, blocks, ReadStage::kChecksummed, deadline);
    if (!run) co_return std::nullopt;
    co_return std::move(run->slice);
  }

  bool contains_blocks(const Digest& digest, BlockRange blocks) const override {
    return is_valid_range(blocks, kMaxBlockCount) &&
           contains_entry({digest, EntryKind::kChunk}, blocks);
  }

  void insert_blocks(ChunkSlice slice) override {
    check_slice(slice);
    slice.data = compact_storage(std::move(slice.data));
    slice.encoded.bytes = compact_storage(std::move(slice.encoded.bytes));
    const BlockRange blocks = slice.blocks;
    const BlockRun run{{slice.digest, EntryKind::kChunk}, std::move(slice)};
    // Only the blocks that the disk lacks are written, so queued runs never overlap.
    const BlockMask stored_mask = get_stored_mask(run.key);
    for (uint32_t begin = blocks.begin; begin < blocks.end; ++begin) {
      uint32_t end = begin;
      while (end < blocks.end && (stored_mask & make_block_mask({end, end + 1})) == 0) ++end;
      if (end == begin) continue;
      queue_write(run.slice_blocks(begin, end));
      begin = end;
    }
    insert_in_memory(run);
  }

  void insert_derived_chunk(ChunkSlice chunk, ChunkDerivation derivation) override {
    const EntryKey key{chunk.digest, EntryKind::kChunk};
    if (chunk.data.size() != chunk.chunk_size || get_stored_mask(key) != 0) {
      insert_blocks(std::move(chunk));
      return;
    }
    check_slice(chunk);
    const BlockRun run{key, std::move(chunk)};
    queue_write(run, std::move(derivation));
    insert_in_memory(run);
  }

  void release_memory(const Digest& digest) override {
    const EntryKey key{digest, EntryKind::kChunk};
    if ((recent_runs_.get_block_mask(key) & ~get_stored_mask(key)) != 0) return;
    recent_runs_.erase_runs(key);
    enforce_memory_limit();
  }

  std::shared_ptr<void> mark_as_unread(const Digest& digest) override {
    return disk_.mark_as_unread(digest);
  }

  void erase_chunk(const Digest& digest) override {
    const EntryKey key{digest, EntryKind::kChunk};
    recent_runs_.erase_runs(key);
    disk_.unlink_entries(key);
    recipes_.erase_chunk(digest);
    enforce_memory_limit();
    if (queued_runs_.get_block_mask(key) != 0) tasks_.spawn(erase_after_write(digest));
  }

  Task<> wait_for_write_capacity() override {
    // Fetches do not wait, so they can keep the queue of a slow disk above the bound.
    const TimePoint start_time = loop_.get_time();
    while (get_queued_bytes() > memory_bytes_ / kWriteWaitDivisor) {
      const Duration remaining =
          std::min(start_time, last_progress_time_) + kWriteStallTimeout - loop_.get_time();
      if (remaining <= 0ns) break;
      co_await write_completed_.wait_for(remaining);
    }
  }

  Task<Result<std::unique_ptr<SpilledChunk>>> spill_chunk(ChunkSlice chunk) override {
    check_slice(chunk);
    CAPFS_CHECK(chunk.data.size() == chunk.chunk_size, "partial chunk: data_size={} chunk_size={}",
                chunk.data.size(), chunk.chunk_size);
    return disk_.spill_chunk(std::move(chunk));
  }

  Task<std::optional<Buffer>> read_record(std::string key) override {
    std::optional<ChunkSlice> slice = co_await read_entry(make_record_key(binding_, key), {0, 1});
    if (!slice) co_return std::nullopt;
    co_return std::move(slice->data);
  }

  void insert_record(std::string key, Buffer value) override {
    if (value.size() > kMaxRecordSize) {
      skipped_writes_.Increment();
      return;
    }
    const EntryKey entry_key = make_record_key(binding_, key);
    if (get_stored_mask(entry_key) != 0) return;
    const auto size = static_cast<uint32_t>(value.size());
    queue_write({entry_key,
                 {.digest = entry_key.digest,
                  .chunk_size = size,
                  .blocks = {0, 1},
                  .data = compact_storage(std::move(value))}});
    enforce_memory_limit();
  }

  Task<> flush() override {
    const uint64_t end_sequence = next_write_sequence_;
    while (!queued_sequences_.empty() && *queued_sequences_.begin() < end_sequence) {
      co_await write_completed_.wait();
    }
  }

  Task<CachePassResult> verify_entries() override { return disk_.verify_entries(); }

  Task<Result<CachePassResult>> clear_entries() override {
    co_await flush();
    Result<CachePassResult> result = co_await disk_.clear_entries();
    recent_runs_.evict_down_to(0);
    enforce_memory_limit();
    co_return result;
  }

 private:
  Task<> erase_after_write(Digest digest) {
    co_await flush();
    erase_chunk(digest);
  }

  BlockMask get_stored_mask(const EntryKey& key) const {
    if (has_recipe(key)) return make_block_mask({0, kMaxBlockCount});
    return queued_runs_.get_block_mask(key) | disk_.get_block_mask(key);
  }

  bool has_recipe(const EntryKey& key) const {
    return key.kind == EntryKind::kChunk && recipes_.contains_chunk(key.digest);
  }

  Task<std::optional<BlockRun>> read_from_disk(EntryKey key, BlockRange blocks, ReadStage stage,
                                               CacheReadDeadline deadline) {
    std::optional<BlockRun> run = co_await disk_.read_run(key, blocks, stage, deadline);
    if (run || !has_recipe(key)) co_return run;
    std::optional<ChunkSlice> slice =
        co_await recipes_.read_blocks(key.digest, blocks, stage, deadline);
    if (!slice) co_return std::nullopt;
    co_return BlockRun{key, *std::move(slice)};
  }

  bool contains_entry(const EntryKey& key, BlockRange blocks) const {
    const BlockMask missing_mask = make_block_mask(blocks) & ~recent_runs_.get_block_mask(key);
    return missing_mask == 0 || (missing_mask & ~get_stored_mask(key)) == 0;
  }

  std::optional<BlockRun> find_resident_run(const EntryKey& key, BlockRange blocks) {
    const BlockRun* run = recent_runs_.find_run(key, blocks.begin);
    if (run == nullptr) run = queued_runs_.find_run(key, blocks.begin);
    if (run == nullptr) return std::nullopt;
    return run->slice_blocks(blocks.begin, blocks.end);
  }

  // The plain bytes are not retained, because they would displace several encoded blocks.
  Task<std::optional<BlockRun>> decode_run(BlockRun run) {
    const uint32_t size = run.slice.blocks.get_byte_count(run.slice.chunk_size);
    Result<Buffer> data = co_await run_computation(
        &loop_, size, [encoded = run.slice.encoded, size] { return decode_blocks(encoded, size); });
    if (!data) co_return std::nullopt;
    run.slice.data = *std::move(data);
    co_return run;
  }

  Task<std::optional<ChunkSlice>> read_entry(EntryKey key, BlockRange blocks) {
    std::vector<ChunkSlice> parts;
    Counter* hit_counter = &memory_hits_;
    const CacheReadDeadline deadline{loop_.get_time()};
    while (blocks.begin < blocks.end) {
      std::optional<BlockRun> run = find_resident_run(key, blocks);
      if (run && is_encoded_only(run->slice)) run = co_await decode_run(*std::move(run));
      if (!run) {
        if (contains_entry(key, blocks))
          run = co_await read_from_disk(key, blocks, ReadStage::kHashed, deadline);
        if (!run) {
          misses_.Increment();
          co_return std::nullopt;
        }
        if (key.kind == EntryKind::kChunk) insert_in_memory(*run);
        hit_counter = &disk_hits_;
      }
      disk_.record_hit(key, blocks.begin);
      blocks.begin = run->slice.blocks.end;
      parts.push_back(std::move(run->slice));
    }
    hit_counter->Increment();
    co_return join_slices(std::move(parts));
  }

  uint64_t get_queued_bytes() const {
    return queued_runs_.get_used_bytes() + (queued_sequences_.size() * kWriteOverheadBytes);
  }

  void insert_in_memory(const BlockRun& run) {
    recent_runs_.insert_run(run);
    enforce_memory_limit();
  }

  // A run that is in both stores is charged twice, which errs on the safe side.
  void enforce_memory_limit() {
    recent_runs_.evict_down_to(memory_bytes_ - std::min(memory_bytes_, get_queued_bytes()));
    memory_gauge_.Set(recent_runs_.get_used_bytes() + get_queued_bytes());
    queued_gauge_.Set(get_queued_bytes());
  }

  void queue_write(BlockRun run, std::optional<ChunkDerivation> derivation = std::nullopt) {
    if (queued_sequences_.empty()) {
      last_progress_time_ = loop_.get_time();
    } else if (get_queued_bytes() + MemoryStore::get_charged_bytes(run) + kWriteOverheadBytes >
               memory_bytes_ / kWriteSkipDivisor) {
      skipped_writes_.Increment();
      return;
    }
    queued_runs_.insert_run(run);
    tasks_.spawn(run_write(run.key, std::move(run.slice), std::move(derivation)));
  }

  Task<> run_write(EntryKey key, ChunkSlice slice, std::optional<ChunkDerivation> derivation) {
    const uint32_t begin_block = slice.blocks.begin;
    const auto sequence = queued_sequences_.insert(queued_sequences_.end(), next_write_sequence_++);
    bool is_written = false;
    if (derivation) is_written = co_await recipes_.write_chunk(slice, *std::move(derivation));
    if (!is_written && !co_await disk_.write_slice(key.kind, std::move(slice))) {
      skipped_writes_.Increment();
      // release_memory() may have relied on this write.
      const BlockRun* run = queued_runs_.find_run(key, begin_block);
      if (run != nullptr && key.kind == EntryKind::kChunk) recent_runs_.insert_run(*run);
    }
    queued_sequences_.erase(sequence);
    queued_runs_.erase_run(key, begin_block);
    last_progress_time_ = loop_.get_time();
    enforce_memory_limit();
    write_completed_.notify_all();
  }

  EventLoop& loop_;
  uint64_t memory_bytes_;
  Sha256 binding_;
  MemoryStore recent_runs_;
  // Readable until their disk write has ended.
  MemoryStore queued_runs_;
  std::set<uint64_t> queued_sequences_;
  uint64_t next_write_sequence_ = 0;
  TimePoint last_progress_time_;
  Condition write_completed_;
  Counter& memory_hits_;
  Counter& disk_hits_;
  Counter& misses_;
  Counter& skipped_writes_;
  Gauge& memory_gauge_;
  Gauge& queued_gauge_;
  DiskTier disk_;
  RecipeStore recipes_;
  TaskScope tasks_;
};

}  // namespace
}  // namespace capfs::cache

namespace capfs {

std::unique_ptr<Cache> Cache::open(EventLoop& loop, Disk& disk, Metrics& metrics,
                                   const CacheOptions& options) {
  return std::make_unique<cache::TieredCache>(loop, disk, metrics, options);
}

}  // namespace capfs
