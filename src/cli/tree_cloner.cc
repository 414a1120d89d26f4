#include "cli/tree_cloner.h"

#include <fcntl.h>
#include <sys/xattr.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <random>
#include <ranges>
#include <sstream>

#include "base/file_descriptor.h"
#include "base/text.h"
#include "fuse/control.h"
#include "protocol/limits.h"

namespace capfs {
namespace {

using Path = std::filesystem::path;

Path make_temporary_path(const Path& destination) {
  std::random_device random;
  return destination.parent_path() / fmt::format(".capfs-clone-{:08x}{:08x}", random(), random());
}

Result<void> create_directory_on_shard(const Path& path, InodeId inode_id) {
  CAPFS_RETURN_IF_ERROR(set_placement_hint(path, inode_id));
  return check_system_call(mkdir(path.c_str(), S_IRWXU), "mkdir", path);
}

// Omits those that the caller may not set.
Result<void> copy_extended_attributes(const Path& source, const Path& target) {
  std::string buffer(2 * kMaxExtendedAttributeBytes, '\0');
  const ssize_t list_size = llistxattr(source.c_str(), buffer.data(), buffer.size());
  CAPFS_RETURN_IF_ERROR(check_system_call(list_size, "llistxattr", source));
  std::istringstream names(buffer.substr(0, list_size));
  for (std::string name; std::getline(names, name, '\0');) {
    const ssize_t size = lgetxattr(source.c_str(), name.c_str(), buffer.data(), buffer.size());
    CAPFS_RETURN_IF_ERROR(check_system_call(size, "lgetxattr", source));
    if (lsetxattr(target.c_str(), name.c_str(), buffer.data(), size, 0) != 0 && errno != EPERM) {
      return check_system_call(-1, "lsetxattr", target);
    }
  }
  return {};
}

// Returns false if the caller may not make the change.
Result<bool> try_owner_change(const Path& target, uid_t uid, gid_t gid) {
  const int result = lchown(target.c_str(), uid, gid);
  if (result != 0 && (errno == EPERM || errno == EINVAL)) return false;
  CAPFS_RETURN_IF_ERROR(check_system_call(result, "lchown", target));
  return true;
}

// If the caller may not set the owner, removes the set-ID bits from `status`. If it may not set the
// group either, leaves the new group only the permissions that its members had as others.
Result<void> copy_owner(struct stat& status, const Path& target) {
  CAPFS_ASSIGN_OR_RETURN(const bool has_owner,
                         try_owner_change(target, status.st_uid, status.st_gid));
  if (has_owner) return {};
  if (!S_ISDIR(status.st_mode)) status.st_mode &= ~mode_t{S_ISUID | S_ISGID};
  CAPFS_ASSIGN_OR_RETURN(const bool has_group,
                         try_owner_change(target, static_cast<uid_t>(-1), status.st_gid));
  if (!has_group) status.st_mode &= ~mode_t{S_IRWXG} | ((status.st_mode & S_IRWXO) << 3);
  return {};
}

Result<void> copy_mode_and_times(const struct stat& status, const Path& target) {
  if (!S_ISLNK(status.st_mode)) {
    CAPFS_RETURN_IF_ERROR(
        check_system_call(chmod(target.c_str(), status.st_mode & ALLPERMS), "chmod", target));
  }
  const std::array times{status.st_atim, status.st_mtim};
  return check_system_call(utimensat(AT_FDCWD, target.c_str(), times.data(), AT_SYMLINK_NOFOLLOW),
                           "utimensat", target);
}

// A change of the owner removes file capabilities, and the mode may forbid the other changes.
Result<void> copy_attributes(const Path& source, struct stat status, const Path& target) {
  CAPFS_RETURN_IF_ERROR(copy_owner(status, target));
  CAPFS_RETURN_IF_ERROR(copy_extended_attributes(source, target));
  return copy_mode_and_times(status, target);
}

Result<void> clone_file(const Path& source, const struct stat& status, const Path& target) {
  const FileDescriptor input(open(source.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  CAPFS_RETURN_IF_ERROR(check_system_call(input.get(), "open", source));
  const FileDescriptor output(
      open(target.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR));
  CAPFS_RETURN_IF_ERROR(check_system_call(output.get(), "create", target));
  for (off_t offset = 0; offset < status.st_size;) {
    const ssize_t size = copy_file_range(input.get(), &offset, output.get(), nullptr, kGiB, 0);
    CAPFS_RETURN_IF_ERROR(check_system_call(size, "copy_file_range", source));
    if (size == 0) return make_error(ErrorCode::kBusy, "the source was truncated");
  }
  return copy_attributes(source, status, target);
}

Result<void> clone_special_file(const Path& source, const struct stat& status, const Path& target) {
  if (S_ISLNK(status.st_mode)) {
    std::error_code error;
    std::filesystem::copy_symlink(source, target, error);
    errno = error.value();
    CAPFS_RETURN_IF_ERROR(check_system_call(error ? -1 : 0, "copy the symbolic link", source));
  } else {
    CAPFS_RETURN_IF_ERROR(check_system_call(
        mknod(target.c_str(), status.st_mode & S_IFMT, status.st_rdev), "mknod", target));
  }
  return copy_attributes(source, status, target);
}

Result<void> rename_to_new_name(const Path& source, const Path& target) {
  return check_system_call(
      renameat2(AT_FDCWD, source.c_str(), AT_FDCWD, target.c_str(), RENAME_NOREPLACE), "rename to",
      target);
}

}  // namespace

TreeCloner::TreeCloner(Path source, Path destination)
    : source_(std::move(source)),
      destination_(std::move(destination)),
      temporary_path_(make_temporary_path(destination_)),
      saved_path_(make_temporary_path(destination_)) {}

TreeCloner::~TreeCloner() {
  std::error_code ignored_error;
  // A failed publication leaves them with the modes of their originals.
  for (const auto& [path, status] : std::views::reverse(directories_)) {
    std::filesystem::permissions(
        path, std::filesystem::perms::owner_all,
        std::filesystem::perm_options::replace | std::filesystem::perm_options::nofollow,
        ignored_error);
  }
  std::filesystem::remove_all(temporary_path_, ignored_error);
  std::filesystem::remove_all(saved_path_, ignored_error);
  for (const auto& [shard_id, path] : shard_directories_) {
    std::filesystem::remove_all(path, ignored_error);
  }
}

Result<void> TreeCloner::build_clone() {
  struct stat parent{};
  const Path parent_path = destination_.parent_path();
  CAPFS_RETURN_IF_ERROR(check_system_call(stat(parent_path.c_str(), &parent), "stat", parent_path));
  return clone_entry(source_, temporary_path_, get_shard_id(parent.st_ino));
}

bool TreeCloner::has_source_changed() const {
  const auto get_version = [](const Original& original) {
    const struct stat& status = original.status;
    return std::tuple(status.st_ino, original.data_version, status.st_ctim.tv_sec,
                      status.st_ctim.tv_nsec);
  };
  return std::ranges::any_of(originals_, [&](const Original& original) {
    const Result<Original> current = read_original(original.path);
    return !current || get_version(*current) != get_version(original);
  });
}

// A rename saves the files, and fails if one is incomplete. One that was recovered has another
// time.
Result<void> TreeCloner::save_and_verify_files() {
  CAPFS_RETURN_IF_ERROR(rename_to_new_name(temporary_path_, saved_path_));
  CAPFS_RETURN_IF_ERROR(rename_to_new_name(saved_path_, temporary_path_));
  const auto get_version = [](const struct stat& status) {
    return std::tuple(status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
  };
  for (const Original& original : originals_) {
    if (!S_ISREG(original.status.st_mode)) continue;
    const Path target = original.path == source_
                            ? temporary_path_
                            : temporary_path_ / original.path.lexically_relative(source_);
    struct stat status{};
    CAPFS_RETURN_IF_ERROR(check_system_call(lstat(target.c_str(), &status), "lstat", target));
    if (get_version(status) != get_version(original.status)) {
      return make_error(ErrorCode::kLostWrite, "the clone of \"{}\" has lost writes",
                        escape_bytes(original.path.native()));
    }
  }
  return {};
}

Result<void> TreeCloner::publish_clone() {
  CAPFS_RETURN_IF_ERROR(save_and_verify_files());
  // Until now, no other user could enter the directories, and this one could empty them.
  for (auto& [path, status] : directories_) {
    CAPFS_RETURN_IF_ERROR(copy_owner(status, path));
    CAPFS_RETURN_IF_ERROR(copy_mode_and_times(status, path));
  }
  return rename_to_new_name(temporary_path_, destination_);
}

Result<TreeCloner::Original> TreeCloner::read_original(const Path& path) {
  Original original{.path = path};
  CAPFS_RETURN_IF_ERROR(check_system_call(lstat(path.c_str(), &original.status), "lstat", path));
  if (!S_ISREG(original.status.st_mode) && !S_ISDIR(original.status.st_mode)) return original;
  CAPFS_ASSIGN_OR_RETURN(original.data_version, get_data_version(path));
  // The status must not be older than the version.
  CAPFS_RETURN_IF_ERROR(check_system_call(lstat(path.c_str(), &original.status), "lstat", path));
  return original;
}

// NOLINTNEXTLINE(misc-no-recursion): PATH_MAX bounds the depth.
Result<void> TreeCloner::clone_entry(const Path& source, const Path& target,
                                     ShardId parent_shard_id) {
  CAPFS_ASSIGN_OR_RETURN(const Original original, read_original(source));
  originals_.push_back(original);
  const struct stat& status = original.status;
  if (status.st_dev != originals_.front().status.st_dev) {
    return make_error(ErrorCode::kInvalidArgument, "\"{}\" is on another mount",
                      escape_bytes(source.native()));
  }
  if (S_ISDIR(status.st_mode)) return clone_directory(original, target);
  if (status.st_nlink > 1) {
    const auto [entry, is_first] = linked_clones_.emplace(status.st_ino, target);
    if (!is_first) {
      return check_system_call(link(entry->second.c_str(), target.c_str()), "link", target);
    }
  }
  if (!S_ISREG(status.st_mode)) return clone_special_file(source, status, target);
  if (get_shard_id(status.st_ino) == parent_shard_id) return clone_file(source, status, target);
  return clone_remote_file(original, target);
}

// NOLINTNEXTLINE(misc-no-recursion): PATH_MAX bounds the depth.
Result<void> TreeCloner::clone_directory(const Original& original, const Path& target) {
  const InodeId inode_id = original.status.st_ino;
  CAPFS_RETURN_IF_ERROR(create_directory_on_shard(target, inode_id));
  std::error_code error;
  std::vector<Path> names;
  for (std::filesystem::directory_iterator entry(original.path, error), end; entry != end;
       entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  errno = error.value();
  CAPFS_RETURN_IF_ERROR(check_system_call(error ? -1 : 0, "list", original.path));
  for (const Path& name : names) {
    CAPFS_RETURN_IF_ERROR(clone_entry(original.path / name, target / name, get_shard_id(inode_id)));
  }
  directories_.emplace_back(target, original.status);
  return copy_extended_attributes(original.path, target);
}

Result<void> TreeCloner::clone_remote_file(const Original& original, const Path& target) {
  const InodeId inode_id = original.status.st_ino;
  const auto [entry, is_new] =
      shard_directories_.emplace(get_shard_id(inode_id), make_temporary_path(destination_));
  if (is_new) CAPFS_RETURN_IF_ERROR(create_directory_on_shard(entry->second, inode_id));
  const Path path = entry->second / "file";
  CAPFS_RETURN_IF_ERROR(clone_file(original.path, original.status, path));
  return rename_to_new_name(path, target);
}

}  // namespace capfs
