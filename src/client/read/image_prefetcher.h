#pragma once

#include "client/open_file.h"
#include "client/read/file_reader.h"

namespace capfs {

// Fetches the segments around the cache misses of a mounted image, densest first, while the misses
// that this is expected to save outweigh its measured cost. See journal/image-prefetch.md.
class ImagePrefetcher {
 public:
  // `stripes` may be null.
  ImagePrefetcher(EventLoop& loop, MetadataFetcher& metadata, FileReader& reader, Cache& cache,
                  const StripeTable* stripes, Metrics& metrics, const ClientOptions& options);

  // True if `file` is a mounted image, and a read of [begin, end) needs a transfer of its own.
  bool is_miss(const OpenFile& file, uint64_t begin, uint64_t end) const;
  // Call when the read [begin, end) of `file` has finished. `miss_time` is its start, if it was a
  // miss then.
  void record_read(const FillToken& token, OpenFile& file, uint64_t begin, uint64_t end,
                   std::optional<TimePoint> miss_time);

 private:
  using StatePointer = std::shared_ptr<ImagePrefetchState>;

  bool should_fetch_segment(const FillToken& token, const ImagePrefetchState& state) const;
  void start_workers(const FillToken& token, const StatePointer& state);
  Task<> run_worker(FillToken token, StatePointer state);
  // Returns false if it has transferred nothing.
  Task<bool> fetch_segment(FillToken token, uint64_t segment_index);
  // Keeps the chunk of `extent` on disk only, or in memory in its encoded form.
  Task<> reduce_memory(proto::Extent extent);

  EventLoop& loop_;
  MetadataFetcher& metadata_;
  FileReader& reader_;
  Cache& cache_;
  const StripeTable* stripes_;
  Counter& prefetched_byte_count_;
  const uint64_t max_image_bytes_;
  const double max_window_size_;
  TaskScope tasks_;
};

}  // namespace capfs
