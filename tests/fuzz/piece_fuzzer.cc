// Feeds arbitrary piece logs, index records, piece lists, deltas, recipes and range requests to
// their parsers. Each piece that the matcher copies must have its hash, and extracted ranges must
// restore their bytes.

#include <fuzzer/FuzzedDataProvider.h>

#include "base/check.h"
#include "client/delta/piece_cache.h"
#include "protocol/chunk_part.h"
#include "protocol/chunk_recipe.h"
#include "sim/world/disk.h"

namespace capfs {
namespace {

constexpr uint32_t kChunkSize = (3 * kBlockSize) + 100;

const ChunkSlice& get_chunk() {
  static const ChunkSlice kChunk = encode_chunk_slice(
      hash_chunk(Buffer::copy_from(std::string(kBlockSize, '\0') +
                                   sim::Random(1).generate_bytes(kChunkSize - kBlockSize))),
      Compression::kZstd);
  return kChunk;
}

// Returns a list of the chunk's own pieces and arbitrary ones, and the size that it covers.
proto::PieceSource consume_source(FuzzedDataProvider& input) {
  static const std::string kPieceList = compute_piece_list(get_chunk().data.get_view());
  proto::PieceSource source;
  source.mutable_chunk()->set_digest(std::string(sizeof(Digest), 'd'));
  uint32_t size = 0;
  for (int count = input.ConsumeIntegralInRange(0, 24); count > 0; --count) {
    const auto index =
        input.ConsumeIntegralInRange<size_t>(0, (kPieceList.size() / kEncodedPieceSize) - 1);
    std::string piece = input.ConsumeBool()
                            ? kPieceList.substr(index * kEncodedPieceSize, kEncodedPieceSize)
                            : input.ConsumeBytesAsString(kEncodedPieceSize);
    *source.mutable_piece_list() += piece;
    piece.resize(kEncodedPieceSize);
    size += 1 + static_cast<uint8_t>(piece[0]) + (256 * static_cast<uint8_t>(piece[1]));
  }
  source.mutable_chunk()->set_size(size);
  return source;
}

void load_log(const std::string& content, PieceIndex& index) {
  sim::Random random(/*seed=*/1);
  sim::SimulatedDisk disk(random);
  PieceLog log(disk, kMiB);
  CAPFS_CHECK(log.append_records({content}), "append failed");
  const auto file = disk.open_file("pieces/0", OpenMode::kExisting).value();
  CAPFS_CHECK(file->write(file->get_size().value(), std::array{std::string_view(content)}),
              "write failed");
  const std::vector<Buffer> records = log.read_records(0).value();
  CAPFS_CHECK(records.at(0).get_view() == content, "the first record has changed");
  for (const Buffer& record : records) index.add_source(record.get_view());
}

void match_pieces(const proto::PieceSource& target, const PieceIndex& index) {
  const std::vector<Piece> pieces = parse_piece_list(target.piece_list(), target.chunk().size());
  if (pieces.empty()) return;
  PieceMatcher matcher(pieces, index.find_sources(pieces), MatchMode::kCopy);
  for (const PieceMatcher::SourceRead& read : matcher.list_source_reads()) {
    if (!get_chunk().blocks.contains(read.blocks)) continue;
    ChunkSlice slice = get_chunk().slice_blocks(read.blocks);
    slice.data = {};
    matcher.add_source_blocks(read.source_index, slice);
  }
  const PieceMatch match = matcher.copy_pieces();
  for (const Piece& piece : pieces) {
    const auto contains_piece = [&](const proto::ByteRange& range) {
      return range.begin() <= piece.offset && piece.offset + piece.size <= range.end();
    };
    if (std::ranges::any_of(match.missing_part.ranges(), contains_piece)) continue;
    CAPFS_CHECK(
        compute_piece_hash(match.data.slice(piece.offset, piece.size).get_view()) == piece.hash,
        "the piece at offset={} has wrong bytes", piece.offset);
  }
}

void run_recipe(FuzzedDataProvider& input) {
  const auto consume_offset = [&] {
    return input.ConsumeIntegralInRange<uint32_t>(
        0, input.ConsumeBool() ? kBlockSize * 2 : UINT32_MAX);
  };
  proto::ChunkRecipe recipe;
  if (!recipe.ParseFromString(input.ConsumeRandomLengthString(64))) recipe.Clear();
  for (int count = input.ConsumeIntegralInRange(0, 3); count > 0; --count) {
    proto::ChunkRecipe::Copy& copy = *recipe.add_copies();
    copy.set_offset(consume_offset());
    copy.set_size(consume_offset());
    copy.set_source_offset(consume_offset());
    copy.set_source_index(recipe.sources_size());
    recipe.add_sources();
  }
  for (proto::ChunkReference& source : *recipe.mutable_sources()) source.set_size(kChunkSize);
  const uint32_t chunk_size = consume_offset();
  const auto source_blocks = find_recipe_blocks(recipe, chunk_size);
  if (!source_blocks) return;
  std::vector<ChunkSlice> sources;
  for (const BlockRange blocks : *source_blocks)
    sources.push_back(get_chunk().slice_blocks(blocks));
  const Buffer literal_bytes =
      Buffer::copy_from(std::string(count_part_bytes(recipe.literal_part()), 'x'));
  const ChunkSlice chunk = apply_recipe(recipe, chunk_size, sources, {{}, literal_bytes}).value();
  for (const proto::ChunkRecipe::Copy& copy : recipe.copies()) {
    CAPFS_CHECK(chunk.data.slice(copy.offset(), copy.size()).get_view() ==
                    get_chunk().data.slice(copy.source_offset(), copy.size()).get_view(),
                "the copy at offset={} has wrong bytes", copy.offset());
  }
}

void apply_delta(const Buffer& message) {
  const ChunkDelta delta = parse_chunk_delta(message, kChunkSize);
  Buffer data = Buffer::allocate(kChunkSize);
  std::ignore = insert_chunk_part(delta.bytes, delta.part, data);
}

void transfer_ranges(FuzzedDataProvider& input) {
  proto::ChunkPart part;
  while (input.remaining_bytes() > 0) {
    const uint64_t max_offset = input.ConsumeBool() ? kChunkSize + 1 : UINT64_MAX;
    proto::ByteRange& range = *part.add_ranges();
    range.set_begin(input.ConsumeIntegralInRange<uint64_t>(0, max_offset));
    range.set_end(input.ConsumeIntegralInRange<uint64_t>(0, max_offset));
  }
  const std::string range_bytes(std::min(count_part_bytes(part), kChunkSize), 'x');
  apply_delta(serialize_chunk_delta({.part = part, .bytes = {{}, Buffer::copy_from(range_bytes)}}));
  ChunkSlice stored_chunk = get_chunk();
  stored_chunk.data = {};
  const Result<EncodedBlocks> bytes = extract_chunk_part(stored_chunk, part);
  if (!bytes) return;
  Buffer data = Buffer::copy_from(get_chunk().data.get_view());
  for (const proto::ByteRange& range : part.ranges()) data.get_mutable_data()[range.begin()] ^= 1;
  CAPFS_CHECK(
      insert_chunk_part(*bytes, part, data) && data.get_view() == get_chunk().data.get_view(),
      "range_count={} did not restore the chunk", part.ranges_size());
}

}  // namespace
}  // namespace capfs

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace capfs;
  FuzzedDataProvider input(data, size);
  PieceIndex index(/*capacity_bytes=*/kKiB);
  load_log(input.ConsumeRandomLengthString(256), index);
  for (int count = input.ConsumeIntegralInRange(0, 5); count > 0; --count) {
    index.add_source(consume_source(input).SerializeAsString());
  }
  match_pieces(consume_source(input), index);
  run_recipe(input);
  transfer_ranges(input);
  apply_delta(Buffer::copy_from({reinterpret_cast<const char*>(data), size}));
  return 0;
}
