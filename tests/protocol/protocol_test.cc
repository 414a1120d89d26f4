#include <gtest/gtest.h>

#include <functional>

#include "protocol/chunk.h"
#include "protocol/extent_map.h"
#include "protocol/limits.h"
#include "protocol/range_set.h"
#include "support/result_assertions.h"

namespace capfs {
namespace {

proto::Extent make_inline_extent(uint64_t offset, const std::string& data) {
  proto::Extent extent;
  extent.set_offset(offset);
  extent.set_length(static_cast<uint32_t>(data.size()));
  extent.set_inline_data(data);
  return extent;
}

proto::Extent make_chunk_extent(uint64_t offset, uint32_t length) {
  proto::Extent extent;
  extent.set_offset(offset);
  extent.set_length(length);
  extent.mutable_chunk()->set_size(length);
  extent.mutable_chunk()->set_digest(std::string(sizeof(Digest), 'd'));
  return extent;
}

TEST(ChunkTest, VerifiesPartialSliceAndRejectsEachChange) {
  std::string data((2 * kBlockSize) + 10, 'a');
  data[kBlockSize] = 'b';
  ChunkSlice valid = hash_chunk(Buffer::copy_from(data));
  valid.blocks = {1, 3};
  valid.data = valid.data.slice(kBlockSize, kBlockSize + 10);
  EXPECT_OK(verify_chunk_slice(valid));

  const std::vector<std::function<void(ChunkSlice&)>> changes{
      [](ChunkSlice& slice) {
        slice.data = Buffer::copy_from(std::string(slice.data.size(), '\0'));
      },
      [](ChunkSlice& slice) { slice.data = slice.data.slice(0, kBlockSize); },
      [](ChunkSlice& slice) { slice.block_hashes[0] ^= 1; },
      [](ChunkSlice& slice) { slice.digest[0] ^= 1; },
      [](ChunkSlice& slice) { slice.blocks.end = 4; }};
  for (const auto& change : changes) {
    ChunkSlice slice = valid;
    change(slice);
    EXPECT_ERROR(verify_chunk_slice(slice), ErrorCode::kCorrupt);
  }
}

TEST(ExtentMapTest, OverlaySplitsAndTruncationClips) {
  ExtentMap map;
  map.overlay(make_chunk_extent(0, 100));
  map.overlay(make_inline_extent(10, "abcde"));
  proto::Extent hole = make_inline_extent(8, "xxxx");
  hole.clear_source();
  map.overlay(hole);
  map.truncate(50);

  const std::vector<proto::Extent> extents = map.find_extents(5, 1000);
  ASSERT_EQ(extents.size(), 3);
  EXPECT_EQ(std::tuple(extents[0].offset(), extents[0].length(), extents[0].chunk_offset()),
            std::tuple(5, 3, 5));
  EXPECT_EQ(std::tuple(extents[1].offset(), extents[1].inline_data()), std::tuple(12, "cde"));
  EXPECT_EQ(std::tuple(extents[2].offset(), extents[2].length(), extents[2].chunk_offset()),
            std::tuple(15, 35, 15));
}

TEST(ExtentMapTest, SegmentLimitsCountExtentsAndInlineBytes) {
  ExtentMap map;
  for (size_t index = 0; index < kMaxSegmentExtents; ++index)
    map.overlay(make_chunk_extent(index, 1));
  map.overlay(make_inline_extent(kSegmentSize, std::string(kMaxSegmentInlineBytes + 1, 'x')));
  EXPECT_TRUE(map.is_segment_within_limits(0));
  EXPECT_FALSE(map.is_segment_within_limits(1));
  map.overlay(make_chunk_extent(1000, 1));
  EXPECT_FALSE(map.is_segment_within_limits(0));
}

TEST(ExtentMapTest, ValidationRejectsMalformedExtents) {
  EXPECT_OK(validate_extent(make_chunk_extent(kSegmentSize, kSegmentSize)));
  EXPECT_ERROR(validate_extent(make_chunk_extent(kSegmentSize - 1, 2)),
               ErrorCode::kInvalidArgument);
  EXPECT_ERROR(validate_extent(make_chunk_extent(0, 0)), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(validate_extent(make_chunk_extent(kUnboundedEnd, 1)), ErrorCode::kFileTooLarge);
  proto::Extent beyond_chunk = make_chunk_extent(0, 10);
  beyond_chunk.set_chunk_offset(UINT32_MAX);
  EXPECT_ERROR(validate_extent(beyond_chunk), ErrorCode::kInvalidArgument);
}

TEST(RangeSetTest, CoarseningFillsSmallestGaps) {
  RangeSet ranges;
  ranges.add(0, 10);
  ranges.add(12, 20);
  ranges.add(100, kUnboundedEnd);
  EXPECT_FALSE(ranges.overlaps(10, 12));
  ranges.coarsen(2);
  EXPECT_TRUE(ranges.contains(0, 20));
  EXPECT_FALSE(ranges.overlaps(20, 100));
  EXPECT_TRUE(ranges.contains(200, kUnboundedEnd));
  EXPECT_EQ(RangeSet(ranges.serialize()), ranges);
}

}  // namespace
}  // namespace capfs
