#include "cli/inspection/mounted_path.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <deque>

#include "base/text.h"
#include "fuse/mount/mount_point.h"
#include "rpc/access_scope.h"

namespace capfs {
namespace {

namespace fs = std::filesystem;

constexpr int kMaxSymbolicLinkCount = 40;

Result<InodeId> get_mounted_inode_id(const fs::path& mount_point) {
  struct statx status{};
  for (const int flags : {AT_STATX_DONT_SYNC, AT_STATX_FORCE_SYNC}) {
    if (statx(AT_FDCWD, mount_point.c_str(), flags, STATX_MODE | STATX_INO, &status) != 0) {
      return make_system_error(
          errno,
          fmt::format(
              "cannot use the mount \"{}\" (a path from the root of the file system needs none)",
              escape_bytes(mount_point.native())));
    }
    // Until a mount is first used, the kernel has a placeholder without permission bits.
    if ((status.stx_mode & ACCESSPERMS) != 0) break;
  }
  return status.stx_ino;
}

fs::path join_names(fs::path path, const std::deque<fs::path>& names) {
  for (const fs::path& name : names) path /= name;
  return path.lexically_normal();
}

}  // namespace

Result<std::optional<MountedPath>> find_mounted_path(const fs::path& path) {
  std::error_code error;
  const fs::path absolute_path = fs::absolute(path, error).lexically_normal();
  std::deque<fs::path> names(absolute_path.begin(), absolute_path.end());
  fs::path prefix;
  for (int link_count = 0; !names.empty() && link_count < kMaxSymbolicLinkCount;) {
    prefix /= names.front();
    names.pop_front();
    if (fuse::has_capfs_mount(prefix)) {
      MountedPath mounted;
      CAPFS_ASSIGN_OR_RETURN(mounted.base_id, get_mounted_inode_id(prefix));
      CAPFS_ASSIGN_OR_RETURN(mounted.path, normalize_path(join_names("/", names).native()));
      return mounted;
    }
    const fs::path target = fs::read_symlink(prefix, error);
    if (error) continue;
    const fs::path followed_path = join_names(prefix.parent_path() / target, names);
    names.assign(followed_path.begin(), followed_path.end());
    prefix.clear();
    ++link_count;
  }
  return std::nullopt;
}

Result<MountedPath> resolve_cluster_path(const fs::path& path) {
  CAPFS_ASSIGN_OR_RETURN(std::optional<MountedPath> mounted, find_mounted_path(path));
  if (mounted) return *std::move(mounted);
  CAPFS_ASSIGN_OR_RETURN(std::string normalized_path, normalize_path(path.native()));
  return MountedPath{.path = std::move(normalized_path)};
}

}  // namespace capfs
