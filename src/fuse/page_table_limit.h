#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>

#include "fuse/page_cache.h"

namespace capfs::fuse {

using InodeByteCounts = std::map<InodeId, uint64_t>;

// For each file in `cached_bytes`, returns an upper bound of its bytes in page tables, summed over
// the visible processes. Blocks. It walks no page table, which would delay the processes. Returns
// nothing if their resident file pages, of all file systems, are less than `min_resident_bytes`.
InodeByteCounts estimate_mapped_bytes(const std::filesystem::path& procfs_path, dev_t device_number,
                                      const InodeByteCounts& cached_bytes,
                                      uint64_t min_resident_bytes);

// An invalidation unmaps each page from each process, and a process maps a cached page without a
// request. So this class polls /proc, and evicts the files with the most page table entries while
// the mount has more than it can remove in time. Owned by the event loop.
class PageTableLimit {
 public:
  PageTableLimit(EventLoop& loop, PageCache& pages, dev_t device_number, Duration lease_duration);

  // Polls until the mount has too few pages to reach the limit.
  void start_polling();

 private:
  InodeByteCounts count_mappable_bytes() const;
  Task<> poll_processes();
  Task<> evict_excess(InodeByteCounts mapped_bytes);

  EventLoop& loop_;
  PageCache& pages_;
  const dev_t device_number_;
  const uint64_t max_mapped_bytes_;
  const Duration poll_interval_;
  TaskScope tasks_;
};

}  // namespace capfs::fuse
