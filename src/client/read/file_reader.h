#pragma once

#include <deque>

#include "client/client.h"
#include "client/open_file.h"
#include "client/read/chunk_fetcher.h"
#include "client/read/metadata_fetcher.h"

namespace capfs {

// Assembles file content from the committed extents and the buffered writes, and reads ahead.
class FileReader {
 public:
  FileReader(EventLoop& loop, ChunkFetcher& chunks, MetadataFetcher& metadata, Cache& cache,
             const ClientOptions& options);

  // Returns the bytes as they are when the caller resumes. Fails with kStaleFill, after which the
  // caller acquires the capability again and retries, or with kLostWrite in an incomplete range.
  Task<Result<ReadResult>> read(FillToken token, uint64_t offset, uint32_t size);

  // Fetches `extents` concurrently into `output`.
  Task<Result<void>> fetch_extents(FillToken token, std::vector<proto::Extent> extents,
                                   ByteMap* output, FetchPurpose purpose = FetchPurpose::kDemand);
  // Fetches `extents`, which are in one segment, into the cache.
  Task<Result<void>> prefetch_extents(FillToken token, std::vector<proto::Extent> extents,
                                      FetchPurpose purpose = FetchPurpose::kReadAhead);
  // Starts the fetches beyond the read-ahead that the other members of the file's swarm wait for.
  // Call when the read-ahead advances.
  void start_early_fetches(const FillToken& token);

  // Records a read of `file`, and prefetches beyond it if the reads are sequential. A long
  // sequence also releases the memory behind it, so that it reuses a few buffers.
  void read_ahead(const FillToken& token, OpenFile& file, uint64_t offset, uint32_t size);

 private:
  Task<> fetch_extent(FillToken token, proto::Extent extent, FetchPurpose purpose, ByteMap* output,
                      Result<void>* result);
  Task<Result<ByteMap>> read_snapshot(FillToken token, uint64_t begin, uint64_t end,
                                      ReadState::ActiveRead* active_read);
  Task<> prefetch_range(FillToken token, uint64_t begin, uint64_t end, Semaphore::Permit permit);
  Task<> fetch_early_segment(FillToken token, uint64_t offset);
  Task<> release_range(FillToken token, uint64_t begin, uint64_t end);

  EventLoop& loop_;
  ChunkFetcher& chunks_;
  MetadataFetcher& metadata_;
  Cache& cache_;
  const ClientOptions& options_;
  Semaphore read_ahead_bytes_;
  Semaphore small_file_read_ahead_bytes_;  // For when larger files hold all of the former.
  // Behind a stream, but still in memory for the peers that trail it. The oldest is first.
  std::deque<Digest> relayed_chunks_;
  TaskScope tasks_;
};

}  // namespace capfs
