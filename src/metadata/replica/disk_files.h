#pragma once

// Blocking file operations that the storage of a replica shares.

#include <string>

#include "base/disk.h"
#include "base/ids.h"

namespace capfs {

// The version of every file of a replica except the log, and of ReplicationMessage.
inline constexpr uint32_t kReplicaFormatVersion = 1;
inline constexpr uint32_t kIdentityMagic = 0x49524643;  // "CFRI"
inline constexpr uint32_t kManifestMagic = 0x4e534643;  // "CFSN"

inline std::string get_replica_directory(ShardId shard_id) {
  return fmt::format("shard-{}", shard_id);
}

// Removes a file, or a directory with its content. Succeeds if `path` does not exist.
Result<void> remove_tree(Disk& disk, const std::string& path);

// Creates the directory `name` in `parent` if it is missing, and syncs `parent`.
Result<void> create_durable_directory(Disk& disk, const std::string& parent,
                                      const std::string& name);

// Reads a checked file that holds one protobuf message. Behaves as recover_checked_file() does.
template <typename Message>
Result<Message> read_message_file(Disk& disk, const std::string& path, uint32_t magic) {
  CAPFS_ASSIGN_OR_RETURN(const std::string content,
                         recover_checked_file(disk, path, magic, kReplicaFormatVersion));
  Message message;
  if (!message.ParseFromString(content)) {
    return make_error(ErrorCode::kCorrupt, "{}: malformed {}", path, message.GetTypeName());
  }
  return message;
}

}  // namespace capfs
