#include "base/system_event_loop.h"

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>
#include <sys/resource.h>

#include <functional>
#include <latch>
#include <set>

namespace capfs {
namespace {

using testing::ElementsAre;

class SystemEventLoopTest : public testing::Test {
 protected:
  ~SystemEventLoopTest() override { loop.stop(); }

  // Retries until the loop is idle, so that `callback` runs on the calling thread.
  void dispatch_inline(Callback callback) {
    const std::thread::id caller_id = std::this_thread::get_id();
    for (bool has_run = false; !has_run; std::this_thread::sleep_for(1ms)) {
      loop.run_and_wait([&] {
        has_run = std::this_thread::get_id() == caller_id;
        if (has_run) callback();
      });
    }
  }

  std::shared_ptr<WorkerPools> pools =
      std::make_shared<WorkerPools>(/*compute_thread_count=*/1, /*disk_thread_count=*/4);
  SystemEventLoop loop{pools};
  std::vector<int> events;
  std::latch finished{1};
};

TEST_F(SystemEventLoopTest, CallbacksWaitForStartAndRunInOrder) {
  loop.post([&] { events.push_back(1); });
  loop.dispatch([&] { events.push_back(2); });
  EXPECT_TRUE(events.empty());
  loop.start();
  ASSERT_TRUE(loop.run_and_wait([&] { events.push_back(3); }));
  EXPECT_THAT(events, ElementsAre(1, 2, 3));
}

TEST_F(SystemEventLoopTest, RandomValuesDoNotRepeatAcrossRefills) {
  std::set<uint64_t> values;
  for (int index = 0; index < 1000; ++index) values.insert(loop.generate_random());
  EXPECT_EQ(values.size(), 1000);
}

TEST_F(SystemEventLoopTest, TimersExpireInOrderUnlessCancelled) {
  const TimePoint start_time = loop.get_time();
  TimerId cancelled_id = 0;
  loop.start_timer(Duration::max(), [&] { events.push_back(-1); });
  loop.start_timer(-1s, [&] { loop.cancel_timer(cancelled_id); });
  cancelled_id = loop.start_timer(0s, [&] { events.push_back(-2); });
  loop.start_timer(10ms, [&] { events.push_back(1); });
  loop.start_timer(30ms, [&] {
    events.push_back(2);
    finished.count_down();
  });
  loop.start();
  finished.wait();
  loop.stop();
  EXPECT_GE(loop.get_time() - start_time, 30ms);
  EXPECT_THAT(events, ElementsAre(1, 2));
}

TEST_F(SystemEventLoopTest, TimerThatExpiresDuringAnInlineCallbackRunsAfterIt) {
  loop.start();
  loop.start_timer(1h, [] {});
  dispatch_inline([&] {
    loop.start_timer(1ms, [&] {
      events.push_back(2);
      finished.count_down();
    });
    std::this_thread::sleep_for(20ms);
    events.push_back(1);
  });
  finished.wait();
  loop.stop();
  EXPECT_THAT(events, ElementsAre(1, 2));
}

TEST_F(SystemEventLoopTest, ThreadBorrowsNoLoopAfterASlowInlineCallback) {
  loop.start();
  std::thread([&] {
    dispatch_inline([] { std::this_thread::sleep_for(700ms); });
    std::thread::id runner_id;
    loop.run_and_wait([&] { runner_id = std::this_thread::get_id(); });
    EXPECT_NE(runner_id, std::this_thread::get_id());
  }).join();
}

TEST_F(SystemEventLoopTest, EndlessCallbackChainReleasesTheCallerAndAdmitsTimers) {
  loop.start();
  std::function<void()> repost = [&] { loop.post(repost); };
  dispatch_inline(repost);
  loop.start_timer(1ms, [&] { finished.count_down(); });
  finished.wait();
  std::thread::id runner_id;
  loop.run_and_wait([&] { runner_id = std::this_thread::get_id(); });
  loop.stop();
  EXPECT_NE(runner_id, std::this_thread::get_id());
}

TEST_F(SystemEventLoopTest, CallbacksOfManyThreadsAreSerializedAndOrdered) {
  constexpr int kThreadCount = 4;
  constexpr int kIterationCount = 3000;
  std::latch completions(kThreadCount * kIterationCount * 2);
  events.resize(kThreadCount);
  int callback_count = 0;
  const auto count_completion = [&] {
    ++callback_count;
    completions.count_down();
  };
  const auto submit_callbacks = [&](int thread_index) {
    for (int iteration = 0; iteration < kIterationCount; ++iteration) {
      loop.dispatch([&, thread_index, iteration] {
        EXPECT_EQ(events[thread_index]++, iteration);
        loop.start_timer(iteration * 1us, count_completion);
        loop.offload(
            iteration % 2 == 0 ? WorkKind::kDisk : WorkKind::kCompute, [] {}, count_completion);
      });
    }
  };
  loop.start();
  std::vector<std::jthread> threads;
  threads.reserve(kThreadCount);
  for (int index = 0; index < kThreadCount; ++index) threads.emplace_back(submit_callbacks, index);
  completions.wait();
  loop.stop();
  EXPECT_EQ(callback_count, kThreadCount * kIterationCount * 2);
}

TEST_F(SystemEventLoopTest, BlockedDiskWorkDoesNotDelayComputeWork) {
  std::latch disk_threads_blocked(4);
  loop.start();
  for (int index = 0; index < 4; ++index) {
    loop.offload(
        WorkKind::kDisk,
        [&] {
          disk_threads_blocked.count_down();
          finished.wait();
        },
        [] {});
  }
  disk_threads_blocked.wait();
  loop.offload(WorkKind::kCompute, [&] { events.push_back(1); }, [&] { finished.count_down(); });
  finished.wait();
  loop.stop();
  EXPECT_THAT(events, ElementsAre(1));
}

TEST_F(SystemEventLoopTest, StopWaitsForRunningWorkAndDestroysEverythingPending) {
  const auto resource = std::make_shared<int>();
  const auto make_pending_callback = [&]() -> Callback {
    // The destructor calls the loop, as that of a suspended coroutine does.
    return [resource, cleanup = absl::Cleanup([&] { loop.post([] {}); })] { ADD_FAILURE(); };
  };
  std::latch work_started(1);
  loop.start();
  loop.offload(
      WorkKind::kCompute,
      [&] {
        work_started.count_down();
        while (loop.run_and_wait([] {})) std::this_thread::sleep_for(1ms);
        std::this_thread::sleep_for(20ms);
        events.push_back(1);
      },
      make_pending_callback());
  loop.offload(WorkKind::kCompute, make_pending_callback(), make_pending_callback());
  loop.start_timer(1h, make_pending_callback());
  work_started.wait();
  loop.stop();
  EXPECT_THAT(events, ElementsAre(1));
  loop.dispatch(make_pending_callback());
  loop.start_timer(0s, make_pending_callback());
  loop.offload(WorkKind::kDisk, make_pending_callback(), make_pending_callback());
  EXPECT_EQ(resource.use_count(), 1);
}

TEST_F(SystemEventLoopTest, StopEndsTheWaitOfWorkForAQueuedCallback) {
  std::latch work_started(1);
  // The loop is not started, so the callback stays queued.
  loop.offload(
      WorkKind::kCompute,
      [&] {
        work_started.count_down();
        if (!loop.run_and_wait([] { ADD_FAILURE(); })) events.push_back(1);
      },
      [] { ADD_FAILURE(); });
  work_started.wait();
  // If stop() overtakes the call, the result is the same.
  std::this_thread::sleep_for(50ms);
  loop.stop();
  EXPECT_THAT(events, ElementsAre(1));
}

TEST_F(SystemEventLoopTest, StoppingOneLoopLeavesSharedPoolsUsable) {
  SystemEventLoop other_loop(pools);
  other_loop.start();
  loop.start();
  loop.stop();
  other_loop.offload(WorkKind::kDisk, [&] { events.push_back(1); }, [&] { finished.count_down(); });
  finished.wait();
  EXPECT_THAT(events, ElementsAre(1));
}

TEST_F(SystemEventLoopTest, IdleLoopThreadDoesNotWake) {
  std::vector<rusage> samples;
  const auto sample_thread_usage = [&] { getrusage(RUSAGE_THREAD, &samples.emplace_back()); };
  loop.start_timer(0ms, sample_thread_usage);
  loop.start_timer(300ms, [&] {
    sample_thread_usage();
    finished.count_down();
  });
  loop.start();
  finished.wait();
  loop.stop();
  // One switch for the sleep, and some for contended locks.
  EXPECT_LE(samples.at(1).ru_nvcsw - samples.at(0).ru_nvcsw, 5);
}

TEST(WorkAdoptionTest, DispatchingThreadRunsOneWorkItemOutsideTheLoop) {
  SystemEventLoop loop;
  loop.start();
  std::thread([&] {
    SystemEventLoop::adopt_compute_work_on_this_thread();
    const std::thread::id own_id = std::this_thread::get_id();
    // The loop's own thread runs the callback if it is not idle yet.
    for (bool is_inline = false; !is_inline;) {
      std::atomic<int> adopted_count = 0;
      std::latch completions(3);
      const auto work = [&] {
        // This would abort on the loop.
        loop.run_and_wait([] {});
        if (std::this_thread::get_id() == own_id) ++adopted_count;
      };
      loop.dispatch([&] {
        is_inline = std::this_thread::get_id() == own_id;
        for (int index = 0; index < 3; ++index) {
          loop.offload(WorkKind::kCompute, work, [&] { completions.count_down(); });
        }
      });
      completions.wait();
      loop.run_and_wait([] {});
      EXPECT_EQ(adopted_count, is_inline ? 1 : 0);
    }
  }).join();
}

}  // namespace
}  // namespace capfs
