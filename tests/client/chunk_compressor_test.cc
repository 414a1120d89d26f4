#include "client/write/chunk_compressor.h"

#include <gtest/gtest.h>

#include "sim/world/world.h"
#include "support/block_content.h"

namespace capfs {
namespace {

class ChunkCompressorTest : public testing::Test {
 protected:
  ChunkCompressor make_compressor(CompressionMode mode) {
    return {process.get_loop(), metrics, mode};
  }

  bool is_compressing(ChunkCompressor& compressor) {
    return world.run_task(process, compressor.compress_chunk(chunk)).get_saved_bytes() > 0;
  }

  void compress_concurrently(ChunkCompressor& compressor, size_t chunk_count) {
    std::vector<sim::PendingTask<ChunkSlice>> tasks;
    while (tasks.size() < chunk_count)
      tasks.push_back(process.start_task(compressor.compress_chunk(chunk)));
    for (const auto& task : tasks) ASSERT_TRUE(world.run_until_complete(task));
  }

  sim::World world{1};
  sim::SimulatedProcess& process = world.get_host("client").start_process();
  Metrics metrics;
  ChunkSlice chunk = hash_chunk(generate_blocks("trrrrrrrrrrrrrrr"));
};

TEST_F(ChunkCompressorTest, FollowsTheBottleneck) {
  ChunkCompressor compressor = make_compressor(CompressionMode::kAdaptive);
  compress_concurrently(compressor, 8);
  EXPECT_TRUE(is_compressing(compressor));
  compress_concurrently(compressor, 32);
  compressor.record_transfer(chunk, 5ms, /*transfer_count=*/4);
  EXPECT_FALSE(is_compressing(compressor));
  compressor.record_transfer(chunk, 50ms, /*transfer_count=*/32);
  EXPECT_TRUE(is_compressing(compressor));

  compress_concurrently(compressor, 32);
  world.advance_time(1min);
  EXPECT_TRUE(is_compressing(compressor));
}

TEST_F(ChunkCompressorTest, CompressesForLocalServersOnlyWhileTheyAreSlow) {
  ChunkCompressor compressor = make_compressor(CompressionMode::kSlowLinkOnly);
  compressor.record_transfer(chunk, 30ms, /*transfer_count=*/32);
  EXPECT_FALSE(is_compressing(compressor));
  compressor.record_transfer(chunk, 500ms, /*transfer_count=*/32);
  EXPECT_TRUE(is_compressing(compressor));
  world.advance_time(1min);
  EXPECT_FALSE(is_compressing(compressor));
}

TEST_F(ChunkCompressorTest, FixedModesIgnoreTheBottleneck) {
  ChunkCompressor enabled_compressor = make_compressor(CompressionMode::kOn);
  compress_concurrently(enabled_compressor, 32);
  EXPECT_TRUE(is_compressing(enabled_compressor));
  ChunkCompressor disabled_compressor = make_compressor(CompressionMode::kOff);
  disabled_compressor.record_transfer(chunk, 500ms, /*transfer_count=*/32);
  EXPECT_FALSE(is_compressing(disabled_compressor));
}

}  // namespace
}  // namespace capfs
