#pragma once

#include <algorithm>
#include <mutex>
#include <utility>

#include "base/units.h"

namespace capfs {

// Limits how fast writes may fill the kernel's page cache. A stream of gigabytes would otherwise
// evict the applications' pages, and pay for fresh pages instead of reusing a few. Thread-safe.
class PageCacheBudget {
 public:
  // The budget starts at `capacity_bytes`, and regains that much in kRefillDuration.
  explicit PageCacheBudget(uint64_t capacity_bytes)
      : capacity_bytes_(static_cast<double>(capacity_bytes)), available_bytes_(capacity_bytes_) {}

  // Returns false if `size` bytes that are written at `now` should leave the page cache.
  bool admit_write(uint64_t size, TimePoint now) {
    const std::scoped_lock lock(mutex_);
    if (now > refill_time_) {
      const std::chrono::duration<double> elapsed = now - std::exchange(refill_time_, now);
      available_bytes_ = std::min(
          capacity_bytes_, available_bytes_ + (capacity_bytes_ * (elapsed / kRefillDuration)));
    }
    if (available_bytes_ < static_cast<double>(size)) return false;
    available_bytes_ -= static_cast<double>(size);
    return true;
  }

 private:
  static constexpr Duration kRefillDuration = 1min;

  const double capacity_bytes_;
  std::mutex mutex_;
  double available_bytes_;
  TimePoint refill_time_;
};

}  // namespace capfs
