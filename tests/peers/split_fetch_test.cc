// The readers of a small file relay its chunk in ranges. Times are simulated, in units of the
// link's time for the file.

#include "client/read/split_fetch.h"

#include "client/client_fixture.h"
#include "peers/peer_scenario.h"
#include "support/block_content.h"

namespace capfs::sim {
namespace {

constexpr PeerScenario kBurst{.file_size = 1'000'000, .latency = 100us};

TEST(SplitFetchScenarioTest, LevelsOfASwarmOverlap) {
  const PeerScenarioResult result = run_peer_scenario(kBurst);
  EXPECT_EQ(result.failed_read_count, 0);
  // The three replicas alone would take 8, and each level of whole chunks 3.
  EXPECT_LT(result.relative_times.back(), 4.5);
  EXPECT_LT(result.get_server_share(), 0.4);
  EXPECT_EQ(result.server_bytes + result.peer_bytes, kBurst.reader_count * kBurst.file_size);
}

TEST(SplitFetchScenarioTest, CorruptingAndDyingRelaysCauseNoWrongByte) {
  PeerScenario scenario = kBurst;
  scenario.corrupting_reader_count = 6;
  scenario.dying_reader_count = 3;
  scenario.failure_time = 1;
  const PeerScenarioResult result = run_peer_scenario(scenario);
  EXPECT_EQ(result.failed_read_count, 0);
  EXPECT_GT(result.wrong_reply_count, 0);
}

using SplitFetchTest = ClientFixture;

Task<Result<ChunkSlice>> read_range(ChunkSlice chunk, BlockRange blocks) {
  ChunkSlice range = chunk.slice_blocks(blocks);
  // A source may also send a range without a size table.
  if (blocks.begin == 2) range.encoded = {};
  co_return range;
}

Task<Result<ChunkSlice>> read_range_slowly(EventLoop* loop, int* start_count, ChunkSlice chunk,
                                           BlockRange blocks) {
  ++*start_count;
  co_await sleep_for(*loop, 1s);
  co_return chunk.slice_blocks(blocks);
}

TEST_F(SplitFetchTest, LimitsTheConcurrentRanges) {
  const ChunkSlice chunk = hash_chunk(Buffer::copy_from(generate_bytes(kMiB)));
  EventLoop& loop = get_reader().get_process().get_loop();
  Condition changed(loop);
  SplitFetch fetch;
  int start_count = 0;
  const auto read = get_reader().start(fetch.read_chunk(
      &loop, chunk.chunk_size, std::bind_front(read_range_slowly, &loop, &start_count, chunk),
      &changed, /*max_range_count=*/3));
  get_world().advance_time(500ms);
  EXPECT_EQ(start_count, 3);
  ASSERT_TRUE(get_world().run_until_complete(read));
  EXPECT_EQ(start_count, 8);
}

TEST_F(SplitFetchTest, LaterMemberRequestsAPieceListOnlyAfterASimilarChunk) {
  start_cluster({.client_count = 3, .client_options = {.disk_cache_bytes = 64 * kMiB}});
  SimulatedClient& later_reader = cluster->get_client(2);
  get_world().advance_time(5s);
  const auto count_list_requests = [&](const std::string& path, const std::string& content) {
    const double initial_count = later_reader.get_metric("capfs_client_piece_list_requests_total");
    save_file(get_writer(), path, content);
    EXPECT_TRUE(has_content(read_file(get_reader(), path), content));
    EXPECT_TRUE(has_content(read_file(later_reader, path), content));
    get_world().advance_time(1s);
    return later_reader.get_metric("capfs_client_piece_list_requests_total") - initial_count;
  };
  const std::string content = generate_bytes(900'000);
  EXPECT_EQ(count_list_requests("/unrelated", generate_bytes(900'000)), 0);
  EXPECT_EQ(count_list_requests("/first", content), 0);
  EXPECT_EQ(count_list_requests("/second", "prefix" + content), 0);
  EXPECT_EQ(count_list_requests("/third", "other prefix" + content), 1);
}

TEST_F(SplitFetchTest, ConcatenatesPlainAndEncodedRanges) {
  const ChunkSlice chunk = make_encoded_chunk("tzrtrzt");
  EventLoop& loop = get_reader().get_process().get_loop();
  Condition changed(loop);
  SplitFetch fetch;
  const Result<ChunkSlice> result =
      get_reader().run(fetch.read_chunk(&loop, chunk.chunk_size, std::bind_front(read_range, chunk),
                                        &changed, /*max_range_count=*/2));
  ASSERT_OK(result);
  EXPECT_OK(verify_chunk_slice(*result));
  EXPECT_OK(decode_chunk_slice(*result));
  EXPECT_GT(result->get_saved_bytes(), 0);
  EXPECT_NE(fetch.find_range({4, 5}), nullptr);
  EXPECT_EQ(fetch.find_range({3, 5}), nullptr);
}

}  // namespace
}  // namespace capfs::sim
