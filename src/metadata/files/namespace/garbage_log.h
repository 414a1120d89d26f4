#pragma once

#include <deque>
#include <vector>

#include "base/ids.h"
#include "protocol/shard.pb.h"

namespace capfs::files {

// The newest ranges of chunks that may have become garbage, so that data servers examine only
// those. Each range advances the shard's garbage generation by one, which is the same on every
// replica. The ranges are not part of a snapshot: a data server that misses one scans all its
// chunks.
class GarbageLog {
 public:
  // Adds the chunks of a session with a sequence in [begin_sequence, end_sequence).
  void add_range(SessionId session_id, uint64_t begin_sequence, uint64_t end_sequence);
  // Call after each step. Returns the amount by which the step advanced the generation.
  size_t finish_step();

  // Lists the oldest ranges after `after_generation`, unless one is no longer retained.
  // `response.garbage_generation` must be the current generation.
  void list_ranges(uint64_t after_generation, proto::FindGarbageChunksResponse& response) const;

 private:
  struct Range {
    SessionId session_id = 0;
    uint64_t begin_sequence = 0;
    uint64_t end_sequence = 0;
  };

  std::deque<Range> ranges_;
  size_t step_range_count_ = 0;
};

}  // namespace capfs::files
