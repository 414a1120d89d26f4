#pragma once

// The verification and the pruning of backups with data.

#include "backup/blob_store.h"
#include "backup/progress.h"

namespace capfs {

// Reads every blob of `backups` once, and verifies its digest. Logs each damaged or missing one.
Task<Result<void>> verify_data_backups(Repository* repository, std::vector<StoredBackup> backups,
                                       BackupProgress* progress);

// False if `backup` may be a usable one of another incarnation of the file system than `current`.
Task<Result<bool>> has_same_incarnation(Repository* repository, BlobStore* blobs,
                                        StoredBackup backup,
                                        const proto::DataBackupManifest* current);

struct PruningResult {
  size_t removed_count = 0;
  size_t foreign_count = 0;  // The backups of other incarnations.
  uint64_t freed_bytes = 0;
  // The kept backups that lack a page of their catalog, and so may need any blob.
  std::vector<uint32_t> damaged_numbers;
};

// Removes all but the newest `kept_count` backups of the incarnation of `current`, and the blobs
// that only those have used. A damaged one does not count, and no blob is removed while it stays.
// Removes nothing if a backup of another incarnation is unreadable.
Task<Result<PruningResult>> prune_backups(Repository* repository, BlobStore* blobs,
                                          RepositoryLock* lock,
                                          const proto::DataBackupManifest* current,
                                          uint32_t kept_count);

}  // namespace capfs
