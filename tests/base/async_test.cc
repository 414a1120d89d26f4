#include "base/async.h"

#include <gmock/gmock.h>

#include "sim/world/world.h"

namespace capfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class AsyncTest : public testing::Test {
 protected:
  Task<> record_after_sleep(Duration delay, int event) {
    co_await sleep_for(loop, delay);
    events.push_back(event);
  }
  Task<> record_after_notification(Condition* condition, int event) {
    co_await condition->wait();
    events.push_back(event);
  }
  Task<> record_value(Task<int> task) { events.push_back(co_await task); }
  // Records `count` on admission, and holds the permit for one second.
  Task<> hold_permit(Semaphore* semaphore, int count) {
    const Semaphore::Permit permit = co_await semaphore->acquire(count);
    events.push_back(count);
    co_await sleep_for(loop, 1s);
  }

  sim::World world{/*seed=*/1};
  sim::SimulatedProcess& process = world.get_host("host").start_process();
  EventLoop& loop = process.get_loop();
  std::vector<int> events;
  Semaphore semaphore{loop, /*capacity=*/10};
  TaskScope scope;
};

Task<int> return_value(int value) { co_return value; }

Task<int64_t> sum_synchronously(int count) {
  int64_t sum = 0;
  for (int index = 0; index < count; ++index) sum += co_await return_value(1);
  co_return sum;
}

Task<> hold_until_cancelled(std::shared_ptr<int> /*resource*/, Promise<> promise) {
  co_await promise.wait();
}

TEST_F(AsyncTest, SynchronousCompletionsDoNotOverflowTheStack) {
  EXPECT_EQ(world.run_task(process, sum_synchronously(1'000'000)), 1'000'000);
}

TEST_F(AsyncTest, TaskStartsOnlyWhenAwaited) {
  Task<> task = record_value(return_value(7));
  EXPECT_THAT(events, IsEmpty());
  scope.spawn(std::move(task));
  EXPECT_THAT(events, ElementsAre(7));
  EXPECT_EQ(scope.get_task_count(), 0);
}

TEST_F(AsyncTest, CancellationDestroysFramesAndTimers) {
  const auto resource = std::make_shared<int>();
  scope.spawn(hold_until_cancelled(resource, Promise<>(loop)));
  scope.spawn(record_after_sleep(1s, 1));
  EXPECT_EQ(resource.use_count(), 2);
  scope.cancel_all();
  EXPECT_EQ(resource.use_count(), 1);
  world.advance_time(2s);
  EXPECT_THAT(events, IsEmpty());
}

TEST_F(AsyncTest, PromiseResumesItsWaiterLaterWithTheFirstValue) {
  const Promise<int> promise(loop);
  scope.spawn(record_value(promise.wait()));
  promise.set_value(1);
  promise.set_value(2);
  EXPECT_THAT(events, IsEmpty());
  world.advance_time(1ms);
  EXPECT_THAT(events, ElementsAre(1));
}

TEST_F(AsyncTest, WaiterMayBeDestroyedAfterItWasWoken) {
  const Promise<int> promise(loop);
  scope.spawn(record_value(promise.wait()));
  promise.set_value(1);
  scope.cancel_all();
  world.advance_time(1ms);
  EXPECT_THAT(events, IsEmpty());
}

TEST_F(AsyncTest, PromiseCanBeAwaitedAgainAfterATimeout) {
  const Promise<int> promise(loop);
  world.schedule_callback(1500ms, [&] { promise.set_value(5); });
  EXPECT_EQ(world.run_task(process, promise.wait_for(1s)), std::nullopt);
  EXPECT_EQ(world.run_task(process, promise.wait_for(1s)), 5);
  EXPECT_EQ(world.get_time(), 1500ms);
}

TEST_F(AsyncTest, ConditionWakesCurrentWaitersInArrivalOrder) {
  Condition condition(loop);
  EXPECT_FALSE(world.run_task(process, condition.wait_for(1s)));
  for (const int event : {1, 2, 3}) scope.spawn(record_after_notification(&condition, event));
  condition.notify_all();
  scope.spawn(record_after_notification(&condition, 4));
  world.advance_time(1s);
  EXPECT_THAT(events, ElementsAre(1, 2, 3));
}

