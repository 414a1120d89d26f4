#include "client/read/split_fetch.h"

namespace capfs {
namespace {

constexpr uint32_t kBlocksPerRange = 2;

Task<> store_range(Task<Result<ChunkSlice>> read, std::optional<Result<ChunkSlice>>* range,
                   Semaphore* slots, Condition* changed) {
  const Semaphore::Permit slot = co_await slots->acquire();
  *range = co_await read;
  changed->notify_all();
}

// `ranges` are verified, consecutive and cover their chunk.
ChunkSlice concatenate_ranges(const std::vector<ChunkSlice>& ranges) {
  const ChunkSlice& first = ranges.front();
  ChunkSlice chunk{.digest = first.digest,
                   .chunk_size = first.chunk_size,
                   .block_hashes = first.block_hashes,
                   .blocks = {0, ranges.back().blocks.end}};
  std::vector<Buffer> plain_parts;
  std::vector<Buffer> encoded_parts;
  std::vector<uint32_t> encoded_sizes;
  uint32_t saved_bytes = 0;
  for (const ChunkSlice& range : ranges) {
    if (chunk.piece_list.empty()) chunk.piece_list = range.piece_list;
    saved_bytes += range.get_saved_bytes();
    plain_parts.push_back(range.data);
    encoded_parts.push_back(range.get_payload().bytes);
    for (uint32_t index = range.blocks.begin; index < range.blocks.end; ++index) {
      encoded_sizes.push_back(range.encoded.sizes.empty()
                                  ? BlockRange{index, index + 1}.get_byte_count(chunk.chunk_size)
                                  : range.encoded.sizes[index - range.blocks.begin]);
    }
  }
  chunk.data = Buffer::concatenate(plain_parts);
  if (saved_bytes > 0)
    chunk.encoded = {std::move(encoded_sizes), Buffer::concatenate(encoded_parts)};
  return chunk;
}

}  // namespace

Task<Result<ChunkSlice>> SplitFetch::read_chunk(EventLoop* loop, uint32_t chunk_size,
                                                RangeReader read_range, Condition* changed,
                                                uint32_t max_range_count) {
  const uint32_t block_count = get_block_count(chunk_size);
  ranges_.resize(divide_rounding_up(block_count, kBlocksPerRange));
  Semaphore slots(*loop, max_range_count);
  std::vector<Task<>> reads;
  for (uint32_t begin = 0; begin < block_count; begin += kBlocksPerRange) {
    reads.push_back(store_range(read_range({begin, std::min(begin + kBlocksPerRange, block_count)}),
                                &ranges_[begin / kBlocksPerRange], &slots, changed));
  }
  co_await wait_for_all(*loop, std::move(reads));
  std::vector<ChunkSlice> slices;
  for (const std::optional<Result<ChunkSlice>>& range : ranges_) {
    CAPFS_CO_ASSIGN_OR_RETURN(slices.emplace_back(), range.value());
  }
  co_return co_await run_computation(
      loop, chunk_size, [slices = std::move(slices)] { return concatenate_ranges(slices); });
}

const ChunkSlice* SplitFetch::find_range(BlockRange blocks) const {
  const size_t index = blocks.begin / kBlocksPerRange;
  if (index >= ranges_.size()) return nullptr;
  const std::optional<Result<ChunkSlice>>& range = ranges_[index];
  return range && *range && (*range)->blocks.contains(blocks) ? &**range : nullptr;
}

}  // namespace capfs
