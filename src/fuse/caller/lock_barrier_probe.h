#pragma once

#include "base/thread_pool.h"
#include "fuse/channel/device.h"

namespace capfs::fuse {

// Returns whether acquire_directory_lock() waits for the lock, which it does not on Linux 6.19 to
// 7.1. Call it while an unanswered LOOKUP holds the lock of `directory_id`. Blocks for about 10 ms,
// and leaves a thread of `pool` waiting for that lock.
bool probe_lock_barrier(ThreadPool& pool, int device, NodeId directory_id);

}  // namespace capfs::fuse
