#pragma once

// The administrator's side of backup and restore; see docs/protocol/backup.md. `disk` is the
// backup's directory. Each function blocks the loop while it reads or writes one file.

#include "base/disk.h"
#include "metadata/administration/administrator.h"
#include "metadata/backup/backup.pb.h"

namespace capfs {

// Starts again after an interruption, a few times. Fails with kAlreadyExists if `disk` has a
// backup.
Task<Result<proto::BackupManifest>> create_backup(Administrator* administrator, Disk* disk);

// Reads every file. Fails with kNotFound, kCorrupt or kNotSupported.
Result<proto::BackupManifest> verify_backup(Disk& disk);

// Fills a cluster whose shards were never used. After a failure it may be called again.
Task<Result<proto::BackupManifest>> restore_backup(Administrator* administrator, Disk* disk);

// After a pause has returned, no chunk is deleted as garbage, whenever it became garbage.
Task<Result<void>> set_collection_paused(Administrator* administrator, bool is_paused);

}  // namespace capfs
