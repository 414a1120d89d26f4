#include "client/delta/delta_reader.h"

namespace capfs {
namespace {

constexpr uint64_t kInitialMissBudget = 4;
constexpr uint64_t kMissesPerSimilarChunk = 4;
constexpr uint64_t kMaxMissBudget = 128;
// A file of this size starts with its own budget. Otherwise a whole read-ahead window could be in
// transfer when its first similar chunk arrives.
constexpr uint64_t kMinProbedFileSize = 4 * kMiB;
constexpr uint64_t kFileBytesPerProbe = 16 * kMiB;
constexpr size_t kMaxProbedFileCount = 16;

std::optional<ChunkSlice> complete_chunk(PieceMatch match, const EncodedBlocks& missing_bytes,
                                         std::string_view expected_digest) {
  if (!insert_chunk_part(missing_bytes, match.missing_part, match.data)) return std::nullopt;
  ChunkSlice chunk = hash_chunk(std::move(match.data));
  if (get_view(chunk.digest) != expected_digest) return std::nullopt;
  return encode_chunk_slice(std::move(chunk), Compression::kNone);
}

}  // namespace

Task<Result<std::optional<ChunkSlice>>> ChunkAssembly::read_chunk(PartReader read_part) {
  if (is_abandoned_) co_return std::nullopt;
  reader_.list_request_count_.Increment();
  CAPFS_CO_ASSIGN_OR_RETURN(const EncodedBlocks list_reply, co_await read_part({}));
  const std::string_view piece_list = list_reply.bytes.get_view();
  std::optional<PieceMatch> match =
      co_await reader_.pieces_.copy_pieces(parse_piece_list(piece_list, chunk_.size()));
  if (!match) {
    is_abandoned_ = true;
    co_return std::nullopt;
  }

  const uint32_t missing_size = count_part_bytes(match->missing_part);
  EncodedBlocks missing_bytes;
  if (missing_size > 0) {
    CAPFS_CO_ASSIGN_OR_RETURN(missing_bytes, co_await read_part(match->missing_part));
  }
  std::optional<ChunkSlice> chunk =
      co_await run_offloaded(reader_.loop_, WorkKind::kCompute,
                             [match = *std::move(match), missing_bytes, digest = chunk_.digest()] {
                               return complete_chunk(match, missing_bytes, digest);
                             });
  if (chunk) {
    chunk->piece_list = piece_list;
    reused_bytes_ = chunk_.size() - missing_size;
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
      miss_budget_(kInitialMissBudget),
      list_request_count_(metrics.add_counter("capfs_client_piece_list_requests_total",
                                              "Requests for the piece list of a chunk")),
      assembled_count_(metrics.add_counter("capfs_client_assembled_chunks_total",
                                           "Fetched chunks that reused cached pieces")),
      mismatch_count_(metrics.add_counter("capfs_client_assembly_mismatches_total",
                                          "Assembled chunks that did not match their digest")) {}

std::shared_ptr<ChunkAssembly> DeltaReader::start_assembly(const proto::ChunkReference& chunk,
                                                           const proto::Attributes& file) {
  if (chunk.size() < kMinListedChunkSize || pieces_.is_empty()) return nullptr;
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

void DeltaReader::record_fill(const proto::ChunkReference& chunk, const ChunkSlice& slice) {
  // The blocks arrive with their list, so a missed saving is noticed without a request.
  if (slice.data.size() == slice.chunk_size && slice.chunk_size >= kMinListedChunkSize &&
      !is_all_zeros(slice.data.get_view())) {
    const std::vector<Piece> pieces = parse_piece_list(slice.piece_list, slice.chunk_size);
    if (pieces_.estimate_indexed_piece_count(pieces) > pieces.size() / kMinReuseDivisor) {
      miss_budget_ = std::min(miss_budget_ + kMissesPerSimilarChunk, kMaxMissBudget);
    } else if (miss_budget_ > 0) {
      --miss_budget_;
    }
  }
  pieces_.add_chunk(chunk, slice.piece_list);
}

}  // namespace capfs
