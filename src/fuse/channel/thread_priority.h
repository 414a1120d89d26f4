#pragma once

namespace capfs::fuse {

// Gives the calling thread about nine times the CPU weight of the process's main thread, for work
// that must end within a lease. Its child threads do not inherit that. Has no effect without
// CAP_SYS_NICE, or if the thread has another policy than SCHED_OTHER.
void raise_thread_priority();

}  // namespace capfs::fuse
