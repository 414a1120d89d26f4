#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "base/disk.h"
#include "base/units.h"
#include "raft/raft.pb.h"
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

 private:
  struct Segment {
    uint64_t number = 0;
    // The segment is needed until this index has been compacted.
    LogIndex max_index = 0;
  };

  LogStore(Disk& disk, LogStoreOptions options) : disk_(disk), options_(std::move(options)) {}

  std::string get_segment_path(uint64_t segment_number) const;
  Result<void> load_segment(uint64_t segment_number, bool is_last, StoredLog& log);
  void account_record(const proto::RaftLogRecord& record);
  Result<void> append_record(const LogWrite& log_write);
  Result<void> remove_segments(LogIndex compacted_index);

  Disk& disk_;
  const LogStoreOptions options_;
  ReplicaId replica_id_ = 0;
  std::deque<Segment> segments_;
  // The last segment.
  std::shared_ptr<DiskFile> file_;
  uint64_t file_size_ = 0;
  std::optional<Error> failure_;
};

}  // namespace capfs::raft
