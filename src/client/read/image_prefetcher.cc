#include "client/read/image_prefetcher.h"

#include <cmath>
#include <map>
#include <set>

#include "client/read/cached_extent.h"
#include "protocol/limits.h"

namespace capfs {
namespace {

// Mounting a file system and reading a few files stays below this.
constexpr uint64_t kMinMissCount = 32;
// A short job in a writable clone fetches only the blocks that it reads.
constexpr uint64_t kMinWritableMissCount = 128;
// A miss adds to the density of this many segments on each side, with weights that fall linearly.
constexpr uint64_t kNeighborCount = 8;
// A segment is fetched once its misses so far have taken this share of its cost. It is below 1,
// because reads continue during the prefetch.
constexpr double kPrefetchCostFactor = 0.25;
// More readers compete for the same servers and peers, so they fetch only dense ranges.
constexpr uint64_t kMaxReaderCount = 4;
constexpr double kMinSharedDensity = 0.5;

// A larger read measures the link's rate instead of the latency.
constexpr uint64_t kMaxLatencySampleBytes = 2 * uint64_t{kBlockSize};
constexpr int64_t kSampleCount = 8;
// The window shrinks while a segment takes this much longer than two misses.
constexpr Duration kTargetDelayMargin = 10ms;
constexpr double kInitialWindowSize = 2;
constexpr double kMaxWindowSize = 16;
constexpr Duration kIdleTimeout = 2s;
// One slow fetch must not disable the prefetch for the life of the mount.
constexpr Duration kCostLifetime = 5s;
// A cache that cannot keep the image must not make each miss fetch its neighbors again.
constexpr Duration kMinRefetchInterval = 10min;
// Such a chunk stays in memory. Ranges of small files have the most reads, and much padding.
constexpr size_t kMinResidentCompressionRatio = 3;

}  // namespace

struct ImagePrefetchState {
  void add_miss(uint64_t segment_index, uint64_t segment_count) {
    ++miss_count;
    const uint64_t end = std::min(segment_count, segment_index + kNeighborCount + 1);
    for (uint64_t index = segment_index - std::min(segment_index, kNeighborCount); index < end;
         ++index) {
      if (pending_segments.contains(index) || was_fetched_recently(index)) continue;
      const uint64_t distance = std::max(index, segment_index) - std::min(index, segment_index);
      double& density = densities[index];
      candidates.erase({density, index});
      density += static_cast<double>(kNeighborCount + 1 - distance) /
                 static_cast<double>((kNeighborCount + 1) * (kNeighborCount + 1));
      candidates.emplace(density, index);
    }
  }

  bool was_fetched_recently(uint64_t segment_index) const {
    const auto position = fetch_times.find(segment_index);
    return position != fetch_times.end() && last_read_time < position->second + kMinRefetchInterval;
  }

  void record_miss_latency(Duration latency) {
    mean_latency += (latency - mean_latency) / std::min(++latency_count, kSampleCount);
    // The queues that any reader's prefetch causes must not justify more of it.
    if (latency_count >= kSampleCount)
      miss_latency = std::min(miss_latency.value_or(mean_latency), mean_latency);
  }

  void record_fetch(Duration duration, double max_window_size) {
    if (duration > (2 * miss_latency.value()) + kTargetDelayMargin) {
      window_size = std::max(1.0, window_size - 0.5);
    } else if (2 * worker_count + 1 >= window_size) {
      window_size = std::min(max_window_size, window_size + 1);
    }
    const std::chrono::duration<double> cost = duration / std::floor(window_size);
    segment_cost += (cost - segment_cost) / std::min(++fetch_count, kSampleCount);
  }

  uint64_t last_read_end = 0;
  TimePoint last_read_time;
  uint64_t miss_count = 0;
  uint64_t min_miss_count = 0;
  int64_t latency_count = 0;
  Duration mean_latency{};               // Of small misses; a moving average.
  std::optional<Duration> miss_latency;  // Its minimum.

  // Misses per segment, by segment index, and the same pairs by density.
  std::map<uint64_t, double> densities;
  std::set<std::pair<double, uint64_t>> candidates;
  std::set<uint64_t> pending_segments;
  std::map<uint64_t, TimePoint> fetch_times;  // By segment index.

