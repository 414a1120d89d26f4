#include "protocol/block_codec.h"

#include <lz4.h>
#include <zstd.h>

#include <array>
#include <boost/endian/arithmetic.hpp>
#include <cstring>
#include <memory>
#include <numeric>

#include "base/check.h"
#include "base/checksum.h"
#include "base/disk.h"

namespace capfs {
namespace {

using StoredSize = boost::endian::little_uint32_t;

constexpr int kZstdLevel = 1;
// Takes 17% less CPU time than the default of 1, for 7% more bytes.
constexpr int kLz4Acceleration = 4;
// No LZ4 block starts with it: it would have 2 literals, and then a match at a distance above 252.
constexpr std::string_view kZstdMagic = "\x28\xb5\x2f\xfd";
// A block stays plain unless it shrinks by 1/8, because every reader pays for the decompression.
constexpr size_t kMinSavingDivisor = 8;
constexpr size_t kSampleRunCount = 32;
constexpr size_t kSampleRunSize = 32;
constexpr size_t kSampleSize = kSampleRunCount * kSampleRunSize;
// Two random bytes are equal with a probability of 1/256. 1/208 is an entropy of 7.7 bits.
constexpr size_t kMaxCollisionCount = kSampleSize * (kSampleSize - 1) / 2 / 208;

// Estimates the collision entropy of a sample. Integer arithmetic keeps it deterministic.
bool has_high_entropy(std::string_view block) {
  if (block.size() < kSampleSize) return false;
  std::array<uint16_t, 256> byte_counts{};
  size_t collision_count = 0;
  const size_t stride = (block.size() - kSampleRunSize) / (kSampleRunCount - 1);
  for (size_t run_index = 0; run_index < kSampleRunCount; ++run_index) {
    for (const char byte : block.substr(run_index * stride, kSampleRunSize)) {
      collision_count += byte_counts.at(static_cast<uint8_t>(byte))++;
    }
  }
  return collision_count <= kMaxCollisionCount;
}

// Returns the encoded size. Writes to `output`, which has room for `block`, only to compress.
uint32_t encode_block(std::string_view block, Compression compression, char* output) {
  if (is_all_zeros(block)) return 0;
  if (compression == Compression::kNone || has_high_entropy(block)) return block.size();
  const size_t max_size = block.size() - (block.size() / kMinSavingDivisor) - 1;
  if (compression == Compression::kLz4) {
    const int size = LZ4_compress_fast(block.data(), output, static_cast<int>(block.size()),
                                       static_cast<int>(max_size), kLz4Acceleration);
    return size <= 0 ? block.size() : size;
  }
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                                  ZSTD_freeCCtx);
  const size_t size =
      ZSTD_compressCCtx(context.get(), output, max_size, block.data(), block.size(), kZstdLevel);
  return ZSTD_isError(size) != 0 ? block.size() : size;
}

bool decode_block(std::string_view block, std::span<char> output) {
  if (block.empty()) {
    std::ranges::fill(output, '\0');
    return true;
  }
  if (block.size() == output.size()) {
    std::memcpy(output.data(), block.data(), block.size());
    return true;
  }
  if (!block.starts_with(kZstdMagic)) {
    const auto size = static_cast<int>(output.size());
    return LZ4_decompress_safe(block.data(), output.data(), static_cast<int>(block.size()), size) ==
           size;
  }
  if (ZSTD_findFrameCompressedSize(block.data(), block.size()) != block.size()) return false;
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(),
                                                                                  ZSTD_freeDCtx);
  return ZSTD_decompressDCtx(context.get(), output.data(), output.size(), block.data(),
                             block.size()) == output.size();
}

uint64_t sum_sizes(std::span<const uint32_t> sizes) {
  return std::accumulate(sizes.begin(), sizes.end(), uint64_t{0});
}

struct EncodedRange {
  size_t offset;
  size_t size;
  std::span<const uint32_t> block_sizes;
};

EncodedRange locate_blocks(std::span<const uint32_t> sizes, uint32_t total_size,
                           BlockRange blocks) {
  if (sizes.empty()) return {blocks.get_byte_offset(), blocks.get_byte_count(total_size), {}};
  const auto block_sizes = sizes.subspan(blocks.begin, blocks.end - blocks.begin);
  return {sum_sizes(sizes.first(blocks.begin)), sum_sizes(block_sizes), block_sizes};
}

uint32_t get_plain_block_size(uint32_t block_index, uint32_t plain_size) {
  return BlockRange{block_index, block_index + 1}.get_byte_count(plain_size);
}

}  // namespace

std::string_view EncodedBlocks::get_block(uint32_t block_index) const {
  const EncodedRange range = locate_blocks(sizes, bytes.size(), {block_index, block_index + 1});
  return bytes.get_view().substr(range.offset, range.size);
}

EncodedBlocks EncodedBlocks::slice_blocks(BlockRange blocks) const {
  const auto [offset, size, block_sizes] = locate_blocks(sizes, bytes.size(), blocks);
  return {{block_sizes.begin(), block_sizes.end()}, bytes.slice(offset, size)};
}

