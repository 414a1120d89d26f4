#pragma once

#include "base/async.h"
#include "base/metrics.h"
#include "client/client_options.h"
#include "protocol/chunk.h"

namespace capfs {

// Compresses the chunks that hold an upload slot, unless the CPU is the bottleneck. The slots
// accumulate at the slower of compression and transfer, so no rate needs to be configured. See
// journal/compression.md. Owned by one event loop.
class ChunkCompressor {
 public:
  // A stage with this many of the uploader's 32 slots is the bottleneck.
  static constexpr uint32_t kBacklogChunkCount = 24;

  ChunkCompressor(EventLoop& loop, Metrics& metrics, CompressionMode mode);

  // Returns how `size` bytes that are sent now should be encoded.
  Compression select_compression(uint32_t size) const;
  // Returns the whole `chunk`, compressed if select_compression() says so, and otherwise unchanged.
  Task<ChunkSlice> compress_chunk(ChunkSlice chunk);
  // Call when `chunk` is durable. `transfer_count` transfers, with this one, are in progress.
  void record_transfer(const ChunkSlice& chunk, Duration duration, uint32_t transfer_count);

 private:
  EventLoop& loop_;
  CompressionMode mode_;
  Counter& saved_byte_count_;
  uint32_t pending_chunk_count_ = 0;
  TimePoint cpu_backlog_expiry_ = TimePoint::min();
  TimePoint slow_link_expiry_ = TimePoint::min();
};

}  // namespace capfs
