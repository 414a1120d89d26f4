#pragma once

#include <algorithm>
#include <utility>

#include "base/units.h"

namespace capfs {

// A token bucket that starts at `capacity_bytes`, and regains that much in `refill_duration`.
class ByteBudget {
 public:
  ByteBudget(uint64_t capacity_bytes, Duration refill_duration)
      : capacity_bytes_(static_cast<double>(capacity_bytes)),
        refill_duration_(refill_duration),
        available_bytes_(capacity_bytes_) {}

  bool has_bytes(uint64_t size, TimePoint now) {
    if (now > refill_time_) {
      const std::chrono::duration<double> elapsed = now - std::exchange(refill_time_, now);
      available_bytes_ = std::min(
          capacity_bytes_, available_bytes_ + (capacity_bytes_ * (elapsed / refill_duration_)));
    }
    return available_bytes_ >= static_cast<double>(size);
  }

  // Takes nothing and returns false unless `size` bytes are available.
  bool take_bytes(uint64_t size, TimePoint now) {
    if (!has_bytes(size, now)) return false;
    available_bytes_ -= static_cast<double>(size);
    return true;
  }

 private:
  double capacity_bytes_;
  Duration refill_duration_;
  double available_bytes_;
  TimePoint refill_time_;
};

}  // namespace capfs
