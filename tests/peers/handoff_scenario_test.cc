// Times are simulated, in units of the link's time for the file.

#include <gtest/gtest.h>

#include "peers/peer_scenario.h"

namespace capfs::sim {
namespace {

PeerScenarioResult run_verified(const PeerScenario& scenario) {
  PeerScenarioResult result = run_peer_scenario(scenario);
  EXPECT_EQ(result.failed_read_count, 0);
  return result;
}

TEST(PeerScenarioTest, SimultaneousReadersRelieveTheDataServers) {
  const PeerScenarioResult with_peers = run_verified({.data_server_count = 3});
  const PeerScenarioResult without_peers =
      run_verified({.peer_mode = PeerMode::kOff, .data_server_count = 3});
  EXPECT_LT(with_peers.get_server_share(), 0.2);
  EXPECT_EQ(without_peers.uploaded_bytes, 0);
  EXPECT_LT(3 * with_peers.relative_times.back(), without_peers.relative_times.back());
  EXPECT_LT(with_peers.max_uploaded_bytes, 1.6 * PeerScenario().file_size);
}

TEST(PeerScenarioTest, ReadersStageADirtyFileFromEachOther) {
  const PeerScenarioResult result = run_verified({.data_server_count = 3, .is_dirty = true});
  EXPECT_GT(result.staged_bytes, result.server_bytes);
}

TEST(PeerScenarioTest, ReferralsRelieveTheDataServers) {
  EXPECT_LT(run_verified({.peer_mode = PeerMode::kReferrals, .readers_per_data_server = 0})
                .get_server_share(),
            0.2);
}

TEST(PeerScenarioTest, LateReadersFetchFromThoseThatHaveFinished) {
  EXPECT_LT(run_verified({.readers_per_data_server = 0, .start_spread = 50}).get_server_share(),
            0.3);
}

TEST(PeerScenarioTest, PausingReadersStayInTheirSwarm) {
  constexpr size_t kReaderCount = 12;
  constexpr uint64_t kChunkCount = 32;
  const PeerScenarioResult result = run_verified({.data_server_count = 3,
                                                  .reader_count = kReaderCount,
                                                  .file_size = kChunkCount * kMiB,
                                                  .start_spread = 9,
                                                  .read_interval = 3s});
  EXPECT_LT(result.tracker_request_count, 2 * kReaderCount * kChunkCount);
}

TEST(PeerScenarioTest, BurstForOneChunkIsServedByPeersOverBoundedConnections) {
  const PeerScenarioResult result = run_verified({.reader_count = 60,
                                                  .file_size = kMiB,
                                                  .readers_per_data_server = 0,
                                                  .should_warm_connections = false});
  EXPECT_LT(result.get_server_share(), 0.1);
  EXPECT_LE(result.max_connection_count, 10);
}

TEST(PeerScenarioTest, IdleDataServersSupplyAFewReaders) {
  EXPECT_EQ(run_verified({.reader_count = 8, .file_size = kMiB}).peer_bytes, 0);
  EXPECT_GT(run_verified({.reader_count = 3}).get_server_share(), 0.8);
}

TEST(PeerScenarioTest, WarmConnectionsCarryAHandoffWithoutDuplicates) {
  // By default, the idle data servers supply more readers of a small file.
  const std::vector<std::pair<PeerScenario, double>> cases{
      {{.file_size = kMiB, .readers_per_data_server = 0.7}, 0.3},
      {{.file_size = kMiB}, 0.5},
      {{.file_size = 16 * kMiB}, 0.3}};
  for (auto [scenario, max_server_share] : cases) {
    scenario.reader_count = 60;
    const PeerScenarioResult result = run_verified(scenario);
    EXPECT_LT(result.get_server_share(), max_server_share);
    EXPECT_LT(result.uploaded_bytes, result.peer_bytes + kMiB);  // Piece lists are the excess.
    scenario.should_warm_connections = false;
    EXPECT_LT(3 * result.new_connection_count, run_verified(scenario).new_connection_count);
  }
}

TEST(PeerScenarioTest, ScanOfACommittedFileJoinsNoStripeSwarm) {
  PeerScenario scenario{.data_server_count = 3};
  const double request_count = run_verified(scenario).tracker_request_count;
  scenario.stripe_count = 1000;  // The file is too small for so many.
  EXPECT_EQ(request_count, run_verified(scenario).tracker_request_count);
}

TEST(PeerScenarioTest, FasterProcessorsUploadMore) {
  const PeerScenarioResult result = run_verified(
      {.data_server_count = 3, .file_size = 128 * kMiB, .processor_bytes_per_second = 100'000'000});
  EXPECT_GT(result.max_uploaded_bytes, 2 * result.min_uploaded_bytes);
  // With equal uploads, the slowest processor would take 3.8.
  EXPECT_LT(result.relative_times.back(), 3.4);
}

TEST(PeerScenarioTest, SlowReadersDoNotSetTheRateOfTheOthers) {
  const PeerScenario scenario{.file_size = 128 * kMiB, .rack_count = 3, .slow_reader_count = 2};
  const PeerScenarioResult result = run_verified(scenario);
  // A slow reader takes 10.
  EXPECT_LT(result.relative_times.back(), 1.4);
  EXPECT_LT(result.slow_reader_uploaded_bytes, 0.1 * scenario.file_size);
}

TEST(PeerScenarioTest, SlowReadersDoNotSetTheRateOfTheOthersWithoutRacks) {
  const PeerScenario scenario{.file_size = 256 * kMiB, .slow_reader_count = 2};
  const PeerScenarioResult result = run_verified(scenario);
  // A slow reader takes 10.
  EXPECT_LT(result.relative_times.back(), 1.3);
  EXPECT_LT(result.slow_reader_uploaded_bytes, 0.1 * scenario.file_size);
}

TEST(PeerScenarioTest, SlowDataServerDoesNotSetTheRateOfAStagedFile) {
  double time_sum = 0;
  for (const uint64_t seed : {1, 2, 3}) {
    time_sum += run_verified({.seed = seed,
                              .reader_count = 12,
                              .file_size = 200 * kMiB,
                              .is_dirty = true,
                              .dirty_write_rate = 10,
                              .rack_count = 3,
                              .slow_data_server_count = 1})
                    .relative_times.back();
  }
  // The upload is the limit if only some of the five other servers are primaries.
  EXPECT_LT(time_sum / 3, 1.2);
}

TEST(PeerScenarioTest, ChunkEntersEachRackAndZoneAboutOnce) {
  const PeerScenario scenario{.file_size = 128 * kMiB, .rack_count = 4, .zone_count = 2};
  const PeerScenarioResult result = run_verified(scenario);
  EXPECT_LT(result.copies_per_rack, 1.2);
  EXPECT_NEAR(result.cross_rack_bytes / (4 * scenario.file_size), result.copies_per_rack, 0.02);
  EXPECT_GE(result.cross_zone_bytes, 2 * scenario.file_size);
  EXPECT_LT(result.cross_zone_bytes, 1.3 * 2 * scenario.file_size);
  // Without failure domains, the uplinks take 2.5.
  EXPECT_LT(result.relative_times.back(), 1.3);
}

TEST(PeerScenarioTest, FirstMembersOfALargeSwarmLeaveTheDataServersToItsLowestRanks) {
  const PeerScenario scenario{.data_server_count = 3, .reader_count = 100, .file_size = 32 * kMiB};
  EXPECT_LT(run_verified(scenario).server_bytes, 4.5 * scenario.file_size);
}

TEST(PeerScenarioTest, DepthOfTheSwarmMayExceedTheReadAhead) {
  const PeerScenarioResult result =
      run_verified({.file_size = 96 * kMiB, .read_ahead_bytes = 4 * kMiB, .rack_count = 2});
  // Without the early fetches of the lower ranks, it takes 1.5.
  EXPECT_LT(result.relative_times.back(), 1.4);
}

TEST(PeerScenarioTest, SilentReadersCostTheirRacksFewRoundTrips) {
  const PeerScenarioResult result =
      run_verified({.file_size = 128 * kMiB, .rack_count = 3, .dying_reader_count = 3});
  // 0.3 s in all, the start of the swarm included.
  EXPECT_LT(result.relative_times.back(), 1.25);
  EXPECT_LT(result.copies_per_rack, 1.25);
}

TEST(PeerScenarioTest, RelayedChunksOfALongReadLeaveTheMemory) {
  const PeerScenarioResult result = run_verified({.data_server_count = 3,
                                                  .reader_count = 4,
                                                  .file_size = 256 * kMiB,
                                                  .disk_cache_bytes = kGiB,
                                                  .readers_per_data_server = 0});
  // A reader relays 40% of the chunks.
  EXPECT_GT(result.max_memory_bytes, 32 * kMiB);
  EXPECT_LT(result.max_memory_bytes, 64 * kMiB);
}

TEST(PeerScenarioTest, PartialReadersDoNotFetchForTheOthers) {
  const PeerScenario scenario{
      .reader_count = 12, .file_size = 128 * kMiB, .partial_reader_count = 4};
  EXPECT_LT(run_verified(scenario).max_partial_reader_bytes, 0.25 * scenario.file_size);
}

TEST(PeerScenarioTest, PowerLossOfReadersAndTheTrackerCausesNoTimeoutOrStampede) {
  const PeerScenarioResult result =
      run_verified({.dying_reader_count = 3, .does_tracker_die = true});
  EXPECT_GT(result.hedge_count, 0);
  // A request's timeout is 15 units.
  EXPECT_LT(result.relative_times.back(), 10);
  EXPECT_LT(result.get_server_share(), 0.3);
}

TEST(PeerScenarioTest, WrongBytesFromPeersAreNeverReturned) {
  for (const PeerMode mode : {PeerMode::kTrees, PeerMode::kReferrals}) {
    EXPECT_GT(run_verified({.peer_mode = mode, .reader_count = 12, .corrupting_reader_count = 6})
                  .wrong_reply_count,
              0);
  }
}

TEST(PeerScenarioTest, UploadStaysWithinItsLimit) {
  const PeerScenario scenario{.reader_count = 8, .upload_bytes_per_second = 10 * kMiB};
  const PeerScenarioResult result = run_verified(scenario);
  const double seconds = result.relative_times.back() * static_cast<double>(scenario.file_size) /
                         static_cast<double>(scenario.link_bytes_per_second);
  EXPECT_GT(result.max_uploaded_bytes, 0);
  EXPECT_LT(result.max_uploaded_bytes, (seconds + 0.2) * 10 * kMiB);
}

}  // namespace
}  // namespace capfs::sim
