#include "rpc/idle_window_retainer.h"

#include <utility>

namespace capfs {

bool IdleWindowRetainer::record_write(size_t byte_count, TimePoint now) {
  const bool was_idle = now - std::exchange(write_time_, now) >= kMinIdleDuration;
  const bool needs_decision = was_idle && has_grown_window_;
  has_grown_window_ |= byte_count >= kMinBurstBytes;
  return needs_decision;
}

bool IdleWindowRetainer::should_retain_window(const TcpState& state) {
  if (retransmission_count_ != state.retransmission_count) {
    retransmission_count_ = state.retransmission_count;
    suspension_end_time_ = write_time_ + kSuspensionDuration;
  }
  const std::chrono::duration<double> max_duration = state.min_round_trip_time + kMaxQueueDelay;
  return write_time_ >= suspension_end_time_ && state.get_backlog_bytes() == 0 &&
         state.min_round_trip_time >= kMinRoundTripTime &&
         static_cast<double>(state.congestion_window_bytes) <=
             static_cast<double>(state.delivery_rate) * max_duration.count();
}

}  // namespace capfs
