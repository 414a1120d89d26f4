#include "fuse/restart/restart_state.h"

#include <sys/mman.h>
#include <unistd.h>

namespace capfs::fuse {

Result<FileDescriptor> RestartState::create_file() {
  FileDescriptor file(memfd_create("capfs-restart-state", MFD_CLOEXEC));
  if (file.is_open() && ftruncate(file.get(), sizeof(RestartState)) == 0) return file;
  return make_system_error(errno, "cannot create the restart state");
}

Result<RestartState*> RestartState::map_file(const FileDescriptor& file) {
  void* memory =
      mmap(nullptr, sizeof(RestartState), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (memory == MAP_FAILED) return make_system_error(errno, "cannot map the restart state");
  // A core dump would allocate every page.
  madvise(memory, sizeof(RestartState), MADV_DONTDUMP);
  return static_cast<RestartState*>(memory);
}

bool RestartState::may_have_successor() const {
  return !is_cancelled && (supervisor_id != 0 || drained_generation == generation);
}

bool RestartState::has_overflowed() const {
  return nodes.has_overflowed || directories.has_overflowed || entries.has_overflowed ||
         links.has_overflowed || unlinks.has_overflowed || handles.has_overflowed ||
         unsaved_files.has_overflowed || listings.has_overflowed || announcements.has_overflowed ||
         write_histories.has_overflowed || unhashed_dentries.has_overflowed;
}

void RestartState::cancel_restarts() {
  const pid_t process_id = supervisor_id;
  if (!is_cancelled.exchange(true) && process_id != 0) kill(process_id, kRestartStateSignal);
}

uint64_t RestartState::get_handle_base() const {
  constexpr int kHandleBitsPerDaemon = 44;
  return (generation - 1) << kHandleBitsPerDaemon;
}

}  // namespace capfs::fuse
