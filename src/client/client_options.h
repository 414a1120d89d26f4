#pragma once

#include <string>

#include "base/ids.h"
#include "base/units.h"

namespace capfs {

struct ClientOptions {
  std::string client_name;
  // Names this boot of the machine and this cache directory, and differs for a copy of either. A
  // client ends the sessions that an earlier one with the same nonempty value left open, so the
  // caller must ensure that the earlier one's kernel caches are invalid.
  std::string instance_id;
  // The directory at which paths start.
  InodeId root_inode_id = kRootInodeId;
  // True if the certificate has a subtree, whose shards need a LinkHint for an unpinned file.
  bool sends_link_hints = false;

  uint64_t memory_cache_bytes = 256 * kMiB;
  uint64_t disk_cache_bytes = 10 * kGiB;
  // Buffered writes in memory; beyond half of it they spill to the cache disk, up to `spill_bytes`.
  uint64_t dirty_memory_bytes = 256 * kMiB;
  uint64_t spill_bytes = 8 * kGiB;
  // Buffered writes are committed this long after the first of them.
  Duration write_back_delay = 5s;
  // The most that a sequential reader fetches ahead of its position.
  uint64_t read_ahead_bytes = 32 * kMiB;
  // The most entries whose capabilities one lookup prefetches. 0 also disables their data's
  // prefetch.
  uint32_t sibling_count = 128;
  // Writes of up to this size per segment are stored in the metadata.
  uint32_t inline_data_bytes = 8 * kKiB;
  // The least recently used capabilities beyond these bounds are released.
  size_t max_cached_inodes = 50000;
  uint64_t metadata_memory_bytes = 128 * kMiB;
};

}  // namespace capfs
