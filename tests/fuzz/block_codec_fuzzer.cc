// Encodes a part of the input, and applies the rest as edits to the frames and their sizes. The
// decoder must return exactly the original bytes or an error.

#include <fuzzer/FuzzedDataProvider.h>

#include "base/check.h"
#include "protocol/chunk.h"

namespace capfs {
namespace {

Buffer generate_content(FuzzedDataProvider& input) {
  std::string content;
  for (int run_count = input.ConsumeIntegralInRange(1, 4); run_count > 0; --run_count) {
    const auto run_size = input.ConsumeIntegralInRange<size_t>(1, 2 * kBlockSize);
    content.append(run_size, input.ConsumeIntegral<char>());
    content += input.ConsumeRandomLengthString(kKiB);
  }
  return Buffer::copy_from(content);
}

EncodedBlocks edit_block(FuzzedDataProvider& input, const ChunkSlice& chunk) {
  const EncodedBlocks payload = chunk.get_payload();
  const auto edited_index = input.ConsumeIntegralInRange<uint32_t>(0, chunk.blocks.end - 1);
  std::vector<uint32_t> sizes;
  std::string bytes;
  for (uint32_t index = 0; index < chunk.blocks.end; ++index) {
    std::string block(payload.get_block(index));
    if (index == edited_index) {
      const auto offset = input.ConsumeIntegralInRange<size_t>(0, block.size());
      const auto size = input.ConsumeIntegral<uint8_t>();
      block.replace(offset, size, input.ConsumeRandomLengthString());
    }
    sizes.push_back(block.size());
    bytes += block;
  }
  if (input.ConsumeBool()) sizes[edited_index] = input.ConsumeIntegral<uint32_t>();
  if (input.ConsumeBool()) sizes.resize(input.ConsumeIntegralInRange(0, 20));
  return {std::move(sizes), Buffer::copy_from(bytes)};
}

void run_input(FuzzedDataProvider& input) {
  const Buffer content = generate_content(input);
  const ChunkSlice chunk = encode_chunk_slice(
      hash_chunk(content), input.ConsumeBool() ? Compression::kLz4 : Compression::kZstd);
  CAPFS_CHECK(decode_chunk_slice(chunk), "an intact chunk of size={} fails", chunk.chunk_size);
  for (int step = 0; step < 16 && input.remaining_bytes() > 0; ++step) {
    ChunkSlice edited_chunk = chunk;
    edited_chunk.set_payload(edit_block(input, chunk));
    const Result<ChunkSlice> decoded = decode_chunk_slice(edited_chunk);
    CAPFS_CHECK(!decoded || decoded->data.get_view() == chunk.data.get_view(), "wrong bytes");

    const auto plain_size = input.ConsumeIntegral<uint32_t>();
    const Result<Buffer> plain = decode_blocks(edited_chunk.get_payload(), plain_size);
    CAPFS_CHECK(!plain || (plain->size() == plain_size && plain_size <= kMaxChunkSize),
                "plain_size={}", plain_size);
  }
}

}  // namespace
}  // namespace capfs

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  capfs::run_input(input);
  return 0;
}
