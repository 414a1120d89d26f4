#include "rpc/data_plane/connection_selector.h"

#include <gtest/gtest.h>

namespace capfs {
namespace {

using enum ConnectionSelector::CallKind;

TEST(ConnectionSelectorTest, ControlCallOpensNoConnection) {
  ConnectionSelector selector;
  const auto transfer = selector.track_call(0, kBulk);
  std::ignore = selector.track_call(1, kControl);
  EXPECT_EQ(selector.select_used_connection(), 0);
  std::ignore = selector.track_call(1, kBulk);
  EXPECT_EQ(selector.select_used_connection(), 1);
}

TEST(ConnectionSelectorTest, ShortCallAvoidsABulkCall) {
  ConnectionSelector selector;
  const auto bulk_call = selector.track_call(0, kBulk);
  EXPECT_TRUE(selector.is_blocked_by_bulk());
  const auto first_call = selector.track_call(1, kShort);
  const auto second_call = selector.track_call(1, kShort);
  EXPECT_EQ(selector.select_used_connection(), 1);
  EXPECT_FALSE(selector.is_blocked_by_bulk());
}

}  // namespace
}  // namespace capfs
