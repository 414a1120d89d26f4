#include "rpc/queue_delay_limiter.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace capfs {
namespace {

constexpr uint64_t kSamplesPerSecond = 1s / QueueDelayLimiter::kSampleInterval;
constexpr uint64_t kWindowBytes = 1500 * kKiB;

// One connection with an unlimited backlog, on a link whose queue drops nothing.
class QueueDelayLimiterTest : public testing::Test {
 protected:
  // Returns the longest delay of the queue during `duration`.
  Duration run_transfer(uint64_t link_rate, Duration duration) {
    Duration max_delay{};
    for (int count = 0; count < duration / QueueDelayLimiter::kSampleInterval; ++count) {
      const uint64_t sent_bytes = limiter.get_rate_limit().value_or(UINT32_MAX) / kSamplesPerSecond;
      state.in_flight_bytes = std::min(kWindowBytes, state.in_flight_bytes + sent_bytes);
      const uint64_t delivered_bytes =
          std::min(state.in_flight_bytes, link_rate / kSamplesPerSecond);
      state.in_flight_bytes -= delivered_bytes;
      state.acknowledged_bytes += delivered_bytes;
      state.round_trip_time = Duration(state.in_flight_bytes * std::nano::den / link_rate);
      max_delay = std::max(max_delay, state.round_trip_time);
      limiter.record_sample(state);
    }
    return max_delay;
  }

  QueueDelayLimiter limiter;
  TcpState state{.unsent_bytes = kMiB};
};

TEST_F(QueueDelayLimiterTest, DrainsADeepQueueAndKeepsTheLinkBusy) {
  constexpr uint64_t kLinkRate = 100 * kKiB;
  ASSERT_GT(run_transfer(kLinkRate, 1min), 10s);
  const uint64_t initial_bytes = state.acknowledged_bytes;
  EXPECT_LT(run_transfer(kLinkRate, 100s), 2 * QueueDelayLimiter::kMaxDelay);
  EXPECT_GT(state.acknowledged_bytes - initial_bytes, 90 * kLinkRate);
}

TEST_F(QueueDelayLimiterTest, ShortQueueCausesNoLimit) {
  run_transfer(2 * kMiB, 1min);
  EXPECT_EQ(limiter.get_rate_limit(), std::nullopt);
}

TEST_F(QueueDelayLimiterTest, LossWithoutQueueDelayCausesNoLimit) {
  state.in_flight_bytes = kMiB;
  state.round_trip_time = 100ms;
  for (int count = 0; count < 100; ++count) EXPECT_FALSE(limiter.record_sample(state));
}

TEST_F(QueueDelayLimiterTest, LimitEndsOnceTheLinkIsFast) {
  run_transfer(10 * kKiB, 1min);
  ASSERT_NE(limiter.get_rate_limit(), std::nullopt);
  run_transfer(kGiB, 12s);
  EXPECT_EQ(limiter.get_rate_limit(), std::nullopt);
}

TEST_F(QueueDelayLimiterTest, LimitOutlastsOnlyAShortPause) {
  run_transfer(10 * kKiB, 1min);
  state.unsent_bytes = state.in_flight_bytes = 0;
  limiter.record_sample(state);
  EXPECT_NE(limiter.get_rate_limit(), std::nullopt);
  for (uint64_t count = 0; count < 10 * kSamplesPerSecond; ++count) limiter.record_sample(state);
  EXPECT_EQ(limiter.get_rate_limit(), std::nullopt);
}

}  // namespace
}  // namespace capfs
