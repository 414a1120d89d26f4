#pragma once

// The file "sessions" in a client's cache directory, by which another process ends the sessions of
// a dead client.

#include <span>

#include "base/disk.h"
#include "client/client_records.h"
#include "client/session_file.pb.h"
#include "client/synced_file.h"

namespace capfs {

// Blocks. Prefers the copy in `records`, which may be null. Otherwise the result has no session if
// the file is unreadable or has other IDs, or if `instance_id` is empty.
proto::SessionFile read_session_record(Disk& disk, const std::string& cluster_id,
                                       const std::string& instance_id,
                                       const ClientRecords* records);
void copy_session_record(const proto::SessionFile& record, ClientRecords& records);
// Blocks. It does not sync, because a reboot changes the instance ID and so invalidates the record.
Result<void> write_session_record(Disk& disk, const proto::SessionFile& record);

// Adds the shard's session to the unclosed ones, so that a new one can take its place.
void retain_session(proto::SessionFile& record, ShardId shard_id);
void erase_unclosed_sessions(proto::SessionFile& record, ShardId shard_id);

// For the sessions of the shard that may be open, the newest first. Requires that `record` has an
// element for `shard_id`.
std::vector<proto::CloseSessionRequest> make_close_requests(
    const proto::SessionFile& record, ShardId shard_id, std::span<const SyncedFile> synced_files);

}  // namespace capfs
