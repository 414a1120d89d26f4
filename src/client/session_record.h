#pragma once

// The file "sessions" in a client's cache directory, by which another process ends the sessions of
// a dead client.

#include <span>

#include "base/disk.h"
#include "client/session_file.pb.h"
#include "client/synced_file.h"

namespace capfs {

// Blocks. The result has no session if the file is unreadable or has other IDs, or if `instance_id`
// is empty.
proto::SessionFile read_session_record(Disk& disk, const std::string& cluster_id,
                                       const std::string& instance_id);
// Blocks. It does not sync, because a reboot changes the instance ID and so invalidates the record.
Result<void> write_session_record(Disk& disk, const proto::SessionFile& record);

// Requires that `record` has an element for `shard_id`.
proto::CloseSessionRequest make_close_request(const proto::SessionFile& record, ShardId shard_id,
                                              std::span<const SyncedFile> synced_files);

}  // namespace capfs
