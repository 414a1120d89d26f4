#include "rpc/reservation_limiter.h"

#include <gtest/gtest.h>

namespace capfs {
namespace {

class ReservationLimiterTest : public testing::Test {
 protected:
  int count_admitted_claims(const std::string& host) {
    int admitted_count = 0;
    for (int index = 0; index < 100; ++index)
      admitted_count += limiter.admit_claim(host, now) ? 1 : 0;
    return admitted_count;
  }

  ReservationLimiter limiter;
  TimePoint now;
};

TEST_F(ReservationLimiterTest, UnconfirmedClaimsAreLimitedPerHostAndExpire) {
  EXPECT_EQ(count_admitted_claims("first"), ReservationLimiter::kMaxUnconfirmedClaimCount);
  EXPECT_EQ(count_admitted_claims("second"), ReservationLimiter::kMaxUnconfirmedClaimCount);
  now += ReservationLimiter::kClaimExpiryInterval;
  limiter.confirm_claim("first", /*was_admitted=*/false);
  EXPECT_EQ(count_admitted_claims("first"), 1);
  now += 1h;
  EXPECT_EQ(count_admitted_claims("first"), ReservationLimiter::kMaxUnconfirmedClaimCount);
}

TEST_F(ReservationLimiterTest, ConfirmedClaimsAreNotLimited) {
  for (size_t index = 0; index < 20'000; ++index) {
    const std::string host =
        std::to_string(index % (2 * ReservationLimiter::kMaxClaimingHostCount));
    ASSERT_TRUE(limiter.admit_claim(host, now));
    limiter.confirm_claim(host, /*was_admitted=*/true);
  }
}

TEST_F(ReservationLimiterTest, ClaimsOfManyHostsDoNotExcludeAnAuthenticatedHost) {
  for (size_t index = 0; index < ReservationLimiter::kMaxClaimingHostCount; ++index) {
    ASSERT_TRUE(limiter.admit_claim(std::to_string(index), now));
  }
  EXPECT_FALSE(limiter.admit_claim("server", now));
  limiter.confirm_claim("server", /*was_admitted=*/false);
  EXPECT_TRUE(limiter.admit_claim("server", now));
}

}  // namespace
}  // namespace capfs
