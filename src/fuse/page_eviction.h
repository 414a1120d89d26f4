#pragma once

#include <sys/types.h>

namespace capfs::fuse {

// Evicts the cached pages of a file system whose FUSE connection is aborted, through the mappings
// and descriptors of the visible processes. No file can be opened there any more. The kernel keeps
// a page that is locked in memory or mapped more than once. Harmless if `device_number` has been
// reused. Blocks.
void evict_cached_pages(dev_t device_number);

}  // namespace capfs::fuse