  double window_size = 0;  // In segments.
  int worker_count = 0;
  int64_t fetch_count = 0;
  TimePoint last_fetch_time;
  std::chrono::duration<double> segment_cost{};  // A moving average of the time per segment.
};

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
      max_window_size_(
          std::min(kMaxWindowSize, static_cast<double>(options.read_ahead_bytes) / kSegmentSize)) {}

bool ImagePrefetcher::is_miss(const OpenFile& file, uint64_t begin, uint64_t end) const {
  const CachedInode& inode = *file.inode;
  if (!file.is_version_pinned || inode.attributes.allocated_bytes() > max_image_bytes_ ||
      (file.image_prefetch &&
       file.image_prefetch->pending_segments.contains(begin / kSegmentSize))) {
    return false;
  }
  return !std::ranges::all_of(
      inode.reads.extents.find_extents(begin, end),
      [this](const proto::Extent& extent) { return is_cached(cache_, extent); });
}

void ImagePrefetcher::record_read(const FillToken& token, OpenFile& file, uint64_t begin,
                                  uint64_t end, std::optional<TimePoint> miss_time) {
  if (!file.image_prefetch) {
    if (!miss_time) return;
    file.image_prefetch = std::make_shared<ImagePrefetchState>();
    file.image_prefetch->min_miss_count = file.is_writable ? kMinWritableMissCount : kMinMissCount;
    file.image_prefetch->window_size = std::min(kInitialWindowSize, max_window_size_);
  }
  ImagePrefetchState& state = *file.image_prefetch;
  state.last_read_time = loop_.get_time();
  // A sequence has the read-ahead.
  if (std::exchange(state.last_read_end, end) != begin && miss_time) {
    state.add_miss(begin / kSegmentSize,
                   divide_rounding_up(token.get_inode().attributes.size(), kSegmentSize));
    if (end - begin <= kMaxLatencySampleBytes) {
      state.record_miss_latency(state.last_read_time - *miss_time);
    }
  }
  if (state.worker_count == 0 && state.last_read_time > state.last_fetch_time + kCostLifetime) {
    state.fetch_count = 0;
    state.segment_cost = {};
  }
  start_workers(token, file.image_prefetch);
}

bool ImagePrefetcher::should_fetch_segment(const FillToken& token,
                                           const ImagePrefetchState& state) const {
  if (state.miss_count < state.min_miss_count || !state.miss_latency || state.candidates.empty() ||
      token.is_stale() || loop_.get_time() >= state.last_read_time + kIdleTimeout) {
    return false;
  }
  const double density = state.candidates.rbegin()->first;
  return density * *state.miss_latency >= kPrefetchCostFactor * state.segment_cost &&
         (density >= kMinSharedDensity || stripes_ == nullptr ||
          stripes_->count_readers(token.get_inode()) <= kMaxReaderCount);
}

void ImagePrefetcher::start_workers(const FillToken& token, const StatePointer& state) {
  while (state->worker_count + 1 <= state->window_size && should_fetch_segment(token, *state)) {
    ++state->worker_count;
    tasks_.spawn(run_worker(token, state));
  }
}

Task<> ImagePrefetcher::run_worker(FillToken token, StatePointer state) {
  while (state->worker_count <= state->window_size && should_fetch_segment(token, *state)) {
    const uint64_t segment_index =
        state->candidates.extract(std::prev(state->candidates.end())).value().second;
    state->densities.erase(segment_index);
    state->pending_segments.insert(segment_index);
    const TimePoint start_time = loop_.get_time();
    const bool has_fetched = co_await fetch_segment(token, segment_index);
    state->pending_segments.erase(segment_index);
    if (!has_fetched) continue;
    state->last_fetch_time = state->fetch_times[segment_index] = loop_.get_time();
    state->record_fetch(state->last_fetch_time - start_time, max_window_size_);
    start_workers(token, state);
  }
  --state->worker_count;
}

Task<bool> ImagePrefetcher::fetch_segment(FillToken token, uint64_t segment_index) {
  const uint64_t offset = segment_index * kSegmentSize;
  auto extents = co_await metadata_.find_extents(token, offset, offset + kSegmentSize);
  if (!extents) co_return false;
  std::erase_if(*extents,
                [this](const proto::Extent& extent) { return is_cached(cache_, extent); });
  if (extents->empty()) co_return false;
  // A chunk that does not reach the disk would have to be fetched again.
  co_await cache_.wait_for_write_capacity();
  if (!co_await reader_.prefetch_extents(token, *extents, FetchPurpose::kImagePrefetch)) {
    co_return false;
  }
  for (const proto::Extent& extent : *extents) {
    prefetched_byte_count_.Increment(extent.length());
    co_await reduce_memory(extent);
  }
  co_return true;
}

Task<> ImagePrefetcher::reduce_memory(proto::Extent extent) {
  const Result<Digest> digest = parse_digest(extent.chunk().digest());
  if (!digest) co_return;
  std::optional<ChunkSlice> slice =
      co_await cache_.read_blocks(*digest, extent.chunk().size(), get_extent_blocks(extent));
  cache_.release_memory(*digest);
  if (!slice || slice->encoded.sizes.empty() ||
      slice->encoded.bytes.size() * kMinResidentCompressionRatio > slice->data.size()) {
    co_return;
  }
  slice->data = {};
  cache_.insert_blocks(*std::move(slice));
}

}  // namespace capfs
