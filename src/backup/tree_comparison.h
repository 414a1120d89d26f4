#pragma once

#include "backup/file_restorer.h"

namespace capfs {

// Tests whether the cluster has each entry of a saved tree, with its type and link target, and each
// file with its size and modification time. Logs the first difference. The constructor's arguments
// must outlive it.
class TreeComparison {
 public:
  TreeComparison(Repository& repository, CatalogReader& catalog, Client& client,
                 BackupProgress& progress)
      : repository_(repository), catalog_(catalog), client_(client), progress_(progress) {}

  Task<Result<bool>> compare_tree(InodeId saved_id, EntryLocation location);
  // Each entry of the directory `saved_id` counts in the first of `directory_ids` that has its
  // name.
  Task<Result<bool>> compare_directory(InodeId saved_id, std::vector<InodeId> directory_ids);

 private:
  struct Directory {
    InodeId saved_id = 0;
    std::vector<InodeId> directory_ids;
  };

  Task<Result<bool>> compare_pending_directories();
  Task<Result<void>> compare_entry(InodeId saved_id, std::vector<InodeId> parent_ids,
                                   std::string name);

  Repository& repository_;
  CatalogReader& catalog_;
  Client& client_;
  BackupProgress& progress_;
  std::vector<Directory> pending_directories_;
  bool has_difference_ = false;
};

}  // namespace capfs
