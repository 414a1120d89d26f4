#include "metadata/replica/disk_files.h"

namespace capfs {

// NOLINTNEXTLINE(misc-no-recursion): the depth is that of the replica's directories.
Result<void> remove_tree(Disk& disk, const std::string& path) {
  Result<void> removal = disk.remove(path);
  if (has_error(removal, ErrorCode::kNotFound)) return {};
  if (!has_error(removal, ErrorCode::kDirectoryNotEmpty)) return removal;
  CAPFS_ASSIGN_OR_RETURN(const auto names, disk.list_directory(path));
  for (const std::string& name : names) {
    CAPFS_RETURN_IF_ERROR(remove_tree(disk, fmt::format("{}/{}", path, name)));
  }
  return disk.remove(path);
}

Result<void> create_durable_directory(Disk& disk, const std::string& parent,
                                      const std::string& name) {
  CAPFS_RETURN_IF_ERROR(disk.create_directory(parent.empty() ? name : parent + "/" + name));
  return disk.sync_directory(parent);
}

}  // namespace capfs
