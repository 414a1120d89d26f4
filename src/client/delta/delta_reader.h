#pragma once

#include <deque>
#include <functional>

#include "base/ids.h"
#include "client/delta/piece_cache.h"
#include "client/link_rate_monitor.h"
#include "protocol/chunk_part.h"

namespace capfs {

class DeltaReader;

// The attempts to build one chunk from cached pieces and fetched ranges. They may overlap.
class ChunkAssembly {
 public:
  // Sends one request to a peer or a data server. The result is untrusted.
  using PartReader = std::function<Task<Result<EncodedBlocks>>(proto::ChunkPart)>;

  ChunkAssembly(DeltaReader& reader, proto::ChunkReference chunk)
      : reader_(reader), chunk_(std::move(chunk)) {}

  // Returns the whole chunk, verified against its digest. Returns nullopt, then and in every later
  // attempt, if the caller must fetch its blocks instead. Fails only with an error of `read_part`.
  Task<Result<std::optional<ChunkSlice>>> read_chunk(PartReader read_part);

  // The bytes that a successful attempt did not fetch.
  uint32_t get_reused_bytes() const { return reused_bytes_; }
  // Set by a successful attempt.
  const std::optional<ChunkDerivation>& get_derivation() const { return derivation_; }

 private:
  Task<Result<ChunkDelta>> request_delta(const PartReader* read_part);

  DeltaReader& reader_;
  proto::ChunkReference chunk_;
  uint32_t reused_bytes_ = 0;
  std::optional<ChunkDerivation> derivation_;
  bool is_abandoned_ = false;
};

// Decides which fetches start with a request for the piece list, which costs a round trip, and
// indexes the fetched chunks. See docs/protocol/pieces.md.
class DeltaReader {
 public:
  DeltaReader(EventLoop& loop, PieceCache& pieces, Metrics& metrics);

  // Returns null if the piece list of `chunk` is unlikely to save a transfer.
  std::shared_ptr<ChunkAssembly> start_assembly(const proto::ChunkReference& chunk,
                                                const proto::Attributes& file);
  // Call it for each fetched `slice` that enters the cache.
  void record_fill(const proto::ChunkReference& chunk, const ChunkSlice& slice);
  // Call it when the blocks of `slice` have arrived, `duration` after their request.
  void record_transfer(const ChunkSlice& slice, Duration duration);
  // False while start_assembly() only probes: no chunk has had enough cached pieces since the
  // start, or since the budget of misses was last used up.
  bool has_found_similar_chunk() const { return has_found_similar_chunk_; }

 private:
  friend class ChunkAssembly;
  // An inode ID and a modification time.
  using FileVersion = std::tuple<InodeId, int64_t, uint32_t>;

  EventLoop& loop_;
  PieceCache& pieces_;
  LinkRateMonitor link_;
  // Lists are requested until this many more chunks have had too few cached pieces.
  uint32_t miss_budget_;
  bool has_found_similar_chunk_ = false;
  // A list request accepts the sender's ranges while this is positive. Reused bytes raise it, and
  // ranges that were not needed lower it.
  int64_t delta_budget_bytes_ = 0;
  // The files that last got a budget of their own.
  std::deque<FileVersion> probed_files_;
  Counter& list_request_count_;
  Counter& range_request_count_;
  Counter& assembled_count_;
  Counter& mismatch_count_;
};

}  // namespace capfs
