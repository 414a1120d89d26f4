#pragma once

#include <cstddef>
#include <cstdint>

#include "rpc/tcp_state.h"

namespace capfs {

// Keeps the congestion window of a CUBIC connection over an idle period. At the next write, Linux
// would halve the window for each 200 ms of that period, down to 10 segments, and 1 MB would then
// need 7 round trips. It exempts BBR, so that one write selects BBR. See
// journal/handoff-round-trips.md.
class IdleWindowRetainer {
 public:
  // On a shorter path, slow start costs less than the transfer.
  static constexpr Duration kMinRoundTripTime = 500us;
  // TCP's least retransmission timeout.
  static constexpr Duration kMinIdleDuration = 200ms;
  // Smaller writes leave the window near its initial size.
  static constexpr size_t kMinBurstBytes = 64 * kKiB;
  // The retained windows of several servers would overflow the queue of a slower link.
  static constexpr Duration kMaxQueueDelay = 8ms;
  // After a loss, the connection must keep its slow-start threshold, which BBR resets.
  static constexpr Duration kSuspensionDuration = 30s;

  // Call before each write. Returns true if should_retain_window() must decide about it.
  bool record_write(size_t byte_count, TimePoint now);
  // `state` is that of the socket before the write.
  bool should_retain_window(const TcpState& state);

 private:
  TimePoint write_time_;
  TimePoint suspension_end_time_ = TimePoint::min();
  uint32_t retransmission_count_ = 0;  // At the previous decision.
  bool has_grown_window_ = false;
};

}  // namespace capfs
