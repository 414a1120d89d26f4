#include "base/page_cache_budget.h"

#include <gtest/gtest.h>

namespace capfs {
namespace {

TEST(PageCacheBudgetTest, AdmitsOneBurstAndRefillsUpToTheCapacity) {
  PageCacheBudget budget(100);
  EXPECT_TRUE(budget.admit_write(100, TimePoint(1h)));
  EXPECT_FALSE(budget.admit_write(50, TimePoint(1h + 1s)));
  EXPECT_FALSE(budget.admit_write(101, TimePoint(2h)));
  EXPECT_TRUE(budget.admit_write(100, TimePoint(2h)));
}

}  // namespace
}  // namespace capfs
