#include "fuse/channel/reply_threads.h"

#include <gtest/gtest.h>

namespace capfs::fuse {
namespace {

TEST(ReplyThreadsTest, OneCallerStartsNoThread) {
  ReplyThreads threads(/*max_thread_count=*/2, /*poll_duration=*/10ms);
  for (int count = 0; count < 100000; ++count) {
    threads.observe_caller(1);
    Callback reply = [] {};
    ASSERT_FALSE(threads.try_submit(reply));
    ASSERT_TRUE(reply);
  }
}

TEST(ReplyThreadsTest, EveryAcceptedReplyRunsOnceWhileThreadsEnd) {
  constexpr int kReplyCount = 200;
  std::atomic<int> run_count = 0;
  {
    ReplyThreads threads(/*max_thread_count=*/2, /*poll_duration=*/20us);
    for (int accepted_count = 0; accepted_count < kReplyCount;) {
      for (const uint32_t thread_id : {1, 2}) threads.observe_caller(thread_id);
      Callback reply = [&] { ++run_count; };
      if (threads.try_submit(reply)) ++accepted_count;
    }
  }
  EXPECT_EQ(run_count, kReplyCount);
}

}  // namespace
}  // namespace capfs::fuse
