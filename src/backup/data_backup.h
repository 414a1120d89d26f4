#pragma once

#include "backup/maintenance.h"
#include "metadata/administration/administrator.h"

namespace capfs {

struct DataBackupOptions {
  std::optional<uint32_t> kept_count;  // If set, prunes afterwards, unless a chunk was lost.
  Duration chunk_timeout = 30s;        // How long an unavailable chunk is requested again.
};

struct DataBackupResult {
  uint32_t number = 0;
  proto::DataBackupManifest manifest;
  uint64_t written_bytes = 0;
  Result<PruningResult> pruning;
};

// Adds a backup to `repository`, which is on the administrator's loop. Copies only the blobs that
// it lacks, so a call after a failure resumes. See docs/protocol/backup.md.
Task<Result<DataBackupResult>> create_data_backup(Repository* repository,
                                                  Administrator* administrator,
                                                  DataBackupOptions options,
                                                  BackupProgress* progress);

}  // namespace capfs
