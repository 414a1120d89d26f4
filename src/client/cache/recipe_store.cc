#include "client/cache/recipe_store.h"

#include "protocol/chunk_part.h"
#include "protocol/chunk_recipe.h"
#include "protocol/range_set.h"

namespace capfs::cache {
namespace {

// Literal bytes accumulate over the versions of a file, and each read of a block loads all of them.
constexpr uint32_t kMaxLiteralDivisor = 2;
// Bounds the source blocks that a read decodes, as a multiple of the chunk's own.
constexpr uint32_t kMaxReadAmplification = 3;

EntryKey make_recipe_key(const Digest& digest) { return {digest, EntryKind::kRecord}; }

EntryKey make_source_key(const proto::ChunkReference& source) {
  return {parse_digest(source.digest()).value_or(Digest{}), EntryKind::kChunk};
}

void append_copy(proto::ChunkRecipe& recipe, const proto::ChunkReference& source,
                 proto::ChunkRecipe::Copy copy) {
  const auto position =
      std::ranges::find(recipe.sources(), source.digest(), &proto::ChunkReference::digest);
  copy.set_source_index(position - recipe.sources().begin());
  if (position == recipe.sources().end()) {
    proto::ChunkReference& reference = *recipe.add_sources();
    reference.set_digest(source.digest());
    reference.set_size(source.size());
  }
  *recipe.add_copies() = std::move(copy);
}

// Appends the part [begin, end) of `input` to `output`, at `offset`. Its literal ranges go to
// `literals`.
void append_recipe_range(const proto::ChunkRecipe& input, uint32_t begin, uint32_t end,
                         uint32_t offset, proto::ChunkRecipe& output, RangeSet& literals) {
  for (proto::ChunkRecipe::Copy copy : input.copies()) {
    const uint32_t copy_begin = std::max(copy.offset(), begin);
    const uint32_t copy_end = std::min(copy.offset() + copy.size(), end);
    if (copy_begin >= copy_end) continue;
    copy.set_source_offset(copy.source_offset() + (copy_begin - copy.offset()));
    copy.set_offset(offset + (copy_begin - begin));
    copy.set_size(copy_end - copy_begin);
    append_copy(output, input.sources(copy.source_index()), copy);
  }
  for (const proto::ByteRange& range : input.literal_part().ranges()) {
    literals.add(offset + (std::clamp<uint64_t>(range.begin(), begin, end) - begin),
                 offset + (std::clamp<uint64_t>(range.end(), begin, end) - begin));
  }
}

Result<Buffer> serialize_recipe(const ChunkSlice& chunk, proto::ChunkRecipe recipe,
                                std::optional<EncodedBlocks> literal_bytes) {
  if (!literal_bytes && !recipe.literal_part().ranges().empty()) {
    CAPFS_ASSIGN_OR_RETURN(literal_bytes,
                           extract_chunk_part(chunk, recipe.literal_part(), Compression::kLz4));
  }
  proto::CachedRecipe record;
  record.set_chunk_size(chunk.chunk_size);
  record.set_block_hashes(chunk.block_hashes);
  record.set_piece_list(chunk.piece_list);
  *record.mutable_recipe() = std::move(recipe);
  if (literal_bytes) {
    record.mutable_encoded_sizes()->Assign(literal_bytes->sizes.begin(),
                                           literal_bytes->sizes.end());
    record.set_encoded_bytes(std::string(literal_bytes->bytes.get_view()));
  }
  return Buffer::copy_from(record.SerializeAsString());
}

// `part` is the range of `record.recipe()` for `blocks`, and `sources` are its sources.
Result<ChunkSlice> assemble_blocks(const proto::CachedRecipe& record, const Digest& digest,
                                   BlockRange blocks, const proto::ChunkRecipe& part,
                                   std::span<const ChunkSlice> sources, ReadStage stage) {
  const proto::ChunkPart& all_literals = record.recipe().literal_part();
  Buffer literal_bytes;
  if (!part.literal_part().ranges().empty()) {
    CAPFS_ASSIGN_OR_RETURN(
        literal_bytes,
        decode_blocks({{record.encoded_sizes().begin(), record.encoded_sizes().end()},
                       Buffer::copy_from(record.encoded_bytes())},
                      count_part_bytes(all_literals)));
    RangeSet earlier_literals(all_literals.ranges());
    earlier_literals.remove(blocks.get_byte_offset(), kUnboundedEnd);
    literal_bytes = literal_bytes.slice(earlier_literals.get_byte_count(),
                                        count_part_bytes(part.literal_part()));
  }
  ChunkSlice slice{.digest = digest,
                   .chunk_size = record.chunk_size(),
                   .block_hashes = record.block_hashes(),
                   .blocks = blocks,
                   .piece_list = record.piece_list()};
  CAPFS_ASSIGN_OR_RETURN(
      slice.data, copy_recipe_bytes(part, blocks.get_byte_count(record.chunk_size()), sources,
                                    {{}, literal_bytes}));
  if (stage != ReadStage::kHashed) return slice;
  CAPFS_RETURN_IF_ERROR(verify_chunk_slice(slice));
  slice.encoded = elide_zero_blocks(slice.data);
  return slice;
}

}  // namespace

RecipeStore::RecipeStore(EventLoop& loop, DiskTier& disk, Metrics& metrics)
    : loop_(loop),
      disk_(disk),
      recipe_count_(metrics.add_counter("capfs_cache_recipes_total",
                                        "Chunks cached as references to other chunks")) {}

bool RecipeStore::contains_chunk(const Digest& digest) const {
  return disk_.get_block_mask(make_recipe_key(digest)) != 0;
}

void RecipeStore::erase_chunk(const Digest& digest) {
  disk_.unlink_entries(make_recipe_key(digest));
}

bool RecipeStore::has_source_blocks(const proto::ChunkReference& source, BlockRange blocks) const {
  return (make_block_mask(blocks) & ~disk_.get_block_mask(make_source_key(source))) == 0;
}

Task<std::optional<proto::CachedRecipe>> RecipeStore::read_recipe(Digest digest,
                                                                  CacheReadDeadline deadline) {
  const EntryKey key = make_recipe_key(digest);
  const std::optional<BlockRun> run =
      co_await disk_.read_run(key, {0, 1}, ReadStage::kHashed, deadline);
  if (!run) co_return std::nullopt;
  proto::CachedRecipe record;
  if (!record.ParseFromArray(run->slice.data.data(), static_cast<int>(run->slice.data.size())) ||
      record.piece_list().size() > kMaxPieceListSize ||
      !find_recipe_blocks(record.recipe(), record.chunk_size())) {
    erase_chunk(digest);
    co_return std::nullopt;
  }
  co_return record;
}

Task<proto::ChunkRecipe> RecipeStore::flatten_recipe(const proto::ChunkRecipe* recipe) {
  proto::ChunkRecipe result;
  RangeSet literals(recipe->literal_part().ranges());
  std::map<uint32_t, std::optional<proto::CachedRecipe>> source_recipes;
  for (const proto::ChunkRecipe::Copy& copy : recipe->copies()) {
    const proto::ChunkReference& source = recipe->sources(copy.source_index());
    const uint32_t source_end = copy.source_offset() + copy.size();
    if (has_source_blocks(source, get_covering_blocks(copy.source_offset(), source_end))) {
      append_copy(result, source, copy);
      continue;
    }
    const auto [entry, is_new] = source_recipes.try_emplace(copy.source_index());
    if (is_new)
      entry->second = co_await read_recipe(make_source_key(source).digest, {loop_.get_time()});
    if (entry->second) {
      append_recipe_range(entry->second->recipe(), copy.source_offset(), source_end, copy.offset(),
                          result, literals);
    } else {
      literals.add(copy.offset(), copy.offset() + copy.size());
    }
  }
  *result.mutable_literal_part()->mutable_ranges() = literals.serialize();
  co_return result;
}

Task<bool> RecipeStore::write_chunk(ChunkSlice chunk, ChunkDerivation derivation) {
  proto::ChunkRecipe recipe = co_await flatten_recipe(&derivation.recipe);
  const uint32_t literal_size = count_part_bytes(recipe.literal_part());
  const auto source_blocks = find_recipe_blocks(recipe, chunk.chunk_size);
  if (!source_blocks || literal_size > chunk.chunk_size / kMaxLiteralDivisor) co_return false;
  uint32_t source_block_count = 0;
  for (int index = 0; index < recipe.sources_size(); ++index) {
    const BlockRange blocks = (*source_blocks)[index];
    if (!has_source_blocks(recipe.sources(index), blocks)) co_return false;
    source_block_count += blocks.end - blocks.begin;
    // The source is older, and would otherwise be evicted first.
    disk_.record_hit(make_source_key(recipe.sources(index)), blocks.begin);
  }
  if (source_block_count > kMaxReadAmplification * chunk.blocks.end) co_return false;
  // Flattening only adds literal ranges.
  if (literal_size != count_part_bytes(derivation.recipe.literal_part())) {
    derivation.literal_bytes.reset();
  }
  const Result<Buffer> record = co_await run_computation(
      &loop_, derivation.literal_bytes ? 0 : literal_size,
      [chunk, recipe, literal_bytes = std::move(derivation.literal_bytes)] {
        return serialize_recipe(chunk, recipe, literal_bytes);
      });
  if (!record) co_return false;
  ChunkSlice slice{.digest = chunk.digest,
                   .chunk_size = static_cast<uint32_t>(record->size()),
                   .blocks = {0, 1},
                   .data = *record};
  if (!co_await disk_.write_slice(EntryKind::kRecord, std::move(slice))) co_return false;
  recipe_count_.Increment();
  co_return true;
}

Task<> RecipeStore::read_source(const proto::ChunkReference* source, BlockRange blocks,
                                CacheReadDeadline deadline, ChunkSlice* output) {
  const EntryKey key = make_source_key(*source);
  std::vector<ChunkSlice> parts;
  while (blocks.begin < blocks.end) {
    std::optional<BlockRun> run =
        co_await disk_.read_run(key, blocks, ReadStage::kChecksummed, deadline);
    if (!run || run->slice.chunk_size != source->size()) co_return;
    disk_.record_hit(key, blocks.begin);
    blocks.begin = run->slice.blocks.end;
    parts.push_back(std::move(run->slice));
  }
  *output = join_slices(std::move(parts));
}

Task<std::optional<ChunkSlice>> RecipeStore::read_blocks(Digest digest, BlockRange blocks,
                                                         ReadStage stage,
                                                         CacheReadDeadline deadline) {
  std::optional<proto::CachedRecipe> record = co_await read_recipe(digest, deadline);
  if (!record || blocks.end > get_block_count(record->chunk_size())) co_return std::nullopt;
  const uint32_t offset = blocks.get_byte_offset();
  const uint32_t size = blocks.get_byte_count(record->chunk_size());
  proto::ChunkRecipe part;
  RangeSet literals;
  append_recipe_range(record->recipe(), offset, offset + size, /*offset=*/0, part, literals);
  *part.mutable_literal_part()->mutable_ranges() = literals.serialize();

  // A part without copies has no sources, which find_recipe_blocks() refuses.
  const auto source_blocks = find_recipe_blocks(part, size).value_or(std::vector<BlockRange>());
  std::vector<ChunkSlice> sources(part.sources_size());
  std::vector<Task<>> reads;
  reads.reserve(source_blocks.size());
  for (size_t index = 0; index < source_blocks.size(); ++index) {
    reads.push_back(read_source(&part.sources(static_cast<int>(index)), source_blocks[index],
                                deadline, &sources[index]));
  }
  co_await wait_for_all(loop_, std::move(reads));
  if (std::ranges::count(sources, 0U, &ChunkSlice::chunk_size) == 0) {
    Result<ChunkSlice> slice = co_await run_offloaded(
        loop_, WorkKind::kCompute,
        [record = *std::move(record), digest, blocks, part, stage, sources = std::move(sources)] {
          return assemble_blocks(record, digest, blocks, part, sources, stage);
        });
    if (slice) {
      disk_.record_hit(make_recipe_key(digest), /*block_index=*/0);
      co_return *std::move(slice);
    }
  } else if (disk_.is_overdue(deadline)) {
    co_return std::nullopt;
  }
  erase_chunk(digest);
  co_return std::nullopt;
}

}  // namespace capfs::cache
