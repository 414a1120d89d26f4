#pragma once

#include <map>
#include <memory>

#include "client/cache/cache.h"
#include "client/chunk_io/chunk_io.h"
#include "client/fill_token.h"

namespace capfs {

enum class FetchPurpose : uint8_t { kDemand, kReadAhead };

// The only path from the caches and the data servers to file data. Concurrent fetches of the same
// blocks share one transfer.
class ChunkFetcher {
 public:
  ChunkFetcher(EventLoop& loop, ChunkIo& chunk_io, Cache& cache, Metrics& metrics);

  // Returns the bytes of `extent`, which has a source. Waits for unreachable servers. Fails with
  // kNotFound if no replica has the chunk, and with kStaleFill if `token` is or becomes stale; a
  // reply is then discarded and enters no cache.
  Task<Result<Buffer>> fetch_extent(FillToken token, proto::Extent extent, FetchPurpose purpose);

 private:
  struct Transfer {
    FillToken token;
    proto::ChunkReference chunk;
    Digest digest;
    BlockRange blocks;
    Condition finished;
    std::optional<Result<Buffer>> result;
  };

  std::shared_ptr<Transfer> find_transfer(const Digest& digest, BlockRange blocks) const;
  Task<> run_transfer(std::shared_ptr<Transfer> transfer, FetchPurpose purpose);
  Task<Result<Buffer>> read_blocks(const Transfer* transfer, FetchPurpose purpose);

  EventLoop& loop_;
  ChunkIo& chunk_io_;
  Cache& cache_;
  Counter& discarded_fill_count_;
  Counter& cache_byte_count_;
  Counter& server_byte_count_;
  // Separate, so that a demand read does not queue behind read-ahead.
  Semaphore demand_slots_;
  Semaphore read_ahead_slots_;
  std::multimap<Digest, std::shared_ptr<Transfer>> transfers_;
  TaskScope tasks_;
};

}  // namespace capfs
