#include "rpc/data_plane/hedge_policy.h"

#include <algorithm>

namespace capfs {
namespace {

constexpr double kMaxTokenCount = 4;
constexpr double kTokensPerRequest = 0.05;
constexpr double kTokensPerSecond = 1;
constexpr int kMaxBackoffExponent = 4;

}  // namespace

HedgePolicy::HedgePolicy(EventLoop& loop, Duration minimum_delay)
    : loop_(loop),
      minimum_delay_(minimum_delay),
      budget_(kMaxTokenCount, kTokensPerSecond, loop.get_time()) {}

// The estimator of TCP's retransmission timeout (RFC 6298).
void HedgePolicy::record_latency(Duration latency) {
  latency_deviation_ += (std::chrono::abs(latency - mean_latency_) - latency_deviation_) / 4;
  mean_latency_ += (latency - mean_latency_) / 8;
  budget_.add_tokens(kTokensPerRequest);
}

bool HedgePolicy::admit_hedge(TimePoint send_time, int hedge_count) {
  const TimePoint now = loop_.get_time();
  const Duration delay = std::max(minimum_delay_, (2 * mean_latency_) + (4 * latency_deviation_));
  if (now - send_time < delay * (1 << std::min(hedge_count, kMaxBackoffExponent))) return false;
  return budget_.try_take_token(now);
}

}  // namespace capfs
