#include "protocol/block_codec.h"

#include <gmock/gmock.h>

#include "support/block_content.h"
#include "support/result_assertions.h"

namespace capfs {
namespace {

using testing::ElementsAre;
using testing::Lt;

void expect_round_trip(const Buffer& plain, Compression compression) {
  const Result<Buffer> decoded = decode_blocks(encode_blocks(plain, compression), plain.size());
  ASSERT_OK(decoded);
  EXPECT_TRUE(decoded->get_view() == plain.get_view()) << "size=" << plain.size();
}

TEST(BlockCodecTest, SelectsTheEncodingOfEachBlock) {
  const Buffer plain = generate_blocks("zrtz", 100);
  EXPECT_THAT(encode_blocks(plain, Compression::kNone).sizes,
              ElementsAre(0, kBlockSize, kBlockSize, 0));
  EXPECT_THAT(encode_blocks(plain, Compression::kZstd).sizes,
              ElementsAre(0, kBlockSize, Lt(kBlockSize * 0.6), 0));
}

TEST(BlockCodecTest, IncompressibleBytesAreNotCopied) {
  const Buffer plain = generate_blocks("rrr", 500);
  const EncodedBlocks encoded = encode_blocks(plain, Compression::kZstd);
  EXPECT_TRUE(encoded.sizes.empty());
  EXPECT_EQ(decode_blocks(encoded, plain.size())->data(), plain.data());
}

TEST(BlockCodecTest, DecodesWhatItEncodes) {
  for (const Compression compression :
       {Compression::kNone, Compression::kZstd, Compression::kLz4}) {
    expect_round_trip({}, compression);
    for (const char* kinds :
         {"z", "r", "t", "tzr", "rzt", "zzzzzzzzzzzzzzzz", "ztrztrztrztrztrt"}) {
      for (const uint32_t size : {1U, 9U, 1023U, 1024U, kBlockSize}) {
        expect_round_trip(generate_blocks(kinds, size), compression);
      }
    }
  }
}

TEST(BlockCodecTest, OneNonzeroBytePreventsElision) {
  for (const uint32_t offset : {0U, 1U, kBlockSize / 2, kBlockSize - 1}) {
    Buffer plain = generate_blocks("z");
    plain.get_mutable_data()[offset] = 1;
    EXPECT_TRUE(encode_blocks(plain, Compression::kNone).sizes.empty());
  }
}

TEST(BlockCodecTest, BlockOfZerosHasItsBlake3Hash) {
  for (const uint32_t size : {kBlockSize, 100U}) {
    const Buffer plain = generate_blocks("z", size);
    EXPECT_EQ(hash_chunk(plain).block_hashes, get_view(compute_blake3(plain.get_view())));
  }
}

TEST(BlockCodecTest, FrameMustDecodeToExactlyThePlainSize) {
  const EncodedBlocks encoded = encode_blocks(generate_blocks("t", 5000), Compression::kZstd);
  EXPECT_OK(decode_blocks(encoded, 5000));
  EXPECT_ERROR(decode_blocks(encoded, 4999), ErrorCode::kCorrupt);
  EXPECT_ERROR(decode_blocks(encoded, 5001), ErrorCode::kCorrupt);
  const uint32_t size = encoded.sizes.front() - 1;
  EXPECT_ERROR(decode_blocks({{size}, encoded.bytes.slice(0, size)}, 5000), ErrorCode::kCorrupt);
}

TEST(BlockCodecTest, Lz4BlockMustDecodeToExactlyThePlainSize) {
  const Buffer plain = Buffer::copy_from(std::string(5000, 'a'));
  const EncodedBlocks encoded = encode_blocks(plain, Compression::kLz4);
  ASSERT_THAT(encoded.sizes, ElementsAre(Lt(100)));
  EXPECT_NE(encoded.bytes.get_view(), encode_blocks(plain, Compression::kZstd).bytes.get_view());
  EXPECT_OK(decode_blocks(encoded, 5000));
  EXPECT_ERROR(decode_blocks(encoded, 4999), ErrorCode::kCorrupt);
  EXPECT_ERROR(decode_blocks(encoded, 5001), ErrorCode::kCorrupt);
  const uint32_t size = encoded.sizes.front() - 1;
  EXPECT_ERROR(decode_blocks({{size}, encoded.bytes.slice(0, size)}, 5000), ErrorCode::kCorrupt);
}

TEST(BlockCodecTest, PayloadChecksumCoversTheSizes) {
  ChunkSlice chunk = make_encoded_chunk("zr");
  EXPECT_OK(verify_chunk_payload(chunk));
  std::ranges::reverse(chunk.encoded.sizes);
  EXPECT_ERROR(verify_chunk_payload(chunk), ErrorCode::kCorrupt);
}

TEST(BlockCodecTest, RefusesInconsistentSizes) {
  const Buffer bytes = Buffer::copy_from("1234");
  EXPECT_ERROR(decode_blocks({{}, bytes}, 5), ErrorCode::kCorrupt);
  EXPECT_ERROR(decode_blocks({{4}, bytes}, 3), ErrorCode::kCorrupt);
  EXPECT_ERROR(decode_blocks({{4, 0}, bytes}, 4), ErrorCode::kCorrupt);
  EXPECT_ERROR(decode_blocks({{UINT32_MAX, 5}, bytes}, 2 * kBlockSize), ErrorCode::kCorrupt);
  EXPECT_ERROR(decode_blocks({std::vector<uint32_t>(17), {}}, 17 * kBlockSize),
               ErrorCode::kCorrupt);
}

TEST(BlockCodecTest, MissingBytesNeverBecomeZeros) {
  ChunkSlice chunk = make_encoded_chunk("tr");
  EXPECT_OK(decode_chunk_slice(chunk));
  chunk.set_payload({});
  EXPECT_ERROR(decode_chunk_slice(chunk), ErrorCode::kCorrupt);
  chunk.set_payload({{0, 0}, {}});
  EXPECT_ERROR(decode_chunk_slice(chunk), ErrorCode::kCorrupt);
}

}  // namespace
}  // namespace capfs
