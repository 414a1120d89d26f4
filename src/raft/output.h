#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "raft/raft.pb.h"
#include "raft/types.h"

namespace capfs::raft {

using SnapshotManifest = proto::RaftSnapshotManifest;

// Read `size` bytes of one file of the local snapshot at `snapshot_index`, then call
// Node::complete_snapshot_read(). Reads may run concurrently.
struct SnapshotRead {
  ReplicaId follower_id = 0;
  LogIndex snapshot_index = 0;
  std::string file_name;
  uint64_t file_offset = 0;
  uint64_t size = 0;
  uint64_t sequence = 0;  // Matches the completion with its request.
};

// One step in receiving a snapshot. Execute it, then call Node::complete_snapshot_step(). At most
// one step is outstanding.
struct SnapshotStep {
  enum class Kind : uint8_t {
    // Discard any partly received snapshot, and create every file of `manifest` empty.
    kBegin,
    // Write `data` to `file_name` at `file_offset`. Files are written sequentially. Needs no sync.
    kWrite,
    // Verify and sync the files, atomically make them and `manifest` the newest durable snapshot,
    // and replace the state machine with it. Report a failure only if neither was changed.
    kInstall,
  };

  Kind kind = Kind::kBegin;
  std::shared_ptr<const SnapshotManifest> manifest;
  std::string file_name;
  uint64_t file_offset = 0;
  Buffer data;
};

// What the host must do. The only required order is that of the last three fields: apply
// `committed_entries`, then serve the confirmed reads, then start `snapshot_step`. The node itself
// withholds every vote and acknowledgement until the state that it reports is durable.
struct Output {
  // Send at once, without waiting for `log_write`. Messages may be lost, duplicated or reordered.
  // Send those for which is_bulk_message() is false at a higher priority.
  std::vector<proto::RaftMessage> messages;
  // Pass to LogStore::write(), then call Node::complete_log_write(). At most one is outstanding;
  // what accumulates meanwhile forms the next one. If it fails, destroy the node.
  std::optional<LogWrite> log_write;
  std::vector<SnapshotRead> snapshot_reads;

  // Consecutive, and of every type: the state machine executes only those of type kCommand. They
  // are durable on a majority, which need not include this replica yet.
  std::vector<Entry> committed_entries;
  // If not 0, every read up to this ID may be served from the state machine.
  ReadId confirmed_read_id = 0;
  std::optional<SnapshotStep> snapshot_step;
};

// Returns true for appends and the parts of a snapshot, which should stay in order among
// themselves.
inline bool is_bulk_message(const proto::RaftMessage& message) {
  return message.has_append_request() || message.has_snapshot_offer() ||
         message.has_snapshot_chunk();
}

}  // namespace capfs::raft
