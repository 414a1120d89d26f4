// The uses that a shard cannot know.

#include "files/test_shard.h"

namespace capfs::files {
namespace {

const proto::FileServiceTotals& get_totals(TestShard& shard) {
  return shard.get_state().get_tables().totals;
}

TEST(UseLossesTest, NewShardHasLostNoUse) {
  TestShard shard;
  shard.open_session();
  shard.open_session();
  EXPECT_TRUE(get_totals(shard).has_use_losses());
  EXPECT_EQ(get_totals(shard).use_losses().lost_time_ns(), 0);
}

TEST(UseLossesTest, UpgradeCountsOnceAsAUseOfEveryFile) {
  TestShard shard;
  shard.apply_step({}, /*format_version=*/6);
  EXPECT_FALSE(get_totals(shard).has_use_losses());
  const int64_t upgrade_time_ns = shard.get_wall_time_ns();
  shard.apply_step({});
  const int64_t lost_time_ns = get_totals(shard).use_losses().lost_time_ns();
  EXPECT_GE(lost_time_ns, upgrade_time_ns);
  shard.step_wall_clock(std::chrono::hours(1));
  shard.apply_step({});
  EXPECT_EQ(get_totals(shard).use_losses().lost_time_ns(), lost_time_ns);
}

}  // namespace
}  // namespace capfs::files
