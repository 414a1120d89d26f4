#pragma once

#include "base/event_loop.h"
#include "base/units.h"

namespace capfs {

// Detects bursts on one connection. A burst is recorded when it is queued or has arrived, so it
// counts for as long as a slow link may need for it, or for the next one.
class BulkTrafficDetector {
 public:
  void record_bytes(TimePoint now, size_t byte_count) {
    if (now >= window_end_time_) {
      window_end_time_ = now + kWindowDuration;
      window_bytes_ = 0;
    }
    window_bytes_ += byte_count;
    if (window_bytes_ >= kMinBurstBytes) burst_end_time_ = now + kBurstLifetime;
  }

  bool has_bulk_traffic(TimePoint now) const { return now < burst_end_time_; }

 private:
  static constexpr Duration kWindowDuration = 1s;
  static constexpr size_t kMinBurstBytes = 32 * kKiB;
  static constexpr Duration kBurstLifetime = 2min;

  TimePoint window_end_time_ = TimePoint::min();
  size_t window_bytes_ = 0;
  TimePoint burst_end_time_ = TimePoint::min();
};

}  // namespace capfs
