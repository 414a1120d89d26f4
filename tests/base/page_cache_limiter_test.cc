#include "base/page_cache_limiter.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <fstream>

namespace capfs {
namespace {

TEST(ByteBudgetTest, AdmitsOneBurstAndRefillsUpToTheCapacity) {
  ByteBudget budget(100, 1min);
  EXPECT_TRUE(budget.take_bytes(100, TimePoint(1h)));
  EXPECT_FALSE(budget.take_bytes(50, TimePoint(1h + 1s)));
  EXPECT_FALSE(budget.take_bytes(101, TimePoint(2h)));
  EXPECT_TRUE(budget.take_bytes(100, TimePoint(2h)));
}

int count_direct_writes(uint64_t page_cache_bytes, Duration write_interval) {
  PageCacheLimiter limiter({}, page_cache_bytes);
  int direct_count = 0;
  for (int index = 0; index < 1000; ++index) {
    if (limiter.admit_direct_write(kMiB, TimePoint(1h + (index * write_interval)))) ++direct_count;
  }
  return direct_count;
}

TEST(PageCacheLimiterTest, BuffersOnlyAFastStreamWithinTheBudget) {
  EXPECT_EQ(count_direct_writes(kGiB, 10ms), 1000);
  EXPECT_LT(count_direct_writes(kGiB, 1ms), 50);
  EXPECT_EQ(count_direct_writes(0, 1ms), 1000);
  EXPECT_EQ(count_direct_writes(256 * kMiB, 1ms), 1000);
}

TEST(PageCacheLimiterTest, BuffersTemporarilyAfterASlowDirectWrite) {
  PageCacheLimiter limiter({}, kGiB);
  limiter.record_direct_write(TimePoint(1h), TimePoint(1h + 1s));
  EXPECT_FALSE(limiter.admit_direct_write(kMiB, TimePoint(1h + 1s)));
  EXPECT_TRUE(limiter.admit_direct_write(kMiB, TimePoint(1h + 5s)));
}

TEST(PageCacheLimiterTest, StopsBufferingNearTheDirtyThresholdOfTheMachine) {
  const FileDescriptor vmstat(memfd_create("vmstat", MFD_CLOEXEC));
  const std::string path = fmt::format("/proc/self/fd/{}", vmstat.get());
  PageCacheLimiter limiter({}, kGiB, path);
  limiter.record_direct_write(TimePoint(1h - 1s), TimePoint(1h));
  std::ofstream(path) << "nr_dirty 80\nnr_dirty_background_threshold 100\n";
  EXPECT_TRUE(limiter.admit_direct_write(kMiB, TimePoint(1h)));
  std::ofstream(path) << "nr_dirty 70\nnr_dirty_background_threshold 100\n";
  EXPECT_FALSE(limiter.admit_direct_write(kMiB, TimePoint(1h + 500ms)));
}

}  // namespace
}  // namespace capfs
