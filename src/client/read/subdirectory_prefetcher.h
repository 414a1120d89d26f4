#pragma once

#include "client/read/metadata_fetcher.h"
#include "client/read/prefetch_budget.h"

namespace capfs {

// A cold lookup of a subdirectory on another shard costs a logged request on both shards. After
// many of them in one parent, this class reads the parent's listing, which is not logged, and asks
// each shard for all of its subdirectories in one request. See journal/subdirectory-prefetch.md.
class SubdirectoryPrefetcher {
 public:
  SubdirectoryPrefetcher(EventLoop& loop, InodeTable& inodes, MetadataFetcher& metadata,
                         Metrics& metrics, const ClientOptions& options);

  // Call when the authority has answered a lookup in `parent` with a directory on another shard.
  void handle_cold_lookup(const InodePointer& parent);
  // Returns the directory that the listing of `parent` has at `name` when the caller resumes, with
  // kName. Returns null if the caller must send a lookup, which includes a name that is used often
  // enough to need its name ID for the kernel's cache.
  Task<InodePointer> find_subdirectory(InodePointer parent, std::string name);

 private:
  Task<> prefetch_subdirectories(InodePointer parent);
  Task<> request_grants(std::vector<InodePointer> directories);
  // Counts a lookup of `directory` in its parent's listing. Returns false if those are frequent.
  bool admit_listed_lookup(CachedInode& directory);

  EventLoop& loop_;
  InodeTable& inodes_;
  MetadataFetcher& metadata_;
  const ClientOptions& options_;
  Counter& prefetched_count_;
  Counter& used_count_;
  PrefetchBudget budget_;
  TaskScope tasks_;
};

}  // namespace capfs
