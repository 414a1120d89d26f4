#include "dev/mount_point.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>

namespace capfs {

Result<Process> start_mount_probe(const std::filesystem::path& directory) {
  // A thread would not do: a request that the daemon has read cannot be interrupted, and would keep
  // this process from exiting.
  const pid_t process_id = ::fork();
  if (process_id < 0) return make_system_error(errno, "fork");
  if (process_id > 0) return Process::open(process_id);
  ::close_range(0, ~0U, 0);
  const int descriptor = ::open(directory.c_str(), O_RDONLY | O_DIRECTORY);
  struct statfs file_system{};
  struct stat status{};
  const bool is_working = ::fstatfs(descriptor, &file_system) == 0 &&
                          file_system.f_type == FUSE_SUPER_MAGIC &&
                          ::fstat(descriptor, &status) == 0;
  ::_exit(is_working ? 0 : 1);
}

Result<void> detach_capfs_mounts(const std::filesystem::path& directory, bool is_final) {
  for (FileDescriptor root = fuse::open_mount_point(directory); fuse::has_capfs_mount(directory);
       root = fuse::open_mount_point(directory)) {
    Result<void> result = fuse::detach_mount(root, directory, /*should_abort=*/is_final);
    // An exiting daemon may have removed it first.
    if (!result && fuse::has_capfs_mount(directory)) return result;
  }
  if (!is_final || !fuse::has_guard_mount(directory)) return {};
  return fuse::detach_mount(fuse::open_mount_point(directory), directory);
}

}  // namespace capfs
