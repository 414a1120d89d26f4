#include <future>

#include "base/system_event_loop.h"
#include "replica/store_fixture.h"
#include "sim/store/simulated_store.h"

namespace capfs {
namespace {

class StoreExecutorTest : public StoreFixture {
 protected:
  void SetUp() override {
    factory = sim::create_simulated_store_factory(simulated_disk);
    ASSERT_OK(open_store());
    ASSERT_OK(run_job([&] { store.put("key", "first"); }));
  }

  sim::PendingTask<Result<void>> start_job(Callback job) {
    return process.start_task(store.run_job(std::move(job)));
  }

  sim::SimulatedDisk& simulated_disk = world.get_host("host").get_disk();
};

Task<> expect_success(Task<Result<void>> task) { EXPECT_OK(co_await task); }

TEST_F(StoreExecutorTest, SuspendedJobExcludesLaterJobs) {
  simulated_disk.set_conditions({.store_miss_rate = 1, .store_miss_delay = 1s});
  const auto first = start_job([&] { store.put("key", store.get("key").value() + " second"); });
  bool has_started = false;
  const auto second = start_job([&] {
    has_started = true;
    EXPECT_EQ(store.get("key"), "first second");
  });
  world.advance_time(1500ms);
  EXPECT_FALSE(has_started);
  EXPECT_EQ(interruption_count, 2);
  EXPECT_GT(store.get_wait_duration(), 400ms);
  EXPECT_LE(store.get_wait_duration(), 500ms);
  ASSERT_TRUE(world.run_until_complete(second));
  EXPECT_TRUE(has_started);
  EXPECT_EQ(store.get_wait_duration(), 0s);
}

TEST_F(StoreExecutorTest, InterruptedScanVisitsEachKeyOnce) {
  Entries expected{{"key", "first"}};
  simulated_disk.set_conditions({.store_miss_rate = 0.1});
  ASSERT_OK(run_job([&] {
    for (uint64_t number = 0; number < 500; ++number) {
      store.put(format_key(number), expected[format_key(number)] = std::string(number * 8, 'x'));
    }
    EXPECT_EQ(read_all_entries(store), expected);
    for (size_t count = 1; count < 100; ++count) {
      EXPECT_EQ(scan_entries(store, "", "z", count).size(), count);
    }
  }));
  EXPECT_GT(get_wait_count(), 100);
}

TEST_F(StoreExecutorTest, ErrorUnwindsTheJobAndFailsLaterOnesUntilTheStoreIsReplaced) {
  simulated_disk.set_conditions({.capacity_bytes = 0, .store_miss_rate = 1});
  const auto resource = std::make_shared<int>();
  EXPECT_ERROR(run_job([&] {
                 const auto reference = std::make_shared<std::shared_ptr<int>>(resource);
                 store.put("key", "second");
                 ADD_FAILURE() << "a failed write returned";
               }),
               ErrorCode::kNoSpace);
  EXPECT_EQ(resource.use_count(), 1);
  simulated_disk.set_conditions({});
  EXPECT_ERROR(run_job([] { ADD_FAILURE() << "a job ran after a failure"; }), ErrorCode::kNoSpace);
  ASSERT_OK(open_store());
  EXPECT_OK(run_job([&] { store.put("key", "second"); }));
}

TEST_F(StoreExecutorTest, NextJobWaitsForTheAccessOfACancelledOne) {
  simulated_disk.set_conditions({.store_miss_rate = 1, .store_miss_delay = 2s});
  TaskScope tasks;
  tasks.spawn(expect_success(store.run_job([&] {
    store.get("key");
    ADD_FAILURE() << "a cancelled read returned";
  })));
  tasks.cancel_all();
  const auto next = start_job([] {});
  world.advance_time(1s);
  EXPECT_FALSE(next.is_complete());
  EXPECT_OK(run_job([&] { EXPECT_EQ(store.get("key"), "first"); }));
  EXPECT_TRUE(next.is_complete());
}

TEST_F(StoreExecutorTest, SlowQueryDelaysNoJobAndSeesNoLaterWrite) {
  simulated_disk.set_conditions({.store_miss_delay = 10s});
  std::optional<std::string> value;
  const auto query = process.start_task(
      store.query_snapshot([&value](KeyValueStore& snapshot) { value = snapshot.get("key"); }));
  ASSERT_OK(run_job([&] { store.put("key", "second"); }));
  world.advance_time(5s);
  EXPECT_FALSE(query.is_complete());
  EXPECT_GE(store.get_wait_duration(), 5s);
  ASSERT_TRUE(world.run_until_complete(query));
  EXPECT_EQ(store.get_wait_duration(), 0s);
  EXPECT_EQ(value, "first");

  simulated_disk.set_conditions({.read_error_rate = 1});
  const auto read_key = [](KeyValueStore& snapshot) { snapshot.get("key"); };
  EXPECT_ERROR(world.run_task(process, store.query_snapshot(read_key)), ErrorCode::kIoError);
}

TEST_F(StoreExecutorTest, QueriesThatQueuedBehindASlowOneAreRefused) {
  simulated_disk.set_conditions({.store_miss_delay = 3s});
  const auto read_key = [](KeyValueStore& snapshot) { snapshot.get("key"); };
  const auto slow_query = process.start_task(store.query_snapshot(read_key));
  EXPECT_ERROR(world.run_task(process, store.query_snapshot(read_key)), ErrorCode::kOverloaded);
  EXPECT_OK(slow_query.get_result());
  EXPECT_OK(world.run_task(process, store.query_snapshot(read_key)));
}

// A replica that has failed opens an older checkpoint, in which a live chunk would be garbage.
TEST_F(StoreExecutorTest, QueuedQueryFailsIfTheStoreIsReplaced) {
  simulated_disk.set_conditions({.store_miss_delay = 800ms});
  const auto read_key = [](KeyValueStore& snapshot) { EXPECT_EQ(snapshot.get("key"), "first"); };
  const auto slow_query = process.start_task(store.query_snapshot(read_key));
  const auto queued_query = process.start_task(store.query_snapshot(read_key));
  world.advance_time(100ms);
  store.fail_jobs({ErrorCode::kIoError, "injected"});
  world.advance_time(500ms);
  ASSERT_OK(open_store());
  ASSERT_TRUE(world.run_until_complete(queued_query));
  EXPECT_ERROR(queued_query.get_result(), ErrorCode::kUnavailable);
}

// A real loop resumes the job on whichever worker has finished its access.
TEST_F(StoreExecutorTest, JobMovesBetweenThreads) {
  simulated_disk.set_conditions({.store_miss_rate = 1});
  SystemEventLoop loop;
  StoreExecutor executor(loop, metrics, {}, [] {});
  TaskScope tasks;
  std::promise<std::string> final_value;
  loop.post([&] {
    tasks.spawn(expect_success(executor.replace_store(factory(*disk, {}).value(), [&] {
      for (int count = 0; count < 500; ++count) {
        executor.put("key", executor.get("key").value_or("") + "x");
      }
      final_value.set_value(executor.get("key").value());
    })));
  });
  loop.start();
  EXPECT_EQ(final_value.get_future().get(), std::string(500, 'x'));
  loop.stop();
}

}  // namespace
}  // namespace capfs
