#include "client/delta/piece_cache.h"

#include <spdlog/spdlog.h>

#include "protocol/chunk_part.h"

namespace capfs {
namespace {

// A chunk of 1 MiB takes 1 KiB in the index, and about half its size in the cache.
constexpr uint64_t kCacheBytesPerIndexByte = 512;
constexpr uint64_t kMinIndexBytes = 64 * kKiB;
constexpr uint64_t kMaxIndexBytes = 224 * kMiB;
// After this time from the start, matching proceeds with the part of the index that has loaded.
constexpr Duration kLoadTimeout = 2s;
constexpr Duration kMinAppendInterval = 50ms;
constexpr size_t kMaxUnwrittenRecordCount = 4096;

uint64_t compute_index_capacity(uint64_t cache_bytes) {
  return std::clamp(cache_bytes / kCacheBytesPerIndexByte, kMinIndexBytes, kMaxIndexBytes);
}

bool has_sufficient_copies(const PieceMatch& match) {
  uint32_t copied_bytes = 0;
  for (const PieceCopy& copy : match.copies) copied_bytes += copy.size;
  return copied_bytes > (copied_bytes + count_part_bytes(match.missing_part)) / kMinReuseDivisor;
}

}  // namespace

PieceCache::PieceCache(EventLoop& loop, Disk& disk, Cache& cache, Metrics& metrics,
                       uint64_t cache_bytes, bool is_used_on_fast_links)
    : loop_(loop),
      cache_(cache),
      is_used_on_fast_links_(is_used_on_fast_links),
      index_(compute_index_capacity(cache_bytes)),
      // The hash table, which is not stored, takes a third of the index.
      log_(std::make_shared<PieceLog>(disk, compute_index_capacity(cache_bytes) * 2 / 3)),
      load_deadline_(loop.get_time() + kLoadTimeout),
      index_loaded_(loop),
      record_added_(loop),
      index_bytes_gauge_(
          metrics.add_gauge("capfs_cache_piece_index_bytes", "Memory of the piece index")) {
  tasks_.spawn(run_log_writer());
}

void PieceCache::add_chunk(const proto::ChunkReference& chunk, std::string piece_list) {
  if (piece_list.empty()) return;
  proto::PieceSource source;
  *source.mutable_chunk() = chunk;
  source.set_piece_list(std::move(piece_list));
  std::string record = source.SerializeAsString();
  if (!add_record(record) || unwritten_records_.size() >= kMaxUnwrittenRecordCount) return;
  unwritten_records_.push_back(std::move(record));
  record_added_.notify_all();
}

bool PieceCache::add_record(std::string_view record) {
  const bool is_added = index_.add_source(record);
  index_bytes_gauge_.Set(static_cast<double>(index_.get_used_bytes()));
  return is_added;
}

Task<std::optional<PieceMatch>> PieceCache::copy_pieces(std::vector<Piece> pieces) {
  return match_pieces(std::move(pieces), MatchMode::kCopy,
                      [this](const proto::ChunkReference& source, BlockRange blocks) {
                        return cache_.contains_blocks(parse_digest(source.digest()).value(),
                                                      blocks);
                      },
                      {loop_.get_time()});
}

Task<std::optional<PieceMatch>> PieceCache::match_pieces(std::vector<Piece> pieces, MatchMode mode,
                                                         SourceFilter is_usable,
                                                         CacheReadDeadline deadline) {
  if (pieces.empty()) co_return std::nullopt;
  if (!is_loaded_ && loop_.get_time() < load_deadline_) {
    co_await index_loaded_.wait_for(std::min(load_deadline_, deadline.get_end_time()) -
                                    loop_.get_time());
  }
  const std::vector<proto::PieceSource> sources = index_.find_sources(pieces);
  if (sources.empty()) co_return std::nullopt;
  PieceMatcher matcher(std::move(pieces), sources, mode, is_usable);
  std::vector<Task<>> reads;
  for (const PieceMatcher::SourceRead& read : matcher.list_source_reads()) {
    reads.push_back(read_source(&matcher, read, deadline));
  }
  co_await wait_for_all(loop_, std::move(reads));
  PieceMatch match = co_await run_offloaded(
      loop_, WorkKind::kCompute,
      [matcher = std::move(matcher)]() mutable { return matcher.copy_pieces(); });
  if (!has_sufficient_copies(match)) co_return std::nullopt;
  co_return match;
}

Task<> PieceCache::read_source(PieceMatcher* matcher, PieceMatcher::SourceRead read,
                               CacheReadDeadline deadline) {
  const Digest digest = parse_digest(matcher->get_source(read.source_index).digest()).value();
  // The cache may have only some blocks, as after the reads of a mounted image.
  for (BlockRange blocks = read.blocks; blocks.begin < blocks.end;) {
    const std::optional<ChunkSlice> slice = co_await cache_.peek_blocks(digest, blocks, deadline);
    if (slice) matcher->add_source_blocks(read.source_index, *slice);
    blocks.begin = slice ? slice->blocks.end : blocks.begin + 1;
  }
}

Task<> PieceCache::load_index() {
  const auto file_ids =
      co_await run_offloaded(loop_, WorkKind::kDisk, [log = log_] { return log->list_files(); });
  if (!file_ids) co_return;
  for (const uint64_t file_id : *file_ids) {
    const auto records = co_await run_offloaded(
        loop_, WorkKind::kDisk, [log = log_, file_id] { return log->read_records(file_id); });
    if (!records) continue;
    for (const Buffer& record : *records) add_record(record.get_view());
  }
}

Task<> PieceCache::run_log_writer() {
  co_await load_index();
  is_loaded_ = true;
  index_loaded_.notify_all();
  while (true) {
    while (unwritten_records_.empty()) co_await record_added_.wait();
    const Result<void> result = co_await run_offloaded(
        loop_, WorkKind::kDisk, [log = log_, records = std::exchange(unwritten_records_, {})] {
          return log->append_records(records);
        });
    // The cache warns about the same disk.
    if (!result) spdlog::debug("cannot append to the piece log: {}", result.error().format());
    co_await sleep_for(loop_, kMinAppendInterval);
  }
}

}  // namespace capfs
