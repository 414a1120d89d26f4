#pragma once

#include <map>
#include <memory>

#include "client/cache/cache.h"
#include "client/chunk_io/chunk_io.h"
#include "client/fill_token.h"
#include "client/peer/peer_transfer.h"
#include "client/read/cached_extent.h"
#include "client/read/split_fetch.h"

namespace capfs {

enum class FetchPurpose : uint8_t {
  kDemand,
  kReadAhead,
  kRelay,
  // Has the priority of read-ahead, and the sources of a partial read.
  kImagePrefetch,
};

// The only path from the caches, the peers and the data servers to file data. Concurrent fetches
// of the same blocks share one transfer.
class ChunkFetcher {
 public:
  // `peers` may be null.
  ChunkFetcher(EventLoop& loop, ChunkIo& chunk_io, Cache& cache, DeltaReader& delta,
               PeerTransfer* peers, Metrics& metrics);

  // Returns the bytes of `extent`, which has a source. Waits for unreachable servers. Fails with
  // kNotFound if no replica has the chunk, and with kStaleFill if `token` is or becomes stale; a
  // reply is then discarded and enters no cache. Also fails with kStaleFill instead of waiting for
  // a chunk that may have been replaced.
  Task<Result<Buffer>> fetch_extent(FillToken token, proto::Extent extent, FetchPurpose purpose);

  // Splits `extent` where its blocks change between cached, being fetched and missing, so that the
  // fetches of the parts transfer no block twice. A whole chunk is not split, because peers
  // exchange whole chunks.
  std::vector<proto::Extent> split_extent(const proto::Extent& extent) const;

  // Returns a slice that contains `blocks` of the chunk of `extent`, if they are cached, or if this
  // client fetches them at a rank below `requester_rank`. Fails with kNotFound otherwise, and like
  // fetch_extent(). Fails with kTimeout if the fetch, which continues, outlasts `deadline`.
  Task<Result<ChunkSlice>> fetch_for_peer(FillToken token, proto::Extent extent, BlockRange blocks,
                                          FetchRank requester_rank, TimePoint deadline);
  // See SwarmTable::list_early_offsets().
  std::vector<uint64_t> list_early_offsets(const CachedInode& inode) const;
  // Starts to fetch the chunk of `extent` for this client's swarm, unless it is cached.
  void start_relay(FillToken token, proto::Extent extent);
  bool is_cached(const proto::Extent& extent) const { return capfs::is_cached(cache_, extent); }
  // True if peers are likely to ask for the chunk of `extent`, which should then stay in memory.
  bool is_relayed(const CachedInode& inode, const proto::Extent& extent) const {
    return peers_ != nullptr && peers_->swarms->is_relay(inode, extent.offset());
  }

 private:
  struct Transfer {
    FillToken token;
    proto::Extent extent;
    Digest digest;
    BlockRange blocks;
    Condition changed;
    // Unset while the source is undecided.
    std::optional<FetchRank> rank{};
    std::optional<Result<ChunkSlice>> result{};
    TimePoint start_time{};
    std::shared_ptr<ChunkAssembly> assembly{};
    std::optional<PeerRoute> stripe_route{};
    SplitFetch split_fetch{};
    uint32_t peer_range_bytes = 0;  // Of `split_fetch`.
  };

  std::shared_ptr<Transfer> find_transfer(const Digest& digest, BlockRange blocks) const;
  std::shared_ptr<Transfer> start_transfer(Transfer transfer, FetchPurpose purpose);
  Task<> run_transfer(std::shared_ptr<Transfer> transfer, FetchPurpose purpose);
  Task<Result<ChunkSlice>> read_blocks(Transfer* transfer, FetchPurpose purpose);
  // Returns one range of a SplitFetch, and caches nothing.
  Task<Result<ChunkSlice>> read_range(Transfer* transfer, PeerRoute route, FetchPurpose purpose,
                                      BlockRange blocks);
  Task<Result<ChunkSlice>> read_from_servers(const Transfer* transfer, FetchPurpose purpose);
  // Caches nothing.
  Task<Result<ChunkSlice>> request_from_servers(const Transfer* transfer, BlockRange blocks,
                                                FetchPurpose purpose);
  // Caches and returns `slice`, unless the token has become stale.
  Result<ChunkSlice> complete_fill(const Transfer& transfer, ChunkSlice slice, Counter& byte_count);

  EventLoop& loop_;
  ChunkIo& chunk_io_;
  Cache& cache_;
  DeltaReader& delta_;
  PeerTransfer* peers_;
  Counter& discarded_fill_count_;
  Counter& cache_byte_count_;
  Counter& piece_byte_count_;
  Counter& peer_byte_count_;
  Counter& server_byte_count_;
  // For the data servers only: a fetch that waits for a peer must not block one that the peer waits
  // for. Separate, so that a demand read does not queue behind read-ahead.
  Semaphore demand_slots_;
  Semaphore read_ahead_slots_;
  std::multimap<Digest, std::shared_ptr<Transfer>> transfers_;
  TaskScope tasks_;
};

}  // namespace capfs
