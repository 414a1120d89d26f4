#include "rpc/data_plane/connection_selector.h"

#include <gtest/gtest.h>

namespace capfs {
namespace {

TEST(ConnectionSelectorTest, OnlyAnOpenedConnectionCountsAsUsed) {
  ConnectionSelector selector;
  const auto transfer = selector.track_call(0, /*opens_connection=*/true);
  std::ignore = selector.track_call(1, /*opens_connection=*/false);
  EXPECT_EQ(selector.select_used_connection(), 0);
  std::ignore = selector.track_call(1, /*opens_connection=*/true);
  EXPECT_EQ(selector.select_used_connection(), 1);
}

}  // namespace
}  // namespace capfs
