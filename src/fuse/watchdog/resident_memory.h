#pragma once

#include <cstddef>

// Memory that the watchdog can access without an allocation. In a memory cgroup that jobs have
// filled, each allocation may wait for a write-back that needs the daemon.

namespace capfs::fuse {

// Allocates the pages of a writable range, and breaks their sharing with the parent process.
void prefault_range(void* address, size_t size);
// Allocates the pages of the calling thread's stack below its current frame.
void prefault_stack();
// Loads the code and the static data of the program, and excludes all current mappings from
// reclaim. The latter needs CAP_IPC_LOCK.
void lock_process_memory();

}  // namespace capfs::fuse
