#include "fuse/mount/mount_point.h"

#include <fcntl.h>
#include <mntent.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <optional>
#include <thread>

#include "base/file_descriptor.h"
#include "base/text.h"
#include "base/units.h"

namespace capfs::fuse {
namespace {

constexpr const char* kGuardName = "unmounted-capfs";
constexpr Duration kProbeTimeout = 2s;
constexpr Duration kProbePollInterval = 5ms;

bool has_succeeded(int wait_status) {
  return WIFEXITED(wait_status) && WEXITSTATUS(wait_status) == 0;
}

// Probes in a child process, because a stopped daemon never answers.
bool is_daemon_dead(const std::filesystem::path& path) {
  const pid_t child = fork();
  if (child < 0) return false;
  if (child == 0) {
    struct statfs space{};
    _exit(statfs(path.c_str(), &space) != 0 && (errno == ENOTCONN || errno == ECONNABORTED) ? 0
                                                                                            : 1);
  }
  for (Duration elapsed{0}; elapsed < kProbeTimeout; elapsed += kProbePollInterval) {
    int status = 0;
    if (waitpid(child, &status, WNOHANG) == child) return has_succeeded(status);
    std::this_thread::sleep_for(kProbePollInterval);
  }
  kill(child, SIGKILL);
  return false;
}

// The table also lists a mount that a later one on a parent directory has covered. Sends no request
// to the mount on `path`.
bool is_mount_covered(const std::filesystem::path& path) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, 0, &status) != 0) return errno == ENOENT;
  return (status.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0;
}

std::optional<std::string> find_mount_type(const std::filesystem::path& path) {
  std::optional<std::string> type;
  const std::unique_ptr<FILE, decltype(&endmntent)> table(setmntent("/proc/self/mounts", "re"),
                                                          endmntent);
  while (const mntent* entry = table ? getmntent(table.get()) : nullptr) {
    if (path.native() == entry->mnt_dir) type = entry->mnt_type;
  }
  return type && is_mount_covered(path) ? std::nullopt : type;
}

}  // namespace

bool has_capfs_mount(const std::filesystem::path& path) {
  const std::optional<std::string> type = find_mount_type(path);
  return type == "fuseblk.capfs" || type == "fuse.capfs";
}

bool has_guard_mount(const std::filesystem::path& path) {
  return find_mount_type(path) == fmt::format("fuse.{}", kGuardName);
}

Result<DetachedMount> create_guard_mount() {
  CAPFS_ASSIGN_OR_RETURN(DetachedMount guard,
                         create_fuse_mount(kGuardName, /*is_read_only=*/false));
  guard.device = {};
  return guard;
}

FileDescriptor open_mount_point(const std::filesystem::path& path) {
  return FileDescriptor(open(path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
}

std::string get_descriptor_path(const FileDescriptor& descriptor) {
  return fmt::format("/proc/self/fd/{}", descriptor.get());
}

Result<void> detach_mount(const FileDescriptor& root, const std::filesystem::path& path,
                          bool should_abort) {
  if (umount2(get_descriptor_path(root).c_str(), MNT_DETACH | (should_abort ? MNT_FORCE : 0)) ==
      0) {
    return {};
  }
  const int error_number = errno;
  const std::array<const char*, 5> arguments{"fusermount3", "-uz", "--", path.c_str(), nullptr};
  pid_t child = 0;
  int status = 0;
  if (error_number == EPERM &&
      posix_spawnp(&child, arguments[0], nullptr, nullptr, const_cast<char**>(arguments.data()),
                   environ) == 0 &&
      waitpid(child, &status, 0) == child && has_succeeded(status)) {
    return {};
  }
  return make_system_error(error_number,
                           fmt::format("cannot unmount \"{}\"", escape_bytes(path.native())));
}

bool abort_mount(const std::filesystem::path& path, dev_t device_number) {
  const FileDescriptor root = open_mount_point(path);
  struct statx status{};
  if (statx(root.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &status) != 0 ||
      makedev(status.stx_dev_major, status.stx_dev_minor) != device_number) {
    return false;
  }
  spdlog::warn("aborting the connection of the mount \"{}\"", escape_bytes(path.native()));
  // `root` keeps the mount busy.
  return umount2(get_descriptor_path(root).c_str(), MNT_FORCE) == 0 || errno == EBUSY;
}

Result<std::filesystem::path> resolve_mount_point(const std::filesystem::path& path) {
  const std::string description = fmt::format("mount point \"{}\"", escape_bytes(path.native()));
  const FileDescriptor directory = open_mount_point(path);
  if (!directory.is_open()) return make_system_error(errno, description);
  std::error_code error;
  auto resolved_path = std::filesystem::read_symlink(get_descriptor_path(directory), error);
  if (error) return make_system_error(error.value(), "cannot resolve " + description);
  return resolved_path;
}

Result<std::filesystem::path> prepare_mount_point(const std::filesystem::path& path) {
  if (!FileDescriptor(open("/dev/fuse", O_RDWR | O_CLOEXEC)).is_open()) {
    return make_system_error(errno,
                             "cannot open /dev/fuse (load the fuse module; a container also needs "
                             "--device /dev/fuse)");
  }
  CAPFS_ASSIGN_OR_RETURN(std::filesystem::path mount_point, resolve_mount_point(path));
  while (true) {
    const FileDescriptor root = open_mount_point(mount_point);
    if (!has_capfs_mount(mount_point) || !is_daemon_dead(get_descriptor_path(root))) break;
    spdlog::info("removing the dead capfs mount \"{}\"", escape_bytes(mount_point.native()));
    const Result<void> result = detach_mount(root, mount_point);
    // Its exiting daemon may have removed it first.
    if (!result && has_capfs_mount(mount_point)) return tl::unexpected(result.error());
  }
  const std::optional<std::string> type = find_mount_type(mount_point);
  // A process that sees the autofs mount belongs to the automounter; any other has triggered it.
  if (!type || type == "autofs" || has_guard_mount(mount_point)) return mount_point;
  return make_error(ErrorCode::kBusy,
                    "mount point \"{}\" is busy: a file system of type {} is mounted on it",
                    escape_bytes(mount_point.native()), escape_bytes(*type));
}

}  // namespace capfs::fuse
