#pragma once

#include <cstdint>

#include "base/units.h"

namespace capfs::fuse {

// What /proc tells about the scheduling of a thread. A field that cannot be read has its default.
struct ThreadState {
  bool has_exited = false;
  // Off the run queue. A thread that is preempted just before it sleeps is not blocked.
  bool is_blocked = false;
  // The wait is uninterruptible, as for a lock in the kernel.
  bool is_uninterruptible = false;
  Duration cpu_time{0};
};

ThreadState read_thread_state(uint32_t thread_id);

}  // namespace capfs::fuse
