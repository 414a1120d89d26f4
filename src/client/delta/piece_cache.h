#pragma once

#include "client/cache/cache.h"
#include "client/delta/piece_index.h"
#include "client/delta/piece_log.h"
#include "client/delta/piece_matcher.h"
#include "client/link_rate_monitor.h"

namespace capfs {

// Ranges are compressed anew for each transfer, so pieces must save this fraction of a chunk.
inline constexpr uint32_t kMinReuseDivisor = 4;

// Finds pieces in the chunks of a Cache. Its index is bounded and persistent, and loads in the
// background. Owned by one event loop.
class PieceCache {
 public:
  // The capacity of the index follows `cache_bytes`, up to 224 MiB.
  PieceCache(EventLoop& loop, Disk& disk, Cache& cache, Metrics& metrics, uint64_t cache_bytes,
             bool is_used_on_fast_links = false);

  // Call it when blocks of `chunk` enter the cache. Ignores an empty or malformed `piece_list`.
  void add_chunk(const proto::ChunkReference& chunk, std::string piece_list);

  // On a fast link, an assembly takes longer than a transfer.
  bool is_worth_using(const LinkRateMonitor& link) const {
    return is_used_on_fast_links_ || !link.is_fast();
  }
  bool is_empty() const { return is_loaded_ && index_.get_used_bytes() == 0; }
  size_t estimate_indexed_piece_count(std::span<const Piece> pieces) const {
    return index_.estimate_piece_count(pieces);
  }

  // Both find `pieces`, a result of parse_piece_list(), in the indexed chunks, and return nullopt
  // if they find too few. See MatchMode.
  Task<std::optional<PieceMatch>> copy_pieces(std::vector<Piece> pieces);
  Task<std::optional<PieceMatch>> locate_pieces(std::vector<Piece> pieces, SourceFilter is_usable,
                                                CacheReadDeadline deadline) {
    return match_pieces(std::move(pieces), MatchMode::kLocate, std::move(is_usable), deadline);
  }

 private:
  Task<std::optional<PieceMatch>> match_pieces(std::vector<Piece> pieces, MatchMode mode,
                                               SourceFilter is_usable, CacheReadDeadline deadline);
  Task<> read_source(PieceMatcher* matcher, PieceMatcher::SourceRead read,
                     CacheReadDeadline deadline);
  bool add_record(std::string_view record);
  Task<> load_index();
  Task<> run_log_writer();

  EventLoop& loop_;
  Cache& cache_;
  bool is_used_on_fast_links_;
  PieceIndex index_;
  std::shared_ptr<PieceLog> log_;
  std::vector<std::string> unwritten_records_;
  bool is_loaded_ = false;
  TimePoint load_deadline_;
  Condition index_loaded_;
  Condition record_added_;
  Gauge& index_bytes_gauge_;
  TaskScope tasks_;
};

}  // namespace capfs
