#pragma once

#include "client/read/chunk_fetcher.h"
#include "client/read/metadata_fetcher.h"

namespace capfs {

// Fetches the chunks of this client's stripes before peers ask for them, which saves those peers a
// second hop. See docs/protocol/stripes.md.
class StripePrefetcher {
 public:
  StripePrefetcher(EventLoop& loop, StripeTable& stripes, MetadataFetcher& metadata,
                   ChunkFetcher& chunks)
      : loop_(loop), stripes_(stripes), metadata_(metadata), chunks_(chunks) {}

  // Call after a peer's request for a chunk of `inode`. Does nothing unless that stripe had misses.
  void start_prefetch(InodePointer inode);

 private:
  Task<> fetch_segments(InodePointer inode);

  EventLoop& loop_;
  StripeTable& stripes_;
  MetadataFetcher& metadata_;
  ChunkFetcher& chunks_;
  size_t task_count_ = 0;
  TaskScope tasks_;
};

}  // namespace capfs
