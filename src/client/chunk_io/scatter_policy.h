#pragma once

#include "base/async.h"

namespace capfs {

// Decides whether a write sends its payload in ranges to all members of its copyset. That takes
// about a third of the time of a write through the primary, for 8 times the messages. So it is for
// the few chunks of a small file, on a network whose ranges arrive well within the servers'
// timeout.
class ScatterPolicy {
 public:
  static constexpr uint32_t kRangeSize = 128 * kKiB;

  bool should_scatter(size_t payload_size, TimePoint now) const {
    return is_fast_ && now >= suspension_end_time_ && payload_size > 2 * kRangeSize &&
           pending_write_count <= kMaxPendingWriteCount;
  }
  // Call for each successful write.
  void record_write(size_t payload_size, Duration latency, bool is_scattered, TimePoint now) {
    if (payload_size <= 2 * kRangeSize) return;
    is_fast_ = latency < kMaxLatency;
    // It may have waited for a lost range, as it would again if two members are partitioned.
    if (is_scattered && !is_fast_) suspension_end_time_ = now + kSuspensionDuration;
  }

  uint32_t pending_write_count = 0;  // Including the one that asks.

 private:
  static constexpr uint32_t kMaxPendingWriteCount = 3;
  static constexpr Duration kMaxLatency = 100ms;
  static constexpr Duration kSuspensionDuration = 5s;

  bool is_fast_ = false;
  TimePoint suspension_end_time_ = TimePoint::min();
};

}  // namespace capfs
