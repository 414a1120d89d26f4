#include "client/read/image_prefetcher.h"

#include "client/read/cached_extent.h"
#include "protocol/limits.h"

namespace capfs {
namespace {

// Assumed until a probe has measured the rate. A client cannot decode and verify more.
constexpr double kMaxBytesPerSecond = 4e9;
// Mounting a file system and reading a few files stays below this.
constexpr uint64_t kMinScatteredReadCount = 128;
constexpr uint64_t kMaxScatteredBytes = 4 * kMiB;
// Reads continue during the prefetch, and find half of their blocks cached.
constexpr double kPrefetchCostFactor = 0.5;
// Each probe has twice the size of the previous one, until round trips are a small part of it.
constexpr uint64_t kFirstProbeBytes = 4 * kMiB;
constexpr Duration kMinProbeDuration = 50ms;
// The decision is repeated after this many bytes, because other readers may lower the rate.
constexpr uint64_t kBatchBytes = 128 * kMiB;
constexpr Duration kIdleTimeout = 2s;
// More readers compete for the same servers, so whole copies would delay their demand reads.
constexpr uint64_t kMaxReaderCount = 4;

// True if the scattered reads have waited for longer than the rest of the image would cost.
bool is_profitable(const ImagePrefetchState& state, const proto::Attributes& image) {
  const uint64_t remaining_bytes =
      image.allocated_bytes() - std::min(image.allocated_bytes(), state.passed_bytes);
  return std::chrono::duration<double>(state.wait_time).count() *
             state.bytes_per_second.value_or(kMaxBytesPerSecond) >=
         kPrefetchCostFactor * static_cast<double>(remaining_bytes);
}

}  // namespace

ImagePrefetcher::ImagePrefetcher(EventLoop& loop, MetadataFetcher& metadata, FileReader& reader,
                                 Cache& cache, const StripeTable* stripes, Metrics& metrics,
                                 const ClientOptions& options)
    : loop_(loop),
      metadata_(metadata),
      reader_(reader),
      cache_(cache),
      stripes_(stripes),
      prefetched_byte_count_(
          metrics.add_counter("capfs_client_image_prefetch_bytes_total",
                              "Bytes of mounted images fetched in the background")),
      max_image_bytes_(options.read_ahead_bytes < kSegmentSize ? 0 : options.disk_cache_bytes / 2),
      window_size_(options.read_ahead_bytes),
      window_bytes_(loop, window_size_) {}

void ImagePrefetcher::record_read(const FillToken& token, OpenFile& file, uint64_t begin,
                                  uint64_t end, TimePoint start_time) {
  const CachedInode& inode = token.get_inode();
  if (!file.is_version_pinned || inode.attributes.allocated_bytes() > max_image_bytes_) return;
  if (!file.image_prefetch) file.image_prefetch = std::make_shared<ImagePrefetchState>();
  ImagePrefetchState& state = *file.image_prefetch;
  const TimePoint now = loop_.get_time();
  // Concurrent reads count their common wait once. A long sequence has the read-ahead.
  const TimePoint wait_start_time = std::max(start_time, std::exchange(state.last_read_time, now));
  if (std::exchange(state.last_read_end, end) != begin) state.sequence_offset = begin;
  if (begin > state.sequence_offset + kMaxScatteredBytes) return;
  state.wait_time += now - wait_start_time;
  if (++state.scattered_read_count < kMinScatteredReadCount || state.is_running ||
      state.next_offset >= inode.attributes.size() || !is_profitable(state, inode.attributes) ||
      has_many_readers(inode)) {
    return;
  }
  state.is_running = true;
  tasks_.spawn(run_prefetch(token, file.image_prefetch));
}

bool ImagePrefetcher::has_many_readers(const CachedInode& inode) const {
  return stripes_ != nullptr && stripes_->count_readers(inode) > kMaxReaderCount;
}

Task<> ImagePrefetcher::run_prefetch(FillToken token, StatePointer state) {
  const proto::Attributes& image = token.get_inode().attributes;
  const auto is_useful = [&] {
    return !token.is_stale() && !has_many_readers(token.get_inode()) &&
           state->next_offset < image.size() &&
           loop_.get_time() < state->last_read_time + kIdleTimeout;
  };
  if (!state->bytes_per_second) {
    for (uint64_t size = kFirstProbeBytes; size < kBatchBytes && is_useful(); size *= 2) {
      const TimePoint start_time = loop_.get_time();
      co_await fetch_batch(token, state, size);
      if (loop_.get_time() - start_time >= kMinProbeDuration) break;
    }
  }
  while (is_useful() && is_profitable(*state, image)) {
    co_await fetch_batch(token, state, kBatchBytes);
  }
  state->is_running = false;
}

Task<> ImagePrefetcher::fetch_batch(FillToken token, StatePointer state, uint64_t byte_count) {
  const TimePoint start_time = loop_.get_time();
  const CachedInode& inode = token.get_inode();
  uint64_t fetched_bytes = 0;
  while (fetched_bytes < byte_count && state->next_offset < inode.attributes.size() &&
         loop_.get_time() < state->last_read_time + kIdleTimeout) {
    Semaphore::Permit permit = co_await window_bytes_.acquire(kSegmentSize);
    // A chunk that does not reach the disk would have to be fetched again.
    co_await cache_.wait_for_write_capacity();
    auto extents = co_await metadata_.find_extents(token, state->next_offset,
                                                   state->next_offset + kSegmentSize);
    if (token.is_stale()) break;
    state->next_offset += kSegmentSize;
    if (!extents) continue;
    for (const proto::Extent& extent : *extents) state->passed_bytes += extent.length();
    std::erase_if(*extents,
                  [this](const proto::Extent& extent) { return is_cached(cache_, extent); });
    if (extents->empty()) continue;
    for (const proto::Extent& extent : *extents) fetched_bytes += extent.length();
    tasks_.spawn(fetch_segment(token, *std::move(extents), std::move(permit)));
  }
  // The whole window is free once every fetch has finished.
  co_await window_bytes_.acquire(window_size_);
  const double seconds = std::chrono::duration<double>(loop_.get_time() - start_time).count();
  if (fetched_bytes > 0 && seconds > 0) {
    state->bytes_per_second = static_cast<double>(fetched_bytes) / seconds;
  }
}

Task<> ImagePrefetcher::fetch_segment(FillToken token, std::vector<proto::Extent> extents,
                                      [[maybe_unused]] Semaphore::Permit permit) {
  if (!co_await reader_.prefetch_extents(token, extents)) co_return;
  for (const proto::Extent& extent : extents) {
    prefetched_byte_count_.Increment(extent.length());
    if (const Result<Digest> digest = parse_digest(extent.chunk().digest())) {
      cache_.release_memory(*digest);
    }
  }
}

}  // namespace capfs
