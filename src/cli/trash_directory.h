#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "protocol/trash.pb.h"

namespace capfs {

// An open directory on a mount, and the calling user's trash entries in it.
class TrashDirectory {
 public:
  TrashDirectory(std::filesystem::path path, FileDescriptor descriptor)
      : path_(std::move(path)), descriptor_(std::move(descriptor)) {}
  static Result<TrashDirectory> open(const std::filesystem::path& path);

  const std::filesystem::path& get_path() const { return path_; }
  // Moves the entry `name`, with everything below it, to the trash.
  Result<void> remove_entry(const std::string& name) const;
  // Returns the entries that had `name`, or all of them. Those of one name are consecutive, and the
  // newest is the last.
  Result<std::vector<proto::DirectoryEntry>> list_entries(
      const std::optional<std::string>& name) const;
  // Adds to the counts of `totals`, which include the entries in emptied directories, and adds the
  // paths of refused entries as the names of its `entries`.
  Result<void> restore_entries(const proto::TrashCommand::Restores& restores,
                               proto::TrashCommandResult& totals) const;
  // Makes the servers purge the entries soon.
  Result<void> expire_entries(const std::vector<proto::DirectoryEntry>& entries) const;

 private:
  std::filesystem::path path_;
  FileDescriptor descriptor_;
};

// Visits the directory `path` and those below it on the same mount. Skips a subdirectory that the
// caller may not read or that is removed meanwhile.
Result<void> visit_trash_directories(
    const std::filesystem::path& path,
    const std::function<Result<void>(const TrashDirectory&)>& visit_directory);

}  // namespace capfs
