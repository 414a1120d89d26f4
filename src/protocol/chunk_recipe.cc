#include "protocol/chunk_recipe.h"

#include "protocol/chunk_part.h"
#include "protocol/piece_list.h"

namespace capfs {
namespace {

// A piece may span two sources.
constexpr int kMaxCopyCount = 2 * kMaxPieceCount;

// Advances `min_offset` to `end`.
Result<void> check_next_range(uint64_t begin, uint64_t end, uint64_t& min_offset,
                              uint64_t chunk_size) {
  if (begin < min_offset || begin >= end || end > chunk_size || chunk_size > kMaxChunkSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the recipe has range=[{},{}) after offset={} in chunk_size={}", begin, end,
                      min_offset, chunk_size);
  }
  min_offset = end;
  return {};
}

// Decodes one block at a time, so that its plain bytes are still in the CPU's cache for the copy.
class BlockDecoder {
 public:
  // `source` has the blocks of the range of its chunk that starts at `offset`.
  Result<void> copy_bytes(const ChunkSlice& source, uint32_t offset, std::span<char> output) {
    const EncodedBlocks payload = source.get_payload();
    CAPFS_RETURN_IF_ERROR(
        check_encoded_sizes(payload, source.blocks.get_byte_count(source.chunk_size)));
    while (!output.empty()) {
      const BlockRange block = get_covering_blocks(offset, offset + 1);
      if (&source != source_ || block.begin != block_index_) {
        CAPFS_ASSIGN_OR_RETURN(
            plain_, decode_blocks(payload.slice_blocks(block.make_relative(source.blocks.begin)),
                                  block.get_byte_count(source.chunk_size)));
        source_ = &source;
        block_index_ = block.begin;
      }
      const size_t size = plain_.get_view().copy(output.data(), output.size(), offset % kBlockSize);
      output = output.subspan(size);
      offset += size;
    }
    return {};
  }

 private:
  const ChunkSlice* source_ = nullptr;
  uint32_t block_index_ = 0;
  Buffer plain_;
};

}  // namespace

Result<std::vector<BlockRange>> find_recipe_blocks(const proto::ChunkRecipe& recipe,
                                                   uint32_t chunk_size) {
  const auto make_count_error = [&] {
    return make_error(ErrorCode::kInvalidArgument,
                      "the recipe has source_count={} copy_count={}, expected 1 to {} sources that "
                      "at most {} copies use",
                      recipe.sources_size(), recipe.copies_size(), kMaxSourceCount, kMaxCopyCount);
  };
  if (recipe.sources().empty() || std::cmp_greater(recipe.sources_size(), kMaxSourceCount) ||
      recipe.copies_size() > kMaxCopyCount) {
    return make_count_error();
  }
  uint64_t literal_offset = 0;
  for (const proto::ByteRange& range : recipe.literal_part().ranges()) {
    CAPFS_RETURN_IF_ERROR(check_next_range(range.begin(), range.end(), literal_offset, chunk_size));
  }
  std::vector<BlockRange> source_blocks(recipe.sources_size(), {UINT32_MAX, 0});
  uint64_t copy_offset = 0;
  for (const proto::ChunkRecipe::Copy& copy : recipe.copies()) {
    if (copy.source_index() >= source_blocks.size()) return make_count_error();
    const uint64_t size = copy.size();
    uint64_t source_end = 0;
    CAPFS_RETURN_IF_ERROR(
        check_next_range(copy.offset(), copy.offset() + size, copy_offset, chunk_size));
    CAPFS_RETURN_IF_ERROR(check_next_range(copy.source_offset(), copy.source_offset() + size,
                                           source_end, recipe.sources(copy.source_index()).size()));
    BlockRange& blocks = source_blocks[copy.source_index()];
    blocks = {std::min(blocks.begin, copy.source_offset() / kBlockSize),
              std::max(blocks.end, get_block_count(source_end))};
  }
  if (std::ranges::count(source_blocks, 0U, &BlockRange::end) > 0) return make_count_error();
  return source_blocks;
}

EncodedBlocks elide_zero_blocks(const Buffer& plain) {
  EncodedBlocks encoded = encode_blocks(plain, Compression::kNone);
  return encoded.sizes.empty() ? EncodedBlocks() : encoded;
}

Result<Buffer> copy_recipe_bytes(const proto::ChunkRecipe& recipe, uint32_t chunk_size,
                                 std::span<const ChunkSlice> sources,
                                 const EncodedBlocks& literal_bytes) {
  Buffer data = Buffer::allocate(chunk_size);
  char* const output = data.get_mutable_data();
  uint32_t offset = 0;
  BlockDecoder decoder;
  for (const proto::ChunkRecipe::Copy& copy : recipe.copies()) {
    std::fill(output + offset, output + copy.offset(), '\0');
    CAPFS_RETURN_IF_ERROR(decoder.copy_bytes(sources[copy.source_index()], copy.source_offset(),
                                             {output + copy.offset(), copy.size()}));
    offset = copy.offset() + copy.size();
  }
  std::fill(output + offset, output + chunk_size, '\0');
  CAPFS_RETURN_IF_ERROR(insert_chunk_part(literal_bytes, recipe.literal_part(), data));
  return data;
}

Result<ChunkSlice> apply_recipe(const proto::ChunkRecipe& recipe, uint32_t chunk_size,
                                std::span<const ChunkSlice> sources,
                                const EncodedBlocks& literal_bytes) {
  CAPFS_ASSIGN_OR_RETURN(Buffer data,
                         copy_recipe_bytes(recipe, chunk_size, sources, literal_bytes));
  return encode_chunk_slice(hash_chunk(std::move(data)),
                            proto::ChunkRecipe::Codec_IsValid(recipe.compression())
                                ? static_cast<Compression>(recipe.compression())
                                : Compression::kNone);
}

}  // namespace capfs
