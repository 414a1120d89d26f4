#include "fuse/channel/thread_priority.h"

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <utility>

namespace capfs::fuse {

void raise_thread_priority() {
  constexpr int kNicenessDecrement = 10;
  thread_local bool has_run = false;
  if (std::exchange(has_run, true) || sched_getscheduler(0) != SCHED_OTHER) return;
  const sched_param parameters{};
  sched_setscheduler(0, SCHED_OTHER | SCHED_RESET_ON_FORK, &parameters);
  setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, getpid()) - kNicenessDecrement);
}

}  // namespace capfs::fuse
