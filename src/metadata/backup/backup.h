#pragma once

// The administrator's side of backup and restore; see docs/protocol/backup.md. `disk` is the
// backup's directory. Each function blocks the loop while it reads or writes one file.

#include <functional>

#include "base/disk.h"
#include "metadata/administration/administrator.h"
#include "metadata/backup/backup.pb.h"

namespace capfs {

// Written last.
inline constexpr const char* kMetadataManifestPath = "manifest";

// Receives the pages of each shard in order. Those of different shards overlap in time.
using ExportHandler = std::function<Task<Result<void>>(proto::BackupPage)>;

// One attempt to read all records from one consistent view. `backup_id` is random and not 0. Fails
// with kStaleEpoch after an interruption. With `holds_chunks`, the caller renews and ends the
// holds, also after a failure.
Task<Result<proto::BackupManifest>> export_namespace(Administrator* administrator,
                                                     uint64_t backup_id, bool holds_chunks,
                                                     ExportHandler handle_page);

// Sends RENEW_HOLD or END_HOLD to every shard.
Task<Result<void>> control_holds(Administrator* administrator, uint64_t backup_id,
                                 proto::ControlExportRequest::Step step);

Task<Result<void>> restore_revocations(Administrator* administrator,
                                       proto::Revocations revocations);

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
