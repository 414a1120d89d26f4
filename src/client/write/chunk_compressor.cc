#include "client/write/chunk_compressor.h"

#include <absl/cleanup/cleanup.h>

namespace capfs {
namespace {

constexpr Duration kCpuBacklogLifetime = 10s;
constexpr Duration kSlowLinkLifetime = 2s;
constexpr uint64_t kSlowLinkBytesPerSecond = 150 * kMiB;

Counter& add_chunk_counter(Metrics& metrics, const std::string& codec) {
  return metrics.add_counter("capfs_client_compressed_chunks_total", "Chunks passed to a codec",
                             {{"codec", codec}});
}

}  // namespace

ChunkCompressor::ChunkCompressor(EventLoop& loop, Metrics& metrics, CompressionMode mode)
    : loop_(loop),
      mode_(mode),
      saved_byte_count_(
          metrics.add_counter("capfs_client_encoding_saved_bytes_total",
                              "Bytes of durable chunks that zero elision and compression removed")),
      link_(loop),
      lz4_{.chunk_count = add_chunk_counter(metrics, "lz4")},
      zstd_{.chunk_count = add_chunk_counter(metrics, "zstd")} {}

Compression ChunkCompressor::select_compression(uint32_t size) const {
  if (mode_ == CompressionMode::kOff) return Compression::kNone;
  if (mode_ == CompressionMode::kLz4) return Compression::kLz4;
  if (mode_ == CompressionMode::kZstd) return Compression::kZstd;
  const TimePoint now = loop_.get_time();
  const Compression codec =
      link_.is_fast() || now < zstd_.backlog_expiry ? Compression::kLz4 : Compression::kZstd;
  if (mode_ == CompressionMode::kOn) return codec;
  // A single block would be compressed on the event loop, and its transfer is one round trip.
  if (size <= kBlockSize || now < lz4_.backlog_expiry) return Compression::kNone;
  return mode_ == CompressionMode::kAdaptive || now < slow_link_expiry_ ? codec
                                                                        : Compression::kNone;
}

Task<ChunkSlice> ChunkCompressor::compress_chunk(ChunkSlice chunk) {
  const Compression compression = select_compression(chunk.chunk_size);
  if (compression == Compression::kNone) co_return chunk;
  CodecState& codec = compression == Compression::kLz4 ? lz4_ : zstd_;
  codec.chunk_count.Increment();
  if (++codec.pending_chunk_count >= kBacklogChunkCount) {
    codec.backlog_expiry = loop_.get_time() + kCpuBacklogLifetime;
  }
  const absl::Cleanup end_compression = [&codec] { --codec.pending_chunk_count; };
  co_return co_await run_computation(&loop_, chunk.chunk_size, [chunk, compression] {
    return encode_chunk_slice(chunk, compression);
  });
}

void ChunkCompressor::record_transfer(const ChunkSlice& chunk, Duration duration,
                                      uint32_t transfer_count) {
  saved_byte_count_.Increment(chunk.get_saved_bytes());
  const uint64_t encoded_size = chunk.chunk_size - chunk.get_saved_bytes();
  link_.record_transfer(encoded_size, duration);
  if (transfer_count < kBacklogChunkCount) return;
  lz4_.backlog_expiry = zstd_.backlog_expiry = TimePoint::min();
  // Little's law gives the rate of the link.
  const uint64_t pending_bytes = transfer_count * encoded_size;
  if (pending_bytes >= uint64_t{kBacklogChunkCount} * kMaxChunkSize / 4 &&
      duration > Duration(pending_bytes * std::nano::den / kSlowLinkBytesPerSecond)) {
    slow_link_expiry_ = loop_.get_time() + kSlowLinkLifetime;
    link_.record_slow_link();
  }
}

}  // namespace capfs
