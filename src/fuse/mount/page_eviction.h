#pragma once

#include <sys/types.h>

#include "base/file_descriptor.h"

namespace capfs::fuse {

// Evicts the cached pages of a file system whose FUSE connection is aborted, through the mappings
// and descriptors of the visible processes. No file can be opened there any more. A page that is
// locked in memory or mapped more than once needs a direct_io descriptor; see EvictionDescriptors.
// Harmless if `device_number` has been reused. Blocks.
void evict_cached_pages(dev_t device_number);

// Returns a copy of a descriptor that the process has of a symbolic link on the device, if any.
FileDescriptor find_open_symlink(pid_t process_id, dev_t device_number);

// Creates and removes a private mapping. For a direct_io descriptor, the kernel then invalidates
// all pages of the file, without a request. Returns -1 and sets errno on failure.
int map_and_unmap(int descriptor);

}  // namespace capfs::fuse
