#include <gtest/gtest.h>

#include "peers/peer_scenario.h"

namespace capfs::sim {
namespace {

TEST(SubscriberScenarioTest, SwarmKeepsUpWithAWriterBelowTheLinkRate) {
  const PeerScenario scenario{.subscribed_write_rate = 0.7};
  const PeerScenarioResult result = run_peer_scenario(scenario);
  EXPECT_EQ(result.failed_read_count, 0);
  EXPECT_LT(result.relative_times.back(), 0.5);
  EXPECT_LT(result.get_server_share(), 0.4);
  EXPECT_LT(result.server_bytes + result.peer_bytes,
            1.02 * scenario.reader_count * scenario.file_size);
}

}  // namespace
}  // namespace capfs::sim
