#pragma once

#include <optional>

#include "rpc/tcp_state.h"

namespace capfs {

// Limits the rate of one TCP connection while its packets wait long in the network's queues. TCP
// fills a queue until it drops packets, and a deep one would then delay the renewals and pings of
// all connections beyond their timeouts. Sets no limit below a round trip of kMaxDelay.
class QueueDelayLimiter {
 public:
  static constexpr Duration kSampleInterval = 250ms;
  static constexpr Duration kMaxDelay = 1s;
  // In bytes per second. The queue may be full of traffic that does not slow down.
  static constexpr uint32_t kMinRate = 2 * kKiB;

  // Call once per kSampleInterval, while the socket has a backlog or a limit. Returns true if
  // get_rate_limit() has changed.
  bool record_sample(const TcpState& state);
  // In bytes per second.
  std::optional<uint32_t> get_rate_limit() const { return rate_limit_; }

 private:
  void update_rate_limit(const TcpState& state);

  std::optional<uint64_t> acknowledged_bytes_;  // Of the previous sample of this transfer.
  double delivery_rate_ = 0;                    // Smoothed, in bytes per second.
  std::optional<uint32_t> rate_limit_;
  Duration low_delay_duration_{};
};

}  // namespace capfs
