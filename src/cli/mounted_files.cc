#include "cli/mounted_files.h"

#include "base/text.h"
#include "fuse/control.h"

namespace capfs {
namespace {

constexpr int kMaxVisitCount = 10;

// Returns the number of errors, which it prints. A path that `is_listed` may have been removed or
// replaced.
size_t visit_tree(const std::filesystem::path& path, bool is_directory, bool is_listed,
                  const FileVisitor& visit_file) {
  const auto has_vanished = [is_listed](int error_number) {
    return is_listed &&
           (error_number == ENOENT || error_number == ESTALE || error_number == ENOTDIR);
  };
  if (!is_directory) {
    Result<void> result = visit_file(path);
    // The file was changed or replaced during the visit.
    for (int count = 1; count < kMaxVisitCount && has_error(result, ErrorCode::kBusy); ++count)
      result = visit_file(path);
    if (result || has_vanished(convert_to_errno(result.error().code))) return 0;
    fmt::print(stderr, "capfs: {}\n", result.error().message);
    return 1;
  }
  size_t error_count = 0;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path, error), end; !error && entry != end;
       entry.increment(error)) {
    std::error_code ignored_error;  // The entry was removed after the listing.
    if (entry->is_symlink(ignored_error)) continue;
    const bool is_subdirectory = entry->is_directory(ignored_error);
    if (is_subdirectory || entry->is_regular_file(ignored_error)) {
      error_count += visit_tree(entry->path(), is_subdirectory, /*is_listed=*/true, visit_file);
    }
  }
  if (!error || has_vanished(error.value())) return error_count;
  fmt::print(stderr, "capfs: list {}: {}\n", escape_bytes(path.native()), error.message());
  return error_count + 1;
}

}  // namespace

Result<void> visit_mounted_files(const std::filesystem::path& path, std::string_view participle,
                                 const FileVisitor& visit_file) {
  std::error_code ignored_error;  // The visitor reports it.
  const bool is_directory = std::filesystem::is_directory(path, ignored_error);
  // Refuses a directory of another file system once, and not each file in it.
  if (is_directory) CAPFS_RETURN_IF_ERROR(read_mount_metrics(path));
  const size_t error_count = visit_tree(path, is_directory, /*is_listed=*/false, visit_file);
  if (error_count == 0) return {};
  return make_error(ErrorCode::kIoError, "paths that could not be {}: {}", participle, error_count);
}

}  // namespace capfs
