#include "cli/mounted_files.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <set>
#include <vector>

#include "base/file_descriptor.h"
#include "base/text.h"
#include "fuse/control.h"

namespace capfs {
namespace {

constexpr int kMaxVisitCount = 10;

using FileId = std::pair<dev_t, ino_t>;

std::optional<FileId> find_file_id(const std::filesystem::path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return std::nullopt;
  return FileId{status.st_dev, status.st_ino};
}

bool has_vanished(int error_number) {
  return error_number == ENOENT || error_number == ESTALE || error_number == ENOTDIR;
}

// The entries of a directory have not changed for as long as its path gives an equal version.
using DirectoryVersion = std::tuple<dev_t, ino_t, time_t, long>;

std::optional<DirectoryVersion> find_directory_version(const std::filesystem::path& path) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return std::nullopt;
  return DirectoryVersion{status.st_dev, status.st_ino, status.st_ctim.tv_sec,
                          status.st_ctim.tv_nsec};
}

// A rename can hide a file from a pass over the tree. If no directory has changed between its
// listing and the end of the pass, the listings show the tree of one instant. Otherwise another
// pass visits the files that are left.
class TreeWalk {
 public:
  TreeWalk(const FileVisitor& visit_file, BusyTree busy_tree)
      : visit_file_(visit_file), busy_tree_(busy_tree) {}

  // Returns the number of errors, which it prints.
  size_t visit_tree(const std::filesystem::path& path, bool is_directory) {
    if (!is_directory) {
      if (const auto result = visit_with_retries(path); !result)
        report_error(result.error().message);
      return error_count_;
    }
    const FileDescriptor root(open(path.c_str(), O_PATH | O_CLOEXEC));
    for (int pass_count = 1; visit_directory(path); ++pass_count) {
      const std::optional<std::filesystem::path> changed_path = find_changed_directory();
      if (!changed_path) break;
      if (pass_count < kMaxVisitCount) continue;
      if (busy_tree_ == BusyTree::kFail) {
        report_error(fmt::format(
            "the tree changed during each of {} listings, last in {}, so a renamed file may have "
            "been missed",
            pass_count, escape_bytes(changed_path->native())));
      }
      break;
    }
    if (struct stat status{}; fstat(root.get(), &status) == 0 && status.st_nlink != 0 &&
                              find_file_id(path) != FileId{status.st_dev, status.st_ino}) {
      report_error(fmt::format("{} was renamed during the command", escape_bytes(path.native())));
    }
    return error_count_;
  }

 private:
  void report_error(const std::string& message) {
    fmt::print(stderr, "capfs: {}\n", message);
    ++error_count_;
  }

  Result<void> visit_with_retries(const std::filesystem::path& path) const {
    Result<void> result = visit_file_(path);
    // The file was changed or replaced during the visit.
    for (int count = 1; count < kMaxVisitCount && has_error(result, ErrorCode::kBusy); ++count)
      result = visit_file_(path);
    return result;
  }

  // Ends a pass.
  std::optional<std::filesystem::path> find_changed_directory() {
    is_first_pass_ = false;
    for (const auto& [path, version] : std::exchange(listed_directories_, {})) {
      if (find_directory_version(path) != version) return path;
    }
    return std::nullopt;
  }

  // Returns false if it has reported that `path` cannot be listed.
  bool visit_directory(const std::filesystem::path& path) {
    listed_directories_.emplace_back(path, find_directory_version(path));
    const std::unique_ptr<DIR, int (*)(DIR*)> directory(opendir(path.c_str()), closedir);
    if (struct stat status{}; directory && fstat(dirfd(directory.get()), &status) == 0) {
      for (errno = 0; const dirent* entry = readdir(directory.get()); errno = 0) {
        const std::string_view name = entry->d_name;
        if (name != "." && name != "..")
          visit_entry(path / name, {status.st_dev, entry->d_ino}, entry->d_type);
      }
    }
    const int error_number = errno;
    if (error_number == 0 || has_vanished(error_number)) return true;
    report_error(
        make_system_error(error_number, "list " + escape_bytes(path.native())).value().message);
    return false;
  }

  void visit_entry(const std::filesystem::path& path, FileId listed_id, unsigned type) {
    if (struct stat status{}; type == DT_UNKNOWN && lstat(path.c_str(), &status) == 0)
      type = IFTODT(status.st_mode);
    if (type != DT_DIR && type != DT_REG) return;
    // In the first pass, each hard link is visited.
    if (!is_first_pass_ && finished_ids_.contains(listed_id)) return;
    if (type == DT_DIR) {
      if (!visit_directory(path)) finished_ids_.insert(listed_id);
      return;
    }
    // Differs from `listed_id` for a mount point, and for a name that was replaced.
    const std::optional<FileId> file_id = find_file_id(path);
    if (const Result<void> result = visit_with_retries(path); !result) {
      if (has_vanished(convert_to_errno(result.error().code))) return;
      report_error(result.error().message);
    }
    if (find_file_id(path) == file_id) finished_ids_.insert(file_id.value_or(listed_id));
  }

  const FileVisitor& visit_file_;
  BusyTree busy_tree_;
  bool is_first_pass_ = true;
  size_t error_count_ = 0;
  std::vector<std::pair<std::filesystem::path, std::optional<DirectoryVersion>>>
      listed_directories_;
  std::set<FileId> finished_ids_;  // Later passes skip these.
};

}  // namespace

Result<void> visit_mounted_files(const std::filesystem::path& path, std::string_view participle,
                                 const FileVisitor& visit_file, BusyTree busy_tree) {
  std::error_code ignored_error;  // The visitor reports it.
  const bool is_directory = std::filesystem::is_directory(path, ignored_error);
  // Refuses a directory of another file system once, and not each file in it.
  if (is_directory) CAPFS_RETURN_IF_ERROR(read_mount_metrics(path));
  const size_t error_count = TreeWalk(visit_file, busy_tree).visit_tree(path, is_directory);
  if (error_count == 0) return {};
  return make_error(ErrorCode::kIoError, "paths that could not be {}: {}", participle, error_count);
}

}  // namespace capfs
