#pragma once

#include "client/open_file.h"
#include "client/read/file_reader.h"

namespace capfs {

// Fetches the rest of a mounted image once its scattered reads have waited longer than that would
// cost. See journal/image-prefetch.md.
class ImagePrefetcher {
 public:
  // `stripes` may be null.
  ImagePrefetcher(EventLoop& loop, MetadataFetcher& metadata, FileReader& reader, Cache& cache,
                  const StripeTable* stripes, Metrics& metrics, const ClientOptions& options);

  // Call when the read [begin, end) of `file`, which began at `start_time`, has finished.
  void record_read(const FillToken& token, OpenFile& file, uint64_t begin, uint64_t end,
                   TimePoint start_time);

 private:
  using StatePointer = std::shared_ptr<ImagePrefetchState>;

  bool has_many_readers(const CachedInode& inode) const;
  Task<> run_prefetch(FillToken token, StatePointer state);
  // Fetches the next `byte_count` missing bytes, and measures their rate.
  Task<> fetch_batch(FillToken token, StatePointer state, uint64_t byte_count);
  Task<> fetch_segment(FillToken token, std::vector<proto::Extent> extents,
                       Semaphore::Permit permit);

  EventLoop& loop_;
  MetadataFetcher& metadata_;
  FileReader& reader_;
  Cache& cache_;
  const StripeTable* stripes_;
  Counter& prefetched_byte_count_;
  const uint64_t max_image_bytes_;
  const uint64_t window_size_;
  Semaphore window_bytes_;
  TaskScope tasks_;
};

}  // namespace capfs
