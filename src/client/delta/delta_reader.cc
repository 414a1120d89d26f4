#include "client/delta/delta_reader.h"

#include "client/delta/recipe_builder.h"
#include "protocol/chunk_recipe.h"

namespace capfs {
namespace {

constexpr uint64_t kInitialMissBudget = 4;
constexpr uint64_t kMaxMissBudget = 128;
// A file of this size starts with its own budget. Otherwise a whole read-ahead window could be in
// transfer when its first similar chunk arrives.
constexpr uint64_t kMinProbedFileSize = 4 * kMiB;
constexpr uint64_t kFileBytesPerProbe = 16 * kMiB;
// A fast link delivers a whole read-ahead window sooner.
constexpr Duration kSlowTransferDuration = 500ms;
constexpr size_t kMaxProbedFileCount = 16;
// Unneeded ranges from peers are limited to this fraction of the reused bytes.
constexpr int64_t kDeltaBudgetDivisor = 64;
constexpr int64_t kMaxDeltaBudgetBytes = kMiB;
constexpr size_t kMaxForwardedDeltaSize = 256 * kKiB;

std::optional<ChunkSlice> complete_chunk(PieceMatch match, const ChunkDelta& delta,
                                         std::string_view expected_digest) {
  if (!insert_chunk_part(delta.bytes, delta.part, match.data)) return std::nullopt;
  ChunkSlice chunk = hash_chunk(std::move(match.data));
  if (get_view(chunk.digest) != expected_digest) return std::nullopt;
  chunk.piece_list = delta.piece_list;
  if (delta.bytes.bytes.size() <= kMaxForwardedDeltaSize)
    chunk.delta = serialize_chunk_delta(delta);
  chunk.encoded = elide_zero_blocks(chunk.data);
  return chunk;
}

}  // namespace

Task<Result<ChunkDelta>> ChunkAssembly::request_delta(const PartReader* read_part) {
  reader_.list_request_count_.Increment();
  proto::ChunkPart request;
  request.set_accepts_delta(reader_.delta_budget_bytes_ > 0);
  CAPFS_CO_ASSIGN_OR_RETURN(const EncodedBlocks reply, co_await (*read_part)(request));
  if (request.accepts_delta()) co_return parse_chunk_delta(reply.bytes, chunk_.size());
  co_return ChunkDelta{.piece_list = std::string(reply.bytes.get_view())};
}

Task<Result<std::optional<ChunkSlice>>> ChunkAssembly::read_chunk(PartReader read_part) {
  if (is_abandoned_) co_return std::nullopt;
  CAPFS_CO_ASSIGN_OR_RETURN(ChunkDelta delta, co_await request_delta(&read_part));
  std::optional<PieceMatch> match =
      co_await reader_.pieces_.copy_pieces(parse_piece_list(delta.piece_list, chunk_.size()));
  int64_t& budget_bytes = reader_.delta_budget_bytes_;
  budget_bytes -= count_part_bytes(delta.part);
  if (!match) {
    is_abandoned_ = true;
    co_return std::nullopt;
  }

  if (contains_part(delta.part, match->missing_part)) {
    budget_bytes += count_part_bytes(match->missing_part);
  } else {
    reader_.range_request_count_.Increment();
    delta.part = match->missing_part;
    CAPFS_CO_ASSIGN_OR_RETURN(delta.bytes, co_await read_part(delta.part));
  }
  ChunkDerivation derivation{make_recipe(*match), delta.bytes};
  *derivation.recipe.mutable_literal_part() = delta.part;
  std::optional<ChunkSlice> chunk =
      co_await run_offloaded(reader_.loop_, WorkKind::kCompute,
                             [match = *std::move(match), delta, digest = chunk_.digest()] {
                               return complete_chunk(match, delta, digest);
                             });
  if (chunk) {
    derivation_ = std::move(derivation);
    reused_bytes_ = chunk_.size() - count_part_bytes(delta.part);
    budget_bytes =
        std::min(budget_bytes + (reused_bytes_ / kDeltaBudgetDivisor), kMaxDeltaBudgetBytes);
    reader_.assembled_count_.Increment();
  } else {
    is_abandoned_ = true;
    reader_.mismatch_count_.Increment();
  }
  co_return chunk;
}

DeltaReader::DeltaReader(EventLoop& loop, PieceCache& pieces, Metrics& metrics)
    : loop_(loop),
      pieces_(pieces),
      link_(loop),
      miss_budget_(kInitialMissBudget),
      list_request_count_(metrics.add_counter("capfs_client_piece_list_requests_total",
                                              "Requests for the piece list of a chunk")),
      range_request_count_(metrics.add_counter("capfs_client_range_requests_total",
                                               "Requests for the missing ranges of a chunk")),
      assembled_count_(metrics.add_counter("capfs_client_assembled_chunks_total",
                                           "Fetched chunks that reused cached pieces")),
      mismatch_count_(metrics.add_counter("capfs_client_assembly_mismatches_total",
                                          "Assembled chunks that did not match their digest")) {}

std::shared_ptr<ChunkAssembly> DeltaReader::start_assembly(const proto::ChunkReference& chunk,
                                                           const proto::Attributes& file) {
  if (chunk.size() < kMinListedChunkSize || pieces_.is_empty()) return nullptr;
  if (!pieces_.is_worth_using(link_)) return nullptr;
  // The data version would differ for each step of a staged flush.
  const FileVersion version(file.inode_id(), file.modification_time().seconds(),
                            file.modification_time().nanoseconds());
  if (file.size() >= kMinProbedFileSize && std::ranges::count(probed_files_, version) == 0) {
    probed_files_.push_back(version);
    if (probed_files_.size() > kMaxProbedFileCount) probed_files_.pop_front();
    miss_budget_ =
        std::min(kInitialMissBudget + (file.size() / kFileBytesPerProbe), kMaxMissBudget);
  }
  if (miss_budget_ == 0) return nullptr;
  return std::make_shared<ChunkAssembly>(*this, chunk);
}

void DeltaReader::record_transfer(const ChunkSlice& slice, Duration duration) {
  link_.record_transfer(slice.data.size() - slice.get_saved_bytes(), duration);
  if (duration > kSlowTransferDuration) link_.record_slow_link();
}

void DeltaReader::record_fill(const proto::ChunkReference& chunk, const ChunkSlice& slice) {
  // The blocks arrive with their list, so a missed saving is noticed without a request.
  if (slice.data.size() == slice.chunk_size && slice.chunk_size >= kMinListedChunkSize &&
      !is_all_zeros(slice.data.get_view())) {
    const std::vector<Piece> pieces = parse_piece_list(slice.piece_list, slice.chunk_size);
    if (pieces_.estimate_indexed_piece_count(pieces) > pieces.size() / kMinReuseDivisor) {
      miss_budget_ = std::min<uint64_t>(miss_budget_ + 1, kMaxMissBudget);
      has_found_similar_chunk_ = true;
    } else if (miss_budget_ > 0) {
      --miss_budget_;
      has_found_similar_chunk_ &= miss_budget_ > 0;
    }
  }
  pieces_.add_chunk(chunk, slice.piece_list);
}

}  // namespace capfs
