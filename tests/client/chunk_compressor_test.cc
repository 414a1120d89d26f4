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

  // Reports 64 uploads of 1 MiB, one after the other.
  void record_transfers(ChunkCompressor& compressor, Duration duration) {
    for (int count = 0; count < 64; ++count) {
      world.advance_time(duration);
      compressor.record_transfer(chunk, duration, /*transfer_count=*/1);
    }
  }

  sim::World world{1};
  sim::SimulatedProcess& process = world.get_host("client").start_process();
  Metrics metrics;
  // Both codecs shrink its first block.
  ChunkSlice chunk = hash_chunk(Buffer::concatenate(std::array{
      Buffer::copy_from(std::string(kBlockSize, 'a')), generate_blocks("rrrrrrrrrrrrrrr")}));
};

TEST_F(ChunkCompressorTest, FollowsTheBottleneck) {
  ChunkCompressor compressor = make_compressor(CompressionMode::kAdaptive);
  compress_concurrently(compressor, 8);
  EXPECT_TRUE(is_compressing(compressor));
  compress_concurrently(compressor, 32);
  EXPECT_EQ(compressor.select_compression(kMiB), Compression::kLz4);
  compress_concurrently(compressor, 32);
  compressor.record_transfer(chunk, 5ms, /*transfer_count=*/4);
  EXPECT_FALSE(is_compressing(compressor));
  compressor.record_transfer(chunk, 50ms, /*transfer_count=*/32);
  EXPECT_TRUE(is_compressing(compressor));

  compress_concurrently(compressor, 64);
  world.advance_time(1min);
  EXPECT_TRUE(is_compressing(compressor));
}

TEST_F(ChunkCompressorTest, UsesLz4OnlyOnAFastLink) {
  for (const CompressionMode mode : {CompressionMode::kAdaptive, CompressionMode::kOn}) {
    ChunkCompressor compressor = make_compressor(mode);
    record_transfers(compressor, 8ms);
    EXPECT_EQ(compressor.select_compression(kMiB), Compression::kZstd);
    record_transfers(compressor, 1ms);
    EXPECT_EQ(compressor.select_compression(kMiB), Compression::kLz4);
    // A slow application is no evidence of a slow link, but a backlog is.
    record_transfers(compressor, 8ms);
    EXPECT_EQ(compressor.select_compression(kMiB), Compression::kLz4);
    compressor.record_transfer(chunk, 500ms, /*transfer_count=*/32);
    EXPECT_EQ(compressor.select_compression(kMiB), Compression::kZstd);
  }
}

TEST_F(ChunkCompressorTest, SimultaneousAcknowledgementsAreNoEvidenceOfAFastLink) {
  ChunkCompressor compressor = make_compressor(CompressionMode::kAdaptive);
  world.advance_time(1s);
  for (int index = 1; index <= 23; ++index) {
    compressor.record_transfer(chunk, index * 10ms, /*transfer_count=*/1);
  }
  EXPECT_EQ(compressor.select_compression(kMiB), Compression::kZstd);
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
