#pragma once

#include <deque>

#include "data/healing/garbage_queue.h"
#include "data/healing/shard_queries.h"

namespace capfs {

// Deletes the chunks that their shard declares garbage. It examines each new chunk once, and then
// only when the shard lists it as a candidate. It scans all chunks of a shard after a start, and
// when it has missed candidates, or a backup has held some.
class GarbageCollector {
 public:
  GarbageCollector(ServerContext& context, ShardQueries& queries);

  uint64_t get_retained_bytes() const { return garbage_.get_queued_bytes(); }

 private:
  struct ShardProgress {
    // The candidates up to this garbage generation are examined, or else the scan will reach them.
    std::optional<uint64_t> generation;
    std::optional<ChunkKey> scan_cursor;  // Set during a scan.
    std::deque<ChunkKey> new_keys;
    bool has_dropped_new_keys = false;
    // Set if a backup holds an examined chunk: the shard's oldest hold at that time.
    std::optional<uint64_t> awaited_hold_id;
  };

  void record_new_chunk(const ChunkKey& key);
  // Appends the stored chunks of `range`, or of all sessions if it is null, until `keys` is a full
  // page. Advances `cursor` past them, and returns false if there are no more.
  bool append_keys(ShardId shard_id, const proto::ChunkRange* range, ChunkKey& cursor,
                   std::vector<ChunkKey>& keys) const;
  Task<> start_collections();
  Task<> run_expiry();
  Task<> run_collection(ShardId shard_id);
  Task<Result<void>> collect_shard(ShardId shard_id);
  Task<Result<void>> collect_candidates(ShardId shard_id);
  Task<Result<void>> continue_scan(ShardId shard_id);
  // Fails if the leader is older than `min_generation`, because it may then overlook garbage.
  Task<Result<void>> collect_keys(ShardId shard_id, std::vector<ChunkKey> keys,
                                  uint64_t min_generation);

  ServerContext& context_;
  ShardQueries& queries_;
  std::deque<ShardProgress> shards_;  // A deque, because suspended tasks refer to its elements.
  Semaphore pacing_lock_;
  Counter& examined_count_;
  GarbageQueue garbage_;
  TaskScope tasks_;
};

}  // namespace capfs
