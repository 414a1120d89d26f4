#include "client/write/chunk_compressor.h"

#include <absl/cleanup/cleanup.h>

namespace capfs {
namespace {

constexpr Duration kCpuBacklogLifetime = 10s;
constexpr Duration kSlowLinkLifetime = 2s;
constexpr uint64_t kSlowLinkBytesPerSecond = 150 * kMiB;

}  // namespace

ChunkCompressor::ChunkCompressor(EventLoop& loop, Metrics& metrics, CompressionMode mode)
    : loop_(loop),
      mode_(mode),
      saved_byte_count_(metrics.add_counter(
          "capfs_client_encoding_saved_bytes_total",
          "Bytes of durable chunks that zero elision and compression removed")) {}

Compression ChunkCompressor::select_compression(uint32_t size) const {
  if (mode_ == CompressionMode::kOn) return Compression::kZstd;
  const TimePoint now = loop_.get_time();
  // A single block would be compressed on the event loop, and its transfer is one round trip.
  if (mode_ == CompressionMode::kOff || size <= kBlockSize || now < cpu_backlog_expiry_) {
    return Compression::kNone;
  }
  return mode_ == CompressionMode::kAdaptive || now < slow_link_expiry_ ? Compression::kZstd
                                                                        : Compression::kNone;
}

Task<ChunkSlice> ChunkCompressor::compress_chunk(ChunkSlice chunk) {
  if (select_compression(chunk.chunk_size) == Compression::kNone) co_return chunk;
  if (++pending_chunk_count_ >= kBacklogChunkCount) {
    cpu_backlog_expiry_ = loop_.get_time() + kCpuBacklogLifetime;
  }
  const absl::Cleanup end_compression = [this] { --pending_chunk_count_; };
  co_return co_await run_computation(
      &loop_, chunk.chunk_size, [chunk] { return encode_chunk_slice(chunk, Compression::kZstd); });
}

void ChunkCompressor::record_transfer(const ChunkSlice& chunk, Duration duration,
                                      uint32_t transfer_count) {
  saved_byte_count_.Increment(chunk.get_saved_bytes());
  if (transfer_count < kBacklogChunkCount) return;
  cpu_backlog_expiry_ = TimePoint::min();
  // Little's law gives the rate of the link.
  const uint64_t pending_bytes =
      uint64_t{transfer_count} * (chunk.chunk_size - chunk.get_saved_bytes());
  if (pending_bytes >= uint64_t{kBacklogChunkCount} * kMaxChunkSize / 4 &&
      duration > Duration(pending_bytes * std::nano::den / kSlowLinkBytesPerSecond)) {
    slow_link_expiry_ = loop_.get_time() + kSlowLinkLifetime;
  }
}

}  // namespace capfs
