#pragma once

#include <absl/container/btree_set.h>

#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "base/units.h"
#include "protocol/shard.pb.h"

namespace capfs {

// Keeps the chunks that were live when a hold began from being reported as garbage. Later chunks
// are collected as usual. Exists only in the memory of one leader; see docs/protocol/backup.md.
class ChunkHolds {
 public:
  // Fails with kStaleEpoch if there are too many holds.
  Result<void> begin_hold(uint64_t hold_id, TimePoint deadline);
  // Returns false if the hold has ended.
  bool renew_hold(uint64_t hold_id, TimePoint deadline);
  void end_hold(uint64_t hold_id);
  void end_expired_holds(TimePoint now);
  bool has_holds() const { return !holds_.empty(); }

  // Call with each key that is written to, or erased from, the shard's store.
  void record_insertion(std::string_view key);
  void record_erasure(std::string_view key);

  // Call after the chunks of `response` were found to be unreferenced.
  void exclude_held_chunks(const proto::FindGarbageChunksRequest& request,
                           proto::FindGarbageChunksResponse& response) const;

 private:
  using ChunkSet = absl::btree_set<std::pair<SessionId, uint64_t>>;
  struct Hold {
    uint64_t id = 0;
    TimePoint deadline;
    ChunkSet new_chunks;   // Live, and committed after the hold began.
    ChunkSet held_chunks;  // Live when the hold began, and unreferenced since.
  };

  void end_oversized_holds();

  std::vector<Hold> holds_;  // The oldest first.
};

}  // namespace capfs
