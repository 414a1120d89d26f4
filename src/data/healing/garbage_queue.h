#pragma once

#include <deque>
#include <set>

#include "data/server_context.h"

namespace capfs {

// Delays the deletion of garbage while space allows. A file is usually truncated or removed before
// its next version is written, and the recipes of that version need the old chunks.
class GarbageQueue {
 public:
  explicit GarbageQueue(ServerContext& context);

  // Deletes a chunk that is too small to be a source at once. Ignores a queued or absent one.
  void add_garbage(const ChunkKey& key);
  // Deletes the chunks that are past the retention time or beyond the bounds. Call it regularly.
  void delete_expired_garbage();
  uint64_t get_queued_bytes() const { return queued_bytes_; }

 private:
  struct Entry {
    ChunkKey key;
    uint32_t size = 0;
    TimePoint expiry_time;
  };

  void delete_chunk(const ChunkKey& key);

  ServerContext& context_;
  std::deque<Entry> entries_;  // The oldest first.
  std::set<ChunkKey> queued_keys_;
  uint64_t queued_bytes_ = 0;
  Counter& collected_count_;
  Gauge& queued_bytes_gauge_;
};

}  // namespace capfs
