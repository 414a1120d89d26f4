#pragma once

#include "base/async.h"
#include "base/metrics.h"
#include "client/client_options.h"
#include "client/link_rate_monitor.h"
#include "protocol/chunk.h"

namespace capfs {

// Compresses the chunks that hold an upload slot, with the codec that suits the bottleneck:
// Zstandard on a slow link, LZ4 on a fast one, and the next cheaper encoding while the slots
// accumulate at the compression. See journal/cycles-per-byte.md. Owned by one event loop.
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

  const LinkRateMonitor& get_link() const { return link_; }

 private:
  struct CodecState {
    uint32_t pending_chunk_count = 0;
    TimePoint backlog_expiry = TimePoint::min();
    Counter& chunk_count;
  };

  EventLoop& loop_;
  CompressionMode mode_;
  Counter& saved_byte_count_;
  LinkRateMonitor link_;
  CodecState lz4_;
  CodecState zstd_;
  TimePoint slow_link_expiry_ = TimePoint::min();
};

}  // namespace capfs
