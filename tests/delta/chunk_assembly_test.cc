#include <gtest/gtest.h>

#include "client/delta/delta_reader.h"
#include "sim/world/world.h"
#include "support/content_assertions.h"

namespace capfs::sim {
namespace {

ChunkSlice make_chunk(const std::string& content) {
  ChunkSlice chunk = hash_chunk(Buffer::copy_from(content));
  chunk.piece_list = compute_piece_list(content);
  return chunk;
}

proto::ChunkReference make_reference(const ChunkSlice& chunk) {
  proto::ChunkReference reference;
  reference.set_digest(std::string(get_view(chunk.digest)));
  reference.set_size(chunk.chunk_size);
  return reference;
}

// The old chunk is cached, and the test is the source of the new one.
class ChunkAssemblyTest : public testing::Test {
 protected:
  ChunkAssemblyTest() {
    std::string content = world.get_random().generate_bytes(kMiB);
    old_chunk = make_chunk(content);
    cache->insert_blocks(old_chunk);
    reader.record_fill(make_reference(old_chunk), old_chunk);
    new_chunk = make_chunk(content.replace(300 * kKiB, 100 * kKiB, 100 * kKiB, 'x'));
    assembly.emplace(reader, make_reference(new_chunk));
  }
  ~ChunkAssemblyTest() override { process.crash(); }

  Task<Result<EncodedBlocks>> read_part(proto::ChunkPart part) {
    ++request_count;
    EncodedBlocks bytes = extract_chunk_part(new_chunk, part).value();
    if (!part.ranges().empty()) modify_ranges(bytes);
    co_return bytes;
  }
  std::optional<ChunkSlice> assemble_chunk() {
    auto task = assembly->read_chunk(std::bind_front(&ChunkAssemblyTest::read_part, this));
    return world.run_task(process, std::move(task)).value();
  }
  void expect_mismatch() {
    EXPECT_FALSE(assemble_chunk());
    EXPECT_EQ(metrics.get_value("capfs_client_assembly_mismatches_total"), 1);
    request_count = 0;
    EXPECT_FALSE(assemble_chunk());
    EXPECT_EQ(request_count, 0);
  }

  World world{1};
  SimulatedHost& host = world.get_host("client");
  SimulatedProcess& process = host.start_process(Role::kWorker);
  Metrics metrics;
  std::unique_ptr<Cache> cache = Cache::open(process.get_loop(), host.get_disk(), metrics, {});
  PieceCache pieces{process.get_loop(), host.get_disk(), *cache, metrics, kGiB};
  DeltaReader reader{process.get_loop(), pieces, metrics};
  ChunkSlice old_chunk;
  ChunkSlice new_chunk;
  std::optional<ChunkAssembly> assembly;
  std::function<void(EncodedBlocks&)> modify_ranges = [](EncodedBlocks&) {};
  int request_count = 0;
};

TEST_F(ChunkAssemblyTest, AssembledChunkHasItsHashesAndList) {
  const ChunkSlice chunk = assemble_chunk().value();
  EXPECT_TRUE(has_same_bytes(chunk.data.get_view(), new_chunk.data.get_view()));
  EXPECT_EQ(chunk.block_hashes, new_chunk.block_hashes);
  EXPECT_EQ(chunk.piece_list, new_chunk.piece_list);
  EXPECT_EQ(request_count, 2);
}

TEST_F(ChunkAssemblyTest, CollidingHashesDoNotYieldOldBytes) {
  new_chunk.piece_list = old_chunk.piece_list;
  expect_mismatch();
}

TEST_F(ChunkAssemblyTest, WrongZeroHashDoesNotYieldZeros) {
  new_chunk.piece_list.replace(2, kEncodedPieceSize - 2, kEncodedPieceSize - 2, '\0');
  expect_mismatch();
}

TEST_F(ChunkAssemblyTest, WrongHashCostsOnlyItsPiece) {
  new_chunk.piece_list[5] ^= 1;
  EXPECT_TRUE(has_same_bytes(assemble_chunk().value().data.get_view(), new_chunk.data.get_view()));
}

TEST_F(ChunkAssemblyTest, MalformedCompressedRangesAreAMismatch) {
  modify_ranges = [](EncodedBlocks& ranges) {
    ASSERT_LT(ranges.sizes.at(0), kBlockSize);
    ranges.bytes.get_mutable_data()[4] ^= 0x7f;
  };
  expect_mismatch();
}

TEST_F(ChunkAssemblyTest, ChunkWithoutAListIsNotAssembled) {
  new_chunk.piece_list.clear();
  EXPECT_FALSE(assemble_chunk());
  EXPECT_EQ(request_count, 1);
}

// The source has assembled the chunk too, and the reader has reused enough to accept its ranges.
class ForwardedDeltaTest : public ChunkAssemblyTest {
 protected:
  ForwardedDeltaTest() {
    new_chunk = assemble_chunk().value();
    request_count = 0;
  }

  void set_forwarded_range(uint32_t begin, uint32_t end, const ChunkSlice& chunk) {
    ChunkDelta delta{.piece_list = new_chunk.piece_list};
    delta.part.add_ranges()->set_begin(begin);
    delta.part.mutable_ranges(0)->set_end(end);
    delta.bytes = extract_chunk_part(chunk, delta.part).value_or(EncodedBlocks());
    new_chunk.delta = serialize_chunk_delta(delta);
  }
  int count_assembly_requests() {
    EXPECT_TRUE(
        has_same_bytes(assemble_chunk().value().data.get_view(), new_chunk.data.get_view()));
    return std::exchange(request_count, 0);
  }
};

TEST_F(ForwardedDeltaTest, SameOldVersionNeedsOneRequest) {
  EXPECT_EQ(count_assembly_requests(), 1);
}

TEST_F(ForwardedDeltaTest, OtherRangesNeedASecondRequest) {
  set_forwarded_range(0, 350 * kKiB, new_chunk);
  EXPECT_EQ(count_assembly_requests(), 2);
}

TEST_F(ForwardedDeltaTest, ExcessRangesAreUsedOnceAndThenDeclined) {
  set_forwarded_range(0, 700 * kKiB, new_chunk);
  EXPECT_EQ(count_assembly_requests(), 1);
  EXPECT_EQ(count_assembly_requests(), 2);
}

TEST_F(ForwardedDeltaTest, OldBytesAreAMismatch) {
  set_forwarded_range(0, 700 * kKiB, old_chunk);
  expect_mismatch();
}

TEST_F(ForwardedDeltaTest, RangeBeyondTheChunkIsRefused) {
  set_forwarded_range(0, kMiB + 1, new_chunk);
  EXPECT_FALSE(assemble_chunk());
  EXPECT_EQ(metrics.get_value("capfs_client_assembly_mismatches_total"), 0);
}

}  // namespace
}  // namespace capfs::sim
