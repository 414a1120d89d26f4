#pragma once

#include <cstdint>

namespace capfs::fuse {

// Returns a hash that identifies the process of a thread among those of all workers, or 0 if the
// thread is not visible. It may block.
uint64_t read_process_key(uint32_t thread_id);
// False if either thread has exited or is not visible. It may block.
bool is_same_process(uint32_t thread_id, uint32_t other_thread_id);

}  // namespace capfs::fuse
