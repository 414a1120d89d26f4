#pragma once

#include <cstddef>
#include <cstdint>

#include "base/units.h"

namespace capfs {

// Chooses the congestion control of a connection between a worker and a server. After an idle
// period CUBIC returns to its initial window, and then needs 7 round trips for 1 MB. BBR keeps the
// window and paces it, but overflows shared links in long transfers. So a burst starts with BBR and
// continues with CUBIC. See journal/small-handoffs.md.
class CongestionSelector {
 public:
  // On a shorter path, slow start costs less than the transfer.
  static constexpr Duration kMinRoundTripTime = 500us;
  // Half of TCP's least retransmission timeout, after which it counts a connection as idle.
  static constexpr Duration kIdleDuration = 100ms;
  static constexpr size_t kMinBurstWriteBytes = 4 * kKiB;
  static constexpr uint64_t kMaxBurstBytes = 3 * kMiB;

  // kStartBbr also discards the rate estimate of an earlier burst, which may have shared the link.
  enum class Action : uint8_t { kNone, kStartBbr, kSelectCubic };

  // Call before each write to the socket, which starts with CUBIC.
  Action record_write(size_t byte_count, TimePoint now);

 private:
  TimePoint idle_time_ = TimePoint::min();
  uint64_t burst_bytes_ = 0;
  bool is_bbr_selected_ = false;
};

}  // namespace capfs
