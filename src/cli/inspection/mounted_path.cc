#include "cli/inspection/mounted_path.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <deque>
#include <utility>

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
    if (statx(AT_FDCWD, mount_point.c_str(), flags, STATX_BASIC_STATS, &status) != 0) {
      return make_system_error(
          errno,
          fmt::format(
              "cannot use the mount \"{}\" (a path from the root of the file system needs none)",
              escape_bytes(mount_point.native())));
    }
    // Until it has applied a GETATTR, the kernel has a placeholder with the inode number 1 and no
    // times. A discarded reply sets only its mode.
    if (status.stx_ino != kRootInodeId || status.stx_ctime.tv_sec != 0) break;
  }
  return status.stx_ino;
}

// Appends `path` to the canonical `directory`, and removes "." and "..". Only the kernel knows
// whether a name before ".." is a symbolic link. Returns nullopt if it cannot resolve that name.
std::optional<fs::path> resolve_parent_names(fs::path directory, const fs::path& path) {
  bool is_canonical = true;
  for (const fs::path& name : path) {
    if (name == "..") {
      std::error_code error;
      if (!std::exchange(is_canonical, true)) directory = fs::canonical(directory, error);
      if (error) return std::nullopt;
      directory = directory.parent_path();
    } else if (!name.empty() && name != ".") {
      directory /= name;
      is_canonical = name.is_absolute();
    }
  }
  return directory;
}

fs::path join_names(fs::path path, const std::deque<fs::path>& names) {
  for (const fs::path& name : names) path /= name;
  return path;
}

// A later component of the path may be another mount, of another directory.
Result<MountedPath> resolve_innermost_mount(fs::path mount_point, std::deque<fs::path> names) {
  fs::path path = "/";
  for (fs::path prefix = mount_point; !names.empty(); names.pop_front()) {
    prefix /= names.front();
    path /= names.front();
    if (!fuse::has_capfs_mount(prefix)) continue;
    mount_point = prefix;
    path = "/";
  }
  MountedPath mounted;
  CAPFS_ASSIGN_OR_RETURN(mounted.base_id, get_mounted_inode_id(mount_point));
  CAPFS_ASSIGN_OR_RETURN(mounted.path, normalize_path(path.native()));
  return mounted;
}

}  // namespace

Result<std::optional<MountedPath>> find_mounted_path(const fs::path& path) {
  std::error_code error;
  std::optional<fs::path> resolved_path = resolve_parent_names(fs::current_path(error), path);
  for (int link_count = 0; resolved_path && link_count < kMaxSymbolicLinkCount; ++link_count) {
    std::deque<fs::path> names(resolved_path->begin(), resolved_path->end());
    resolved_path.reset();
    for (fs::path prefix; !names.empty();) {
      prefix /= names.front();
      names.pop_front();
      if (fuse::has_capfs_mount(prefix)) return resolve_innermost_mount(prefix, std::move(names));
      const fs::path target = fs::read_symlink(prefix, error);
      if (error) continue;
      resolved_path = resolve_parent_names(prefix.parent_path(), join_names(target, names));
      break;
    }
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
