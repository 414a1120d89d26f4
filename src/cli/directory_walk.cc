#include "cli/directory_walk.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <map>
#include <memory>

#include "base/text.h"

namespace capfs {
namespace {

using Path = std::filesystem::path;
using NamesByInode = std::map<ino_t, std::string>;

constexpr int kMaxListingCount = 4;
constexpr int kMaxOpenAttemptCount = 20;
constexpr int kOpenFlags = O_RDONLY | O_DIRECTORY | O_CLOEXEC;

Result<std::pair<time_t, long>> read_change_time(const FileDescriptor& directory,
                                                 const Path& path) {
  struct stat status{};
  CAPFS_RETURN_IF_ERROR(check_system_call(fstat(directory.get(), &status), "list", path));
  return std::pair(status.st_ctim.tv_sec, status.st_ctim.tv_nsec);
}

Result<void> add_subdirectories(const FileDescriptor& directory, const Path& path,
                                NamesByInode& names) {
  const int descriptor = openat(directory.get(), ".", kOpenFlags);
  CAPFS_RETURN_IF_ERROR(check_system_call(descriptor, "list", path));
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(fdopendir(descriptor), closedir);
  if (!stream) return check_system_call(-1, "list", path);
  for (errno = 0; const dirent* entry = readdir(stream.get()); errno = 0) {
    const std::string_view name = entry->d_name;
    if (entry->d_type == DT_DIR && name != "." && name != "..") names[entry->d_ino] = name;
  }
  return check_system_call(errno == 0 ? 0 : -1, "list", path);
}

// A rename can hide an entry from a listing, so that of a changing directory is repeated.
Result<NamesByInode> list_subdirectories(const FileDescriptor& directory, const Path& path) {
  NamesByInode names;
  for (int count = 0; count < kMaxListingCount; ++count) {
    CAPFS_ASSIGN_OR_RETURN(const auto old_time, read_change_time(directory, path));
    CAPFS_RETURN_IF_ERROR(add_subdirectories(directory, path, names));
    CAPFS_ASSIGN_OR_RETURN(const auto new_time, read_change_time(directory, path));
    if (old_time == new_time) break;
  }
  return names;
}

class DirectoryWalk {
 public:
  explicit DirectoryWalk(const DirectoryVisitor& visitor) : visitor_(visitor) {}

  Result<void> visit_tree(const FileDescriptor& directory, const Path& path) {
    CAPFS_RETURN_IF_ERROR(visitor_.visit_directory(directory, path));
    CAPFS_ASSIGN_OR_RETURN(NamesByInode pending_names, list_subdirectories(directory, path));
    for (int attempt_count = 0; attempt_count < kMaxOpenAttemptCount; ++attempt_count) {
      NamesByInode missed_names;
      for (const auto& [inode_number, name] : pending_names) {
        const Result<bool> is_found = visit_child(directory, path / name, inode_number);
        if (!is_found && result_ && !has_vanished(is_found.error())) {
          result_ = visitor_.handle_error(is_found.error());
        }
        CAPFS_RETURN_IF_ERROR(result_);
        if (!is_found.value_or(true)) missed_names.emplace(inode_number, name);
      }
      if (missed_names.empty()) return {};
      CAPFS_ASSIGN_OR_RETURN(pending_names, list_subdirectories(directory, path));
      std::erase_if(pending_names,
                    [&](const auto& item) { return !missed_names.contains(item.first); });
    }
    return make_error(ErrorCode::kBusy, "a subdirectory of \"{}\" was renamed during {} attempts",
                      escape_bytes(path.native()), kMaxOpenAttemptCount);
  }

 private:
  static bool has_vanished(const Error& error) {
    return error.code == ErrorCode::kNotFound || error.code == ErrorCode::kStaleInode;
  }

  // Returns false if the name no longer has `inode_number`.
  Result<bool> visit_child(const FileDescriptor& parent, const Path& path, ino_t inode_number) {
    const FileDescriptor child(
        openat(parent.get(), path.filename().c_str(), kOpenFlags | O_NOFOLLOW));
    if (!child.is_open() &&
        (errno == ENOENT || errno == ESTALE || errno == ENOTDIR || errno == ELOOP)) {
      return false;
    }
    CAPFS_RETURN_IF_ERROR(check_system_call(child.get(), "open", path));
    struct statx status{};
    CAPFS_RETURN_IF_ERROR(
        check_system_call(statx(child.get(), "", AT_EMPTY_PATH, STATX_INO, &status), "stat", path));
    if ((status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0) return true;
    if (status.stx_ino != inode_number) return false;
    CAPFS_RETURN_IF_ERROR(visit_tree(child, path));
    return true;
  }

  const DirectoryVisitor& visitor_;
  Result<void> result_;  // Of the error handler.
};

}  // namespace

Result<void> visit_directories(const Path& path, const DirectoryVisitor& visitor) {
  const FileDescriptor directory(open(path.c_str(), kOpenFlags));
  CAPFS_RETURN_IF_ERROR(check_system_call(directory.get(), "open", path));
  return DirectoryWalk(visitor).visit_tree(directory, path);
}

}  // namespace capfs
