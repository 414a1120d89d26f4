#include "cli/mounted_files.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <map>
#include <set>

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

// A rename can hide a file from one pass over the tree. So a second pass visits the files that the
// first has missed, and another follows each pass in which an inode lost its path.
class TreeWalk {
 public:
  explicit TreeWalk(const FileVisitor& visit_file) : visit_file_(visit_file) {}

  // Returns the number of errors, which it prints.
  size_t visit_tree(const std::filesystem::path& path, bool is_directory) {
    if (!is_directory) {
      if (const auto result = visit_with_retries(path); !result)
        report_error(result.error().message);
      return error_count_;
    }
    const FileDescriptor root(open(path.c_str(), O_PATH | O_CLOEXEC));
    for (; std::exchange(needs_pass_, is_first_pass_); is_first_pass_ = false) {
      ++pass_count_;
      if (!visit_directory(path)) break;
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

  // Returns false if it has reported that `path` cannot be listed.
  bool visit_directory(const std::filesystem::path& path) {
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
    if (is_first_pass_) {
      miss_counts_.try_emplace(listed_id);
    } else if (finished_ids_.contains(listed_id)) {
      return;
    }
    // Differs from `listed_id` for a mount point, and for a name that was replaced.
    const std::optional<FileId> file_id = find_file_id(path);
    bool is_present = file_id || !has_vanished(errno);
    if (type == DT_DIR) {
      if (!visit_directory(path)) finished_ids_.insert(listed_id);
    } else if (const Result<void> result = visit_with_retries(path); !result) {
      is_present = !has_vanished(convert_to_errno(result.error().code));
      if (is_present) report_error(result.error().message);
    }
    if (is_present && find_file_id(path) == file_id) {
      if (type == DT_REG) finished_ids_.insert(file_id.value_or(listed_id));
    } else if (const auto entry = miss_counts_.find(listed_id); entry != miss_counts_.end()) {
      needs_pass_ = true;
      if (++entry->second < kMaxVisitCount || is_first_pass_) return;
      finished_ids_.insert(listed_id);
      report_error(fmt::format("{} was renamed during each of {} attempts",
                               escape_bytes(path.native()), kMaxVisitCount));
    } else if (pass_count_ < kMaxVisitCount) {
      // A rename hid it from the first pass, or it is new. New inodes must not fail the walk.
      needs_pass_ = true;
    }
  }

  const FileVisitor& visit_file_;
  bool is_first_pass_ = true;
  bool needs_pass_ = true;
  int pass_count_ = 0;
  size_t error_count_ = 0;
  // For each inode of the first pass, how often it has lost its path before the end of its visit.
  std::map<FileId, int> miss_counts_;
  std::set<FileId> finished_ids_;  // Later passes skip these.
};

}  // namespace

Result<void> visit_mounted_files(const std::filesystem::path& path, std::string_view participle,
                                 const FileVisitor& visit_file) {
  std::error_code ignored_error;  // The visitor reports it.
  const bool is_directory = std::filesystem::is_directory(path, ignored_error);
  // Refuses a directory of another file system once, and not each file in it.
  if (is_directory) CAPFS_RETURN_IF_ERROR(read_mount_metrics(path));
  const size_t error_count = TreeWalk(visit_file).visit_tree(path, is_directory);
  if (error_count == 0) return {};
  return make_error(ErrorCode::kIoError, "paths that could not be {}: {}", participle, error_count);
}

}  // namespace capfs
