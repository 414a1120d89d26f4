#include "metadata/files/leader/credit_policy.h"

#include <gtest/gtest.h>

#include "protocol/limits.h"
#include "sim/world/world.h"

namespace capfs::files {
namespace {

constexpr size_t kSessionCount = 3000;

class CreditPolicyTest : public testing::Test {
 protected:
  struct Load {
    size_t backlogged_count = 0;
    Duration queue_wait{};
    Duration confirmation_duration = 2ms;
  };

  // Returns the credits of session 1 afterwards.
  proto::SessionCredits apply_load(Duration duration, const Load& load) {
    for (; duration > 0s; duration -= 100ms) {
      world.advance_time(100ms);
      for (SessionId session_id = 1; session_id <= load.backlogged_count; ++session_id) {
        policy.record_demand(session_id, /*has_backlog=*/true);
      }
      policy.record_confirmation(load.confirmation_duration);
      policy.update_credits(load.queue_wait);
    }
    return policy.get_credits(1, kSessionCount);
  }

  sim::World world{1};
  CreditPolicy policy{world.get_host("leader").start_process().get_loop()};
};

TEST_F(CreditPolicyTest, OnlyASessionWithABacklogGetsALargeWindow) {
  EXPECT_EQ(apply_load(1s, {.backlogged_count = 1}).window_size(), kMaxWaitingRequests);
  EXPECT_EQ(policy.get_credits(2, kSessionCount).window_size(), 21);
  EXPECT_EQ(apply_load(3s, {}).window_size(), 21);
  EXPECT_FALSE(policy.is_withholding_credits());
}

TEST_F(CreditPolicyTest, LongQueueShrinksTheWindowsUntilItEnds) {
  EXPECT_EQ(apply_load(5s, {.backlogged_count = kSessionCount, .queue_wait = 1s}).window_size(), 2);
  EXPECT_TRUE(policy.is_withholding_credits());
  EXPECT_EQ(apply_load(5s, {}).window_size(), 21);
  EXPECT_FALSE(policy.is_withholding_credits());
}

TEST_F(CreditPolicyTest, QueueingDelayPacesManySessionsButNotAFew) {
  apply_load(1s, {});
  Load load{.backlogged_count = 3, .confirmation_duration = 200ms};
  EXPECT_EQ(apply_load(1s, load).send_interval_ms(), 0);
  load.backlogged_count = kSessionCount;
  EXPECT_GT(apply_load(1s, load).send_interval_ms(), 200);
  load.confirmation_duration = 2ms;
  EXPECT_EQ(apply_load(3s, load).send_interval_ms(), 0);
}

TEST_F(CreditPolicyTest, DistantFollowersCauseNoPacing) {
  const Load load{.backlogged_count = kSessionCount, .confirmation_duration = 100ms};
  EXPECT_EQ(apply_load(1s, load).send_interval_ms(), 0);
}

}  // namespace
}  // namespace capfs::files
