#pragma once

#include <chrono>
#include <cstdint>

namespace capfs {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
// A reading of EventLoop::get_time(). Comparable only within one machine and boot.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;

inline constexpr uint64_t kKiB = uint64_t{1} << 10;
inline constexpr uint64_t kMiB = uint64_t{1} << 20;
inline constexpr uint64_t kGiB = uint64_t{1} << 30;

constexpr uint64_t divide_rounding_up(uint64_t value, uint64_t divisor) {
  return (value / divisor) + (value % divisor == 0 ? 0 : 1);
}

}  // namespace capfs
