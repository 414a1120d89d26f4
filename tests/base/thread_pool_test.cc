#include "base/thread_pool.h"

#include <gtest/gtest.h>
#include <pthread.h>

#include <future>
#include <optional>

#include "base/thread_start.h"

namespace capfs {
namespace {

// While it exists, no thread can start, because the default stack exceeds the address space.
class ThreadStartFailure {
 public:
  ThreadStartFailure() {
    pthread_getattr_default_np(&old_attributes_);
    pthread_attr_t attributes;
    pthread_attr_init(&attributes);
    pthread_attr_setstacksize(&attributes, size_t{1} << 60);
    pthread_setattr_default_np(&attributes);
    pthread_attr_destroy(&attributes);
    EXPECT_FALSE(try_start_thread([] {}).joinable());
  }
  ~ThreadStartFailure() {
    pthread_setattr_default_np(&old_attributes_);
    pthread_attr_destroy(&old_attributes_);
  }

 private:
  pthread_attr_t old_attributes_{};
};

TEST(ThreadPoolTest, ReservedThreadRunsTheJobsWhileNoThreadCanStart) {
  constexpr int kJobCount = 100;
  std::atomic<int> finished_count = 0;
  std::promise<void> completion;
  ThreadPool pool("test", 8);
  ThreadPool::reserve_threads_of_all_pools();
  const ThreadStartFailure failure;
  for (int index = 0; index < kJobCount; ++index) {
    pool.submit([&] {
      if (++finished_count == kJobCount) completion.set_value();
    });
  }
  EXPECT_EQ(completion.get_future().wait_for(60s), std::future_status::ready);
}

TEST(ThreadPoolTest, FailedStartIsRepeatedWithoutAnotherSubmission) {
  ThreadPool::reserve_threads_of_all_pools();
  std::promise<void> completion;
  const std::future<void> result = completion.get_future();
  ThreadPool pool("test", 1);
  std::optional<ThreadStartFailure> failure(std::in_place);
  pool.submit([&] { completion.set_value(); });
  EXPECT_EQ(result.wait_for(50ms), std::future_status::timeout);
  failure.reset();
  EXPECT_EQ(result.wait_for(60s), std::future_status::ready);
}

}  // namespace
}  // namespace capfs
