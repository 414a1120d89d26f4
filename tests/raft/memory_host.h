#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "raft/node.h"

namespace capfs::raft {

struct Snapshot {
  SnapshotManifest manifest;
  std::map<std::string, std::string> files;
};

// What survives a crash.
struct DiskContent {
  void apply_write(const LogWrite& log_write);
  LogPosition get_last_position() const;
  // Counts the entries that the snapshot covers as present.
  bool contains(LogPosition position) const;

  StoredLog log;
  std::optional<Snapshot> snapshot;
};

// Returns the state of the test state machine after it executes `entry`.
uint32_t compute_next_state(uint32_t state, const Entry& entry);

// The process around a Node. Its I/O stays outstanding until a test completes it.
struct MemoryHost {
  MemoryHost(const Options& options, DiskContent& disk_content);

  void complete_log_write();
  void complete_snapshot_read(bool is_successful = true);
  void complete_snapshot_step(bool is_successful = true);
  // Makes the effect of the outstanding step happen, without telling the node.
  void execute_snapshot_step();
  // The snapshot has a file of `padding_bytes`, an empty one and one with the state.
  void begin_snapshot(size_t padding_bytes);
  void complete_snapshot();

  DiskContent& disk;
  std::unique_ptr<Node> node;
  LogIndex applied_index = 0;
  uint32_t state = 0;
  ReadId confirmed_read_id = 0;

  std::optional<LogWrite> log_write;
  std::deque<SnapshotRead> snapshot_reads;
  std::optional<SnapshotStep> snapshot_step;
  std::optional<Snapshot> unfinished_snapshot;

 private:
  void store_snapshot(Snapshot snapshot);
  void restore_state();

  std::map<LogIndex, Snapshot> snapshots_;
  Snapshot incoming_snapshot_;
};

}  // namespace capfs::raft