bool is_all_zeros(std::string_view bytes) {
  return bytes.empty() || (bytes.front() == '\0' && bytes.starts_with(bytes.substr(1)));
}

EncodedBlocks encode_blocks(const Buffer& plain, Compression compression) {
  CAPFS_CHECK(plain.size() <= kMaxChunkSize, "plain_size={}", plain.size());
  Buffer frames = compression == Compression::kNone ? Buffer() : Buffer::allocate(plain.size());
  std::vector<uint32_t> sizes;
  std::vector<Buffer> parts;
  size_t frame_offset = 0;
  for (size_t offset = 0; offset < plain.size(); offset += kBlockSize) {
    const std::string_view block = plain.get_view().substr(offset, kBlockSize);
    const uint32_t size =
        encode_block(block, compression, frames.get_mutable_data() + frame_offset);
    sizes.push_back(size);
    const bool is_plain = size == block.size();
    parts.push_back(is_plain ? plain.slice(offset, size) : frames.slice(frame_offset, size));
    if (!is_plain) frame_offset += size;
  }
  if (sum_sizes(sizes) == plain.size()) return {{}, plain};
  // A single part would keep all of `frames` alive.
  return {std::move(sizes), parts.size() == 1 ? Buffer::copy_from(parts.front().get_view())
                                              : Buffer::concatenate(parts)};
}

Result<void> check_encoded_sizes(const EncodedBlocks& encoded, uint32_t plain_size) {
  const auto& [sizes, bytes] = encoded;
  bool is_consistent = plain_size <= kMaxChunkSize &&
                       (sizes.empty() || sizes.size() == get_block_count(plain_size)) &&
                       bytes.size() == (sizes.empty() ? plain_size : sum_sizes(sizes));
  for (uint32_t index = 0; is_consistent && index < sizes.size(); ++index) {
    is_consistent = sizes[index] <= get_plain_block_size(index, plain_size);
  }
  if (is_consistent) return {};
  return make_error(ErrorCode::kCorrupt,
                    "inconsistent encoded blocks: size_count={} encoded_size={} plain_size={}",
                    sizes.size(), bytes.size(), plain_size);
}

Result<Buffer> decode_blocks(const EncodedBlocks& encoded, uint32_t plain_size) {
  CAPFS_RETURN_IF_ERROR(check_encoded_sizes(encoded, plain_size));
  if (encoded.bytes.size() == plain_size) return encoded.bytes;
  if (encoded.bytes.empty() && plain_size == kMaxChunkSize) {
    // Never destroyed, because detached threads may still decode at exit.
    static const Buffer& zero_chunk =
        *new Buffer(Buffer::copy_from(std::string(kMaxChunkSize, '\0')));
    return zero_chunk;
  }
  Buffer plain = Buffer::allocate(plain_size);
  for (uint32_t index = 0; index < encoded.sizes.size(); ++index) {
    const std::span output(plain.get_mutable_data() + (size_t{index} * kBlockSize),
                           get_plain_block_size(index, plain_size));
    if (!decode_block(encoded.get_block(index), output)) {
      return make_error(ErrorCode::kCorrupt, "block_index={} does not decode to plain_size={}",
                        index, output.size());
    }
  }
  return plain;
}

std::string format_size_table(std::span<const uint32_t> sizes) {
  std::string table;
  for (const StoredSize size : sizes) {
    table.append(reinterpret_cast<const char*>(size.data()), sizeof(size));
  }
  return table;
}

uint32_t compute_payload_checksum(const EncodedBlocks& encoded) {
  return compute_crc32c(encoded.bytes.get_view(), compute_crc32c(format_size_table(encoded.sizes)));
}

Result<EncodedBlocks> read_encoded_blocks(DiskFile& file, uint64_t offset, uint32_t stored_size,
                                          std::string_view size_table, BlockRange blocks) {
  std::vector<uint32_t> sizes;
  for (StoredSize size{}; size_table.size() >= sizeof(size);
       size_table.remove_prefix(sizeof(size))) {
    std::memcpy(size.data(), size_table.data(), sizeof(size));
    sizes.push_back(size);
  }
  if (!sizes.empty() && (sizes.size() < blocks.end || sum_sizes(sizes) != stored_size)) {
    return make_error(ErrorCode::kCorrupt,
                      "the size table has size_count={} sum={}, expected sum={}", sizes.size(),
                      sum_sizes(sizes), stored_size);
  }
  const EncodedRange range = locate_blocks(sizes, stored_size, blocks);
  CAPFS_ASSIGN_OR_RETURN(Buffer bytes, file.read(offset + range.offset, range.size));
  if (bytes.size() != range.size) {
    return make_error(ErrorCode::kCorrupt, "the file ends within offset={} size={}",
                      offset + range.offset, range.size);
  }
  return EncodedBlocks{{range.block_sizes.begin(), range.block_sizes.end()}, std::move(bytes)};
}

}  // namespace capfs
