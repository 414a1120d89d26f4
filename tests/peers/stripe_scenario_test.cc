// Readers that each read a random 6% of a file. Times are simulated, in units of the link's time
// for the whole file, which is 13.4 s.

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "peers/peer_scenario.h"

namespace capfs::sim {
namespace {

class StripeScenarioTest : public testing::Test {
 protected:
  PeerScenarioResult run_readers() const {
    PeerScenarioResult result = run_peer_scenario(scenario);
    EXPECT_EQ(result.failed_read_count, 0);
    EXPECT_LT(result.max_partial_reader_bytes, 0.15 * scenario.file_size);
    return result;
  }

  // Slow links make the reads last for several renewals.
  PeerScenario scenario{.data_server_count = 3,
                        .reader_count = 60,
                        .file_size = 128 * kMiB,
                        .link_bytes_per_second = 10'000'000,
                        .should_warm_connections = false,
                        .max_range_block_count = 4,
                        .stripe_count = 24};
};

TEST_F(StripeScenarioTest, OwnersRelieveTheDataServersOverBoundedConnections) {
  const PeerScenarioResult result = run_readers();
  EXPECT_LT(result.get_server_share(), 0.3);
  EXPECT_EQ(result.hedge_count, 0);
  EXPECT_LT(result.new_connection_count, scenario.reader_count * scenario.stripe_count * 3 / 2);
  scenario.peer_mode = PeerMode::kOff;
  EXPECT_LT(1.4 * result.relative_times.back(), run_readers().relative_times.back());
}

TEST_F(StripeScenarioTest, FasterDataServersAnswerSmallReadsUpToALimit) {
  scenario.data_server_count = 12;
  scenario.readers_per_data_server = 0;
  scenario.reader_count = 144;
  scenario.link_bytes_per_second *= 2;
  scenario.max_range_block_count = 1;
  scenario.peer_latency = 10ms;
  // Without those reads the share is 0.14, and without the limit 0.36.
  EXPECT_NEAR(run_readers().get_server_share(), 0.205, 0.04);
}

TEST_F(StripeScenarioTest, IdleDataServersSupplyAFewReaders) {
  scenario.reader_count = 8;
  const PeerScenarioResult result = run_readers();
  EXPECT_EQ(result.peer_bytes, 0);
  EXPECT_EQ(result.new_connection_count, 0);
}

TEST_F(StripeScenarioTest, OwnersKeepServingAfterTheyCloseTheFile) {
  scenario.early_reader_count = 30;
  const PeerScenarioResult result = run_readers();
  EXPECT_LT(result.get_server_share(), 0.4);
  const std::vector<double>& uploaded_bytes = result.bytes_uploaded_after_close;
  ASSERT_EQ(uploaded_bytes.size(), scenario.early_reader_count);
  // The random ranges decide how much one owner is asked for.
  EXPECT_GT(std::ranges::min(uploaded_bytes), 0);
  EXPECT_GT(std::reduce(uploaded_bytes.begin(), uploaded_bytes.end()),
            2 * kMiB * uploaded_bytes.size());
}

TEST_F(StripeScenarioTest, SlowOwnersDoNotSetTheRateOfTheOthers) {
  scenario.slow_reader_count = 3;
  // Without peers, the readers take 1.2.
  EXPECT_LT(run_readers().relative_times.back(), 1.0);
}

TEST_F(StripeScenarioTest, PowerLossOfOwnersAndTheTrackerCausesNoTimeoutOrStampede) {
  scenario.data_server_count = 4;
  scenario.dying_reader_count = 3;
  scenario.does_tracker_die = true;
  scenario.failure_time = 0.15;
  const PeerScenarioResult result = run_readers();
  EXPECT_GT(result.hedge_count, 0);
  // A request's timeout would add 0.75 to the 0.72 of a run without faults.
  EXPECT_LT(result.relative_times.back(), 1.2);
  EXPECT_LT(result.get_server_share(), 0.4);
}

TEST_F(StripeScenarioTest, WrongBytesFromOwnersAreNeverReturned) {
  scenario.corrupting_reader_count = 15;
  EXPECT_GT(run_readers().wrong_reply_count, 0);
}

TEST_F(StripeScenarioTest, OwnersStayWithinTheUploadLimit) {
  scenario.upload_bytes_per_second = 256 * kKiB;
  const PeerScenarioResult result = run_readers();
  const double limit_bytes =
      result.relative_times.back() *
      static_cast<double>(scenario.file_size * scenario.upload_bytes_per_second) /
      static_cast<double>(scenario.link_bytes_per_second);
  EXPECT_GT(result.refused_request_count, 0);
  EXPECT_LT(result.max_uploaded_bytes, limit_bytes + kMiB);
}

}  // namespace
}  // namespace capfs::sim
