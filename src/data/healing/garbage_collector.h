#pragma once

#include <deque>

#include "data/healing/shard_queries.h"

namespace capfs {

// Deletes the chunks that their shard declares garbage. It examines each new chunk once, and scans
// a shard's chunks again only after the shard's garbage generation has changed.
class GarbageCollector {
 public:
  GarbageCollector(ServerContext& context, ShardQueries& queries);

 private:
  struct ShardProgress {
    // The generation before the last complete scan. nullopt forces a scan.
    std::optional<uint64_t> scanned_generation;
    std::vector<ChunkKey> new_keys;
    bool has_dropped_new_keys = false;
  };

  void record_new_chunk(const ChunkKey& key);
  // Advances `cursor` past the returned keys.
  std::vector<ChunkKey> list_shard_keys(ShardId shard_id, ChunkKey& cursor) const;
  Task<> start_collections();
  Task<> run_collection(ShardId shard_id);
  Task<Result<void>> collect_shard(ShardId shard_id);
  // Returns the shard's garbage generation.
  Task<Result<uint64_t>> collect_keys(ShardId shard_id, std::vector<ChunkKey> keys);

  ServerContext& context_;
  ShardQueries& queries_;
  std::deque<ShardProgress> shards_;  // A deque, because suspended tasks refer to its elements.
  Semaphore pacing_lock_;
  Counter& examined_count_;
  Counter& collected_count_;
  TaskScope tasks_;
};

}  // namespace capfs
