#pragma once

// Before Linux 6.16, FUSE writes a copy of each dirty page back, and an invalidation does not wait
// for that WRITE. See journal/bugs/kb329-revoke-misses-copied-pages.md.

#include "protocol/range_set.h"

namespace capfs::fuse {

// True if the running kernel copies the pages. Neither an invalidation nor the zeroing of a hole
// then waits for their WRITE.
bool is_write_back_copied();

// Blocks until each WRITE of the pages in `ranges` is answered, including those that the kernel has
// not sent yet. Takes the inode lock only if there is one. `descriptor` must have direct_io.
// Returns 0, or -1 and sets errno.
int run_write_back_barrier(int descriptor, const RangeSet& ranges);

}  // namespace capfs::fuse
