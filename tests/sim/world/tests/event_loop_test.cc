#include <gmock/gmock.h>

#include <algorithm>

#include "base/async.h"
#include "sim/world/world.h"

namespace capfs::sim {
namespace {

using testing::ElementsAre;

class SimulatedLoopTest : public testing::Test {
 protected:
  Callback make_recorder(int value) {
    return [this, value] { values_.push_back(value); };
  }

  World world_{1};
  SimulatedHost& host_ = world_.get_host("host");
  SimulatedProcess& process_ = host_.start_process();
  SimulatedEventLoop& loop_ = process_.get_loop();
  std::vector<int> values_;
};

Task<> hold_while_sleeping(EventLoop* loop, std::shared_ptr<int> resource) {
  co_await sleep_for(*loop, 1s);
  ++*resource;
}

TEST_F(SimulatedLoopTest, RunsPostsInOrderAndTimersByDeadline) {
  loop_.start_timer(2s, make_recorder(4));
  loop_.start_timer(1s, make_recorder(3));
  loop_.cancel_timer(loop_.start_timer(1s, make_recorder(-1)));
  loop_.start_timer(Duration::max(), make_recorder(-2));
  loop_.post(make_recorder(1));
  loop_.dispatch(make_recorder(2));
  world_.advance_time(1h);
  EXPECT_THAT(values_, ElementsAre(1, 2, 3, 4));
}

TEST_F(SimulatedLoopTest, CancellingAnExpiredTimerLeavesLaterTimersRunning) {
  const TimerId expired_id = loop_.start_timer(1s, make_recorder(1));
  world_.advance_time(1s);
  loop_.start_timer(1s, make_recorder(2));
  loop_.cancel_timer(expired_id);
  world_.advance_time(1s);
  EXPECT_THAT(values_, ElementsAre(1, 2));
}

TEST_F(SimulatedLoopTest, PauseDefersCallbacksWhileTheClockRuns) {
  const TimePoint start_time = loop_.get_time();
  loop_.start_timer(1s, make_recorder(1));
  process_.pause();
  world_.advance_time(5s);
  loop_.post(make_recorder(2));
  EXPECT_THAT(values_, ElementsAre());
  process_.resume();
  world_.advance_time(0s);
  EXPECT_THAT(values_, ElementsAre(1, 2));
  EXPECT_EQ(loop_.get_time() - start_time, 5s);
}

TEST_F(SimulatedLoopTest, CrashDestroysCallbacksAndTasks) {
  const auto resource = std::make_shared<int>(0);
  const auto pending = process_.start_task(hold_while_sleeping(&loop_, resource));
  process_.spawn_task(hold_while_sleeping(&loop_, resource));
  world_.advance_time(1ms);
  loop_.offload(WorkKind::kDisk, [resource] { ++*resource; }, make_recorder(1));
  process_.crash();
  loop_.post([resource] { ++*resource; });
  EXPECT_EQ(resource.use_count(), 1);
  EXPECT_FALSE(world_.run_until_complete(pending));
  EXPECT_EQ(*resource, 0);
}

TEST_F(SimulatedLoopTest, DriftScalesTheClockAndTimers) {
  host_.get_clock().set_drift_ppm(250'000);
  const TimePoint start_time = loop_.get_time();
  world_.run_task(process_, sleep_for(loop_, 10s));
  EXPECT_GE(loop_.get_time() - start_time, 10s);
  EXPECT_EQ(std::chrono::round<std::chrono::microseconds>(world_.get_time()), 8s);
  EXPECT_NE(world_.get_host("other").get_clock().get_time(), loop_.get_time());
}

TEST_F(SimulatedLoopTest, WallClockStepLeavesTheMonotonicClock) {
  const TimePoint time = loop_.get_time();
  const int64_t wall_time_ns = loop_.get_wall_time_ns();
  host_.get_clock().step_wall_clock(-1h);
  EXPECT_EQ(Duration(loop_.get_wall_time_ns() - wall_time_ns), -1h);
  EXPECT_EQ(loop_.get_time(), time);
}

TEST_F(SimulatedLoopTest, OffloadedWorkIsReorderedAndPrecedesItsCompletion) {
  for (int index = 1; index <= 20; ++index) {
    loop_.offload(WorkKind::kCompute, make_recorder(index), make_recorder(-index));
  }
  world_.advance_time(1s);
  ASSERT_EQ(values_.size(), 40);
  for (int index = 1; index <= 20; ++index) {
    EXPECT_LT(std::ranges::find(values_, index), std::ranges::find(values_, -index));
  }
  std::erase_if(values_, [](int value) { return value < 0; });
  EXPECT_FALSE(std::ranges::is_sorted(values_));
}

}  // namespace
}  // namespace capfs::sim
