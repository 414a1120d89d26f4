#pragma once

#include <atomic>
#include <map>
#include <vector>

#include "base/ids.h"
#include "base/mutex.h"
#include "base/units.h"

namespace capfs::fuse {

// Searches /proc for the shared mappings of a file that are writable, or that mprotect() could make
// writable. Thread-safe.
class MappingScanner {
 public:
  // First waits for each running mmap() of the processes `holder_ids`, which may itself wait for a
  // deferred READ. `progress_count` increases with each process.
  bool may_have_writable_mapping(InodeId inode_id, const std::vector<uint32_t>& holder_ids,
                                 std::atomic<uint64_t>& progress_count);
  // A quick search of one address space. It does not tell what mprotect() would permit.
  static bool has_shared_mapping(uint32_t thread_id, InodeId inode_id, bool needs_write_permission);

 private:
  bool scan_process(uint32_t process_id, InodeId inode_id, bool is_holder);

  Mutex mutex_;
  // The CPU time at which each process had no shared mapping of any file.
  std::map<uint32_t, Duration> unmapped_cpu_times_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace capfs::fuse
