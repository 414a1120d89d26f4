#include "rpc/queue_delay_limiter.h"

#include <algorithm>
#include <utility>

namespace capfs {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr double kSampleWeight = 0.25;
constexpr double kMinDecreaseFactor = 0.5;
constexpr double kMaxIncreaseFactor = 2;
constexpr double kMaxRate = kGiB;
// The limit ends once the delay has been below this part of kMaxDelay for kLimitLifetime.
constexpr double kLowDelayRatio = 0.1;
constexpr Duration kLimitLifetime = 10s;

}  // namespace

bool QueueDelayLimiter::record_sample(const TcpState& state) {
  const std::optional<uint32_t> previous_limit = rate_limit_;
  if (const auto previous_bytes = std::exchange(acknowledged_bytes_, state.acknowledged_bytes)) {
    const double rate = static_cast<double>(state.acknowledged_bytes - *previous_bytes) /
                        Seconds(kSampleInterval).count();
    delivery_rate_ += kSampleWeight * (rate - delivery_rate_);
    if (rate_limit_ || state.round_trip_time > kMaxDelay) update_rate_limit(state);
  }
  if (!rate_limit_ && state.get_backlog_bytes() == 0) *this = {};
  return rate_limit_ != previous_limit;
}

// At a low rate the smoothed round trip lags by many seconds, so Little's law gives the delay.
void QueueDelayLimiter::update_rate_limit(const TcpState& state) {
  const double rate = std::max<double>(delivery_rate_, kMinRate);
  const double delay_ratio = Seconds(static_cast<double>(state.in_flight_bytes) / rate) / kMaxDelay;
  low_delay_duration_ = delay_ratio < kLowDelayRatio ? low_delay_duration_ + kSampleInterval : 0s;
  if (low_delay_duration_ >= kLimitLifetime) return rate_limit_.reset();
  // 1 at kMaxDelay.
  const double factor =
      std::max(kMinDecreaseFactor, kMaxIncreaseFactor - ((kMaxIncreaseFactor - 1) * delay_ratio));
  rate_limit_ = static_cast<uint32_t>(std::clamp<double>(rate * factor, kMinRate, kMaxRate));
}

}  // namespace capfs
