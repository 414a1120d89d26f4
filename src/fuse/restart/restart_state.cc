#include "fuse/restart/restart_state.h"

#include <sys/mman.h>
#include <unistd.h>

namespace capfs::fuse {

Result<RestartState*> RestartState::create(bool needs_daemon_exit) {
  void* memory = mmap(nullptr, sizeof(RestartState), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) return make_system_error(errno, "cannot map the restart state");
  // A core dump would allocate every page.
  madvise(memory, sizeof(RestartState), MADV_DONTDUMP);
  auto* state = static_cast<RestartState*>(memory);
  state->supervisor_id = getpid();
  state->needs_daemon_exit = needs_daemon_exit;
  return state;
}

bool RestartState::has_overflowed() const {
  return nodes.has_overflowed || directories.has_overflowed || entries.has_overflowed ||
         links.has_overflowed || unlinks.has_overflowed || handles.has_overflowed ||
         unsaved_files.has_overflowed || listings.has_overflowed;
}

void RestartState::cancel_restarts() {
  if (!is_cancelled.exchange(true)) kill(supervisor_id, kRestartStateSignal);
}

uint64_t RestartState::get_handle_base() const {
  constexpr int kHandleBitsPerDaemon = 44;
  return (generation - 1) << kHandleBitsPerDaemon;
}

}  // namespace capfs::fuse
