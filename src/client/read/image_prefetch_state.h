#pragma once

#include <optional>

#include "base/units.h"

namespace capfs {

// The ImagePrefetcher's state for one handle.
struct ImagePrefetchState {
  uint64_t last_read_end = 0;
  uint64_t sequence_offset = 0;  // Where the contiguous reads up to `last_read_end` began.
  TimePoint last_read_time;
  uint64_t scattered_read_count = 0;
  Duration wait_time{};  // Of those reads.

  bool is_running = false;
  uint64_t next_offset = 0;
  uint64_t passed_bytes = 0;               // In the extents before `next_offset`.
  std::optional<double> bytes_per_second;  // Of the last batch.
};

}  // namespace capfs
