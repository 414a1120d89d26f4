#include "cli/dev/mount_point.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#include <fstream>

#include "base/text.h"

namespace capfs {
namespace {

// Returns the minor device number of the mount on `directory`, which names its FUSE connection.
std::optional<uint32_t> find_mount_device(const std::filesystem::path& directory) {
  struct statx status{};
  if (::statx(AT_FDCWD, directory.c_str(), AT_STATX_DONT_SYNC | AT_SYMLINK_NOFOLLOW, 0, &status) !=
          0 ||
      (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0) {
    return std::nullopt;
  }
  return status.stx_dev_minor;
}

Result<void> detach_without_privilege(const std::filesystem::path& directory, uint32_t device,
                                      bool should_abort) {
  if (should_abort) std::ofstream(fmt::format("/sys/fs/fuse/connections/{}/abort", device)) << 1;
  CAPFS_ASSIGN_OR_RETURN(Process helper,
                         Process::spawn({.arguments = {"fusermount3", "-uz", "--", directory}}));
  helper.wait_for_exit(10s);
  if (helper.get_exit_status() == 0 || !is_mount_point(directory)) return {};
  return make_error(ErrorCode::kNotPermitted, "`fusermount3 -uz {}` failed",
                    escape_bytes(directory.native()));
}

}  // namespace

bool is_mount_point(const std::filesystem::path& directory) {
  return find_mount_device(directory).has_value();
}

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

Result<void> detach_mount(const std::filesystem::path& directory, bool should_abort) {
  const int flags = UMOUNT_NOFOLLOW | MNT_DETACH | (should_abort ? MNT_FORCE : 0);
  while (const std::optional<uint32_t> device = find_mount_device(directory)) {
    if (::umount2(directory.c_str(), flags) == 0) continue;
    const int error_number = errno;
    if (error_number == EPERM) {
      CAPFS_RETURN_IF_ERROR(detach_without_privilege(directory, *device, should_abort));
    } else if (is_mount_point(directory)) {
      return make_system_error(error_number, "unmount " + escape_bytes(directory.native()));
    }
  }
  return {};
}

}  // namespace capfs
