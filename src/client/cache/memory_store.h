#pragma once

#include <list>
#include <map>

#include "client/cache/disk_index.h"

namespace capfs::cache {

// Consecutive blocks of one chunk, or a whole record.
struct BlockRun {
  // Returns the part that starts at `block_index` and ends at `end_block` or earlier.
  BlockRun slice_blocks(uint32_t block_index, uint32_t end_block) const;

  EntryKey key;
  ChunkSlice slice;  // A record has the blocks [0, 1).
};

// `parts` are consecutive. They keep their encoding, so that a peer receives them compressed. The
// result has its plain bytes if each part has.
ChunkSlice join_slices(std::vector<ChunkSlice> parts);

// Block runs in memory, in least-recently-used order. No run of a key contains another.
class MemoryStore {
 public:
  // Returns the memory that `run` keeps alive, bookkeeping included.
  static uint64_t get_charged_bytes(const BlockRun& run);

  // Replaces the runs that `run` contains. Has no effect if one contains it.
  void insert_run(BlockRun run);
  // Removes the run of `key` that starts at `begin_block`, if there is one.
  void erase_run(const EntryKey& key, uint32_t begin_block);
  void erase_runs(const EntryKey& key);
  void evict_down_to(uint64_t byte_count);

  // Returns a run that has the block and marks it as used, or null. Valid until the next change.
  const BlockRun* find_run(const EntryKey& key, uint32_t block_index);
  BlockMask get_block_mask(const EntryKey& key) const;
  uint64_t get_used_bytes() const { return used_bytes_; }

 private:
  struct Position {
    bool operator<(const Position& other) const;

    EntryKey key;
    uint32_t begin_block;
  };
  using RunMap = std::map<Position, std::list<BlockRun>::iterator>;

  RunMap::iterator erase_position(RunMap::iterator position);

  std::list<BlockRun> runs_;  // The least recently used is first.
  RunMap runs_by_position_;
  uint64_t used_bytes_ = 0;
};

}  // namespace capfs::cache