TEST_F(AsyncTest, SemaphoreAdmitsInArrivalOrder) {
  for (const int count : {6, 5, 1, 20}) scope.spawn(hold_permit(&semaphore, count));
  EXPECT_EQ(semaphore.try_acquire(), nullptr);
  world.advance_time(500ms);
  EXPECT_THAT(events, ElementsAre(6));
  world.advance_time(1s);
  EXPECT_THAT(events, ElementsAre(6, 5, 1));
  world.advance_time(2s);
  EXPECT_THAT(events, ElementsAre(6, 5, 1, 20));
  EXPECT_EQ(semaphore.get_used_count(), 0);
}

TEST_F(AsyncTest, CancelledSemaphoreWaiterDoesNotBlockLaterOnes) {
  const Semaphore::Permit permit = semaphore.try_acquire(6);
  TaskScope cancelled_scope;
  cancelled_scope.spawn(hold_permit(&semaphore, 5));
  scope.spawn(hold_permit(&semaphore, 1));
  cancelled_scope.cancel_all();
  world.advance_time(1ms);
  EXPECT_THAT(events, ElementsAre(1));
  EXPECT_EQ(semaphore.get_waiter_count(), 0);
}

TEST_F(AsyncTest, SemaphoreWaiterCancelledAfterAdmissionReturnsItsUnits) {
  Semaphore::Permit permit = semaphore.try_acquire(10);
  scope.spawn(hold_permit(&semaphore, 5));
  permit.reset();
  EXPECT_EQ(semaphore.get_used_count(), 5);
  scope.cancel_all();
  EXPECT_EQ(semaphore.get_used_count(), 0);
}

TEST_F(AsyncTest, WaiterMayOutliveItsSemaphore) {
  auto heap_semaphore = std::make_unique<Semaphore>(loop, 1);
  Semaphore::Permit permit = heap_semaphore->try_acquire();
  scope.spawn(hold_permit(heap_semaphore.get(), 1));
  std::ignore = permit.release();
  heap_semaphore.reset();
  scope.cancel_all();
  EXPECT_THAT(events, IsEmpty());
}

TEST_F(AsyncTest, WaitForAllRunsTasksConcurrently) {
  std::vector<Task<>> tasks;
  tasks.push_back(record_after_sleep(3s, 1));
  tasks.push_back(record_after_sleep(2s, 2));
  tasks.push_back(record_value(return_value(3)));
  world.run_task(process, wait_for_all(loop, std::move(tasks)));
  world.run_task(process, wait_for_all(loop, {}));
  EXPECT_THAT(events, ElementsAre(3, 2, 1));
  EXPECT_EQ(world.get_time(), 3s);
}

TEST_F(AsyncTest, YieldRunsPostedCallbacksFirst) {
  loop.post([&] { events.push_back(1); });
  scope.spawn([](EventLoop* event_loop, std::vector<int>* output) -> Task<> {
    co_await yield_to_loop(*event_loop);
    output->push_back(2);
  }(&loop, &events));
  world.advance_time(1ms);
  EXPECT_THAT(events, ElementsAre(1, 2));
}

TEST_F(AsyncTest, OffloadedWorkOutlivesItsWaiter) {
  const auto result = run_offloaded(loop, WorkKind::kDisk, [&] { events.push_back(1); });
  scope.spawn(record_value(run_offloaded(loop, WorkKind::kCompute, [] { return 2; })));
  scope.cancel_all();
  world.advance_time(1s);
  EXPECT_THAT(events, ElementsAre(1));
  const auto value = world.run_task(
      process, run_offloaded(loop, WorkKind::kCompute, [] { return std::make_unique<int>(3); }));
  EXPECT_EQ(*value, 3);
}

}  // namespace
}  // namespace capfs
