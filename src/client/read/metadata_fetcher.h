#pragma once

#include <string>
#include <vector>

#include "client/cache/cache.h"
#include "client/fill_token.h"
#include "client/inode_table.h"

namespace capfs {

// Loads pages of extent maps and of listings, from the disk cache or from the authority. A page is
// stored on disk under its inode and version, so it is found again, also after a restart, only
// when a capability confirms that version.
class MetadataFetcher {
 public:
  MetadataFetcher(EventLoop& loop, InodeTable& inodes, Cache& cache, Metrics& metrics);

  // Returns the committed extents in [begin, end), current when the caller resumes. Fails with
  // kStaleFill if `token` is or becomes stale.
  Task<Result<std::vector<proto::Extent>>> find_extents(FillToken token, uint64_t begin,
                                                        uint64_t end);

  struct RelayedExtent {
    FillToken token;
    proto::Extent extent;
  };
  // Returns the byte at `offset` of the committed or staged map, for a peer. The peer may have had
  // its grant first, so this waits briefly for an outstanding one. Fails unless it is in a chunk.
  Task<Result<RelayedExtent>> find_relayed_extent(InodePointer inode, uint64_t offset);

  // Returns ReadExtentsResponse::next_segment_offset, current when the caller resumes. Fails as
  // find_extents().
  Task<Result<uint64_t>> find_next_segment(FillToken token, uint64_t page_index);

  // Returns entries that were current during the call. With a `token` for kList it uses the disk
  // cache, and extends the listing in memory.
  Task<Result<proto::ReadDirectoryResponse>> read_directory_page(InodePointer directory,
                                                                 std::optional<FillToken> token,
                                                                 std::string after_name);

  // Returns attributes that were current during the call, without a log entry. Concurrent callers
  // share a query. Requires a pin.
  Task<Result<proto::Attributes>> read_directory_attributes(InodePointer directory);

 private:
  Task<Result<void>> load_extent_page(FillToken token, uint64_t page_index);
  // Loads the page by itself if its group omits it.
  Task<Result<void>> load_page_group(FillToken token, uint64_t page_index);
  // `record_name` distinguishes the pages of one version. Without a token no cache is used.
  template <typename Response, typename Request>
  Task<Result<Response>> fetch_page(CachedInode* inode, std::optional<FillToken> token,
                                    std::string record_name, Request request);

  EventLoop& loop_;
  InodeTable& inodes_;
  Cache& cache_;
  Counter& discarded_fill_count_;
  Counter& query_count_;
};

}  // namespace capfs
