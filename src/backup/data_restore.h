#pragma once

#include "backup/tree_restorer.h"

namespace capfs {

// Starts the name of the directory in which a restore builds its tree.
inline constexpr const char* kRestoreDirectoryPrefix = ".capfs-restore-";

// The components of a path from the root of the file system. The root has none.
using PathComponents = std::vector<std::string>;

// Fails with kInvalidArgument or kNameTooLong.
Result<PathComponents> parse_absolute_path(std::string_view path);

struct RestoreRequest {
  PathComponents source;  // In the backup.
  // Must be absent. If it is the root, the entries of `source` must be absent there instead.
  PathComponents destination;
};

struct RestoreResult {
  uint64_t entry_count = 0;
  uint64_t data_bytes = 0;
  uint64_t incomplete_file_count = 0;
};

// Builds the tree in a private directory, and then renames it, so that no reader sees a part of a
// file. After a failure, the same call resumes. `client` is on the repository's loop. See
// docs/protocol/backup.md.
Task<Result<RestoreResult>> restore_data_backup(Repository* repository,
                                                proto::DataBackupManifest manifest, Client* client,
                                                RestoreRequest request, QuotaSetter set_quota,
                                                BackupProgress* progress);

}  // namespace capfs
