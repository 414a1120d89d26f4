#pragma once

// The random operations of one worker thread.

#include "check/worker.h"

namespace capfs::check {

// Returns once `worker` has stopped. `thread_index` selects the class of names that the thread
// uses, so that a class whose files are all blocked leaves the other threads running.
void run_workload(Worker& worker, uint32_t thread_index);

}  // namespace capfs::check
