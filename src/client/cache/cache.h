#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/async.h"
#include "base/disk.h"
#include "base/metrics.h"
#include "protocol/chunk.h"
#include "protocol/piece.pb.h"

namespace capfs {

struct CacheOptions {
  std::string cluster_id;  // A disk cache of another cluster is discarded.
  uint64_t memory_bytes = 256 * kMiB;
  uint64_t disk_bytes = 10 * kGiB;
  // Disk space for spilled dirty chunks, in addition to `disk_bytes`.
  uint64_t spill_bytes = 8 * kGiB;
};

inline constexpr Duration kCacheReadTimeout = 10s;

// Limits all disk reads of one operation together. Those that would exceed it are misses.
struct CacheReadDeadline {
  TimePoint get_end_time() const { return start_time + timeout; }

  TimePoint start_time;
  Duration timeout = kCacheReadTimeout;
};

// What a pass over the disk cache has read or removed.
struct CachePassResult {
  uint64_t entry_count = 0;
  uint64_t byte_count = 0;
  uint64_t damaged_entry_count = 0;
};

// How a whole chunk derives from other chunks.
struct ChunkDerivation {
  proto::ChunkRecipe recipe;
  // Those of `recipe.literal_part()`, if the caller has them in encoded form.
  std::optional<EncodedBlocks> literal_bytes;
};

// A dirty chunk on the cache disk, which is never evicted. Destroying the handle turns the chunk
// into an ordinary cache entry. Handles are destroyed before the cache.
class SpilledChunk {
 public:
  virtual ~SpilledChunk() = default;

  // Returns the whole verified chunk, without a timeout. An error means that the data is lost.
  virtual Task<Result<ChunkSlice>> read() = 0;
};

// A bounded memory cache in front of a bounded, persistent disk cache. Owned by one event loop.
// Keys name immutable content, so nothing is ever invalidated: the caller reaches an entry only
// through a digest or version that a held capability confirms. Whatever fails a check is dropped
// and reported as a miss, and a full or broken disk only causes misses.
class Cache {
 public:
  // Blocks while it loads the index. Never fails: without a usable disk it caches in memory only.
  static std::unique_ptr<Cache> open(EventLoop& loop, Disk& disk, Metrics& metrics,
                                     const CacheOptions& options);
  virtual ~Cache() = default;

  // Returns `blocks` if all of them are cached. Does not suspend on a memory hit.
  virtual Task<std::optional<ChunkSlice>> read_blocks(Digest digest, uint32_t chunk_size,
                                                      BlockRange blocks) = 0;
  // Returns a prefix of `blocks` in its stored form, possibly without `data`. Only its CRC32C is
  // checked, so the caller must verify what it derives. Keeps nothing cached longer.
  virtual Task<std::optional<ChunkSlice>> peek_blocks(Digest digest, BlockRange blocks,
                                                      CacheReadDeadline deadline) = 0;
  // Returns true if the index of either tier has all of `blocks`. A read may still miss.
  virtual bool contains_blocks(const Digest& digest, BlockRange blocks) const = 0;
  // Makes the verified `slice` readable at once, also if only encoded, and queues its disk write.
  virtual void insert_blocks(ChunkSlice slice) = 0;
  // Like insert_blocks() for a whole `chunk`. If the disk has enough of the sources in
  // `derivation`, it stores references to them instead of the blocks.
  virtual void insert_derived_chunk(ChunkSlice chunk, ChunkDerivation derivation) = 0;
  // Frees the memory of a chunk that is unlikely to be read soon, if the disk tier has it.
  virtual void release_memory(const Digest& digest) = 0;
  // For a chunk that is about to be fetched long before its read. While the result exists, the disk
  // tier evicts it after all others, and counts no read of it as a reuse. Destroy the result before
  // the cache.
  virtual std::shared_ptr<void> mark_as_unread(const Digest& digest) = 0;
  // Makes the cache forget a chunk that no file has. Its disk space is freed with its segment, and
  // until then a restart may find it again.
  virtual void erase_chunk(const Digest& digest) = 0;
  // Resumes when the memory that background disk writes hold is below its bound. The uploader
  // awaits it; fetches never do. It waits for at most 1 s, and not for a disk that has stopped
  // making progress.
  virtual Task<> wait_for_write_capacity() = 0;

  // Writes the whole `chunk` to disk and retains no memory. Fails with kNoSpace beyond
  // `spill_bytes`, or with the disk's error; the caller then keeps the chunk in memory. The task
  // may be destroyed while it waits.
  virtual Task<Result<std::unique_ptr<SpilledChunk>>> spill_chunk(ChunkSlice chunk) = 0;

  // Metadata records of up to 8 MiB, on disk only. The value of a key never changes.
  virtual Task<std::optional<Buffer>> read_record(std::string key) = 0;
  virtual void insert_record(std::string key, Buffer value) = 0;

  // Resumes when the background writes so far, index included, have been written (not synced).
  virtual Task<> flush() = 0;

  // Reads every disk entry, checks it against its digest, and drops the damaged ones.
  virtual Task<CachePassResult> verify_entries() = 0;
  // Empties both tiers, except for the disk segments that hold a spilled chunk or are being
  // written.
  virtual Task<Result<CachePassResult>> clear_entries() = 0;
};

}  // namespace capfs
