#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/async.h"
#include "protocol/chunk.h"

namespace capfs {

// Fetches a whole chunk as concurrent ranges of blocks. A client relays each range once it has
// verified it, so a level of a swarm adds the time of one range instead of the chunk's.
// See journal/small-handoffs.md.
class SplitFetch {
 public:
  using RangeReader = std::function<Task<Result<ChunkSlice>>(BlockRange)>;

  // Reads `max_range_count` ranges at once.
  // Notifies `changed` after each range. Fails with the error of the first range that has failed.
  Task<Result<ChunkSlice>> read_chunk(EventLoop* loop, uint32_t chunk_size, RangeReader read_range,
                                      Condition* changed, uint32_t max_range_count);
  // Returns null unless one verified range contains `blocks`.
  const ChunkSlice* find_range(BlockRange blocks) const;

 private:
  std::vector<std::optional<Result<ChunkSlice>>> ranges_;
};

}  // namespace capfs
