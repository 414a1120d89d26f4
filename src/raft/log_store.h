#pragma once

#include <memory>
#include <string>

#include "base/disk.h"
#include "base/units.h"
#include "raft/types.h"

namespace capfs::raft {

struct LogStoreOptions {
  // Holds nothing else. Created if missing; its parent must exist and be durable.
  std::string directory;
  // The identity to use if the directory is empty. Random and not 0.
  ReplicaId new_replica_id = 0;
  uint64_t segment_bytes = 64 * kMiB;
};

// The durable identity, hard state and log of one replica; see docs/formats/raft-log.md. Calls
// block, and may come from any thread but not concurrently.
class LogStore {
 public:
  struct Opened {
    std::unique_ptr<LogStore> store;
    StoredLog log;
  };

  // Drops a torn last write. What it returns is durable. Fails with kCorrupt for any other damage
  // and with kNotSupported for another format version. After kCorrupt, the replica can only rejoin
  // with a new identity, without its log and snapshots.
  static Result<Opened> open(Disk& disk, LogStoreOptions options);

  // Makes `log_write` durable, atomically and with one sync. After a failure every call fails.
  Result<void> write(const LogWrite& log_write);
};

}  // namespace capfs::raft
