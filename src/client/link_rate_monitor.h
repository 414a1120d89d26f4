#pragma once

#include "base/event_loop.h"
#include "base/units.h"

namespace capfs {

// Detects a link on which saving bytes costs more time than sending them. Its samples are lower
// bounds of the link's rate, so a link is presumed slow until a sample exceeds kFastBytesPerSecond.
// See journal/cycles-per-byte.md. Owned by one event loop.
class LinkRateMonitor {
 public:
  static constexpr uint64_t kFastBytesPerSecond = 200 * kMiB;

  explicit LinkRateMonitor(EventLoop& loop) : loop_(loop) {}

  bool is_fast() const { return loop_.get_time() < fast_expiry_time_; }

  // Call when a transfer of `byte_count` encoded bytes has ended.
  void record_transfer(uint64_t byte_count, Duration duration);
  // Call when the link was the bottleneck at a rate below kFastBytesPerSecond.
  void record_slow_link() { fast_expiry_time_ = TimePoint::min(); }

 private:
  EventLoop& loop_;
  TimePoint sample_start_time_ = TimePoint::min();
  uint64_t sample_bytes_ = 0;  // Of the transfers that started at `sample_start_time_` or later.
  TimePoint fast_expiry_time_ = TimePoint::min();
};

}  // namespace capfs
