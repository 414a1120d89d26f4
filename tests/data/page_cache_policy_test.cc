#include "data/store/page_cache_policy.h"

#include <gtest/gtest.h>

namespace capfs {
namespace {

TEST(PageCachePolicyTest, AdmitsOnlyARecordThatIsReadRepeatedly) {
  PageCachePolicy policy;
  RecordLocation location{.segment_id = 1, .slot_index = 1, .chunk_size = 2 * kBlockSize};
  for (uint32_t count = 0; count < PageCachePolicy::kDirectReadCount; ++count) {
    EXPECT_EQ(policy.record_read(location, {0, 1}), PageCacheUse::kBypass);
    EXPECT_EQ(policy.record_read(location, {1, 2}), PageCacheUse::kBypass);
  }
  EXPECT_EQ(policy.record_read(location, {0, 1}), PageCacheUse::kFill);
  ++location.segment_id;
  EXPECT_EQ(policy.record_read(location, {0, 2}), PageCacheUse::kBypass);
}

}  // namespace
}  // namespace capfs
