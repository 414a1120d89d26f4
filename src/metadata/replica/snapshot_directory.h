#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "metadata/replica/replicated_service.h"
#include "metadata/store/checkpoint_store.h"
#include "raft/output.h"

namespace capfs {

// The results of ReplicatedService::save_state().
using ServiceStates = std::map<ServiceId, std::string>;

// A state machine that was captured on the event loop.
struct SnapshotContent {
  raft::SnapshotManifest manifest;  // Without files.
  CheckpointStore::CheckpointWriter write_checkpoint;
  CheckpointStore::CheckpointVerifier verify_checkpoint;
  std::map<ServiceId, StateWriter> state_writers;
  // Files that are unchanged since the previous snapshot, and are therefore not read again.
  std::map<std::string, proto::RaftSnapshotFile> unchanged_files;
};

CheckpointStore::FileChecksums list_file_checksums(const raft::SnapshotManifest& manifest);

enum class SnapshotOrigin : uint8_t { kCreated, kReceived };

// The snapshots of one replica; see docs/formats/metadata-replica.md. A copyable handle whose calls
// block. At most one creation and one reception may be in progress.
class SnapshotDirectory {
 public:
  SnapshotDirectory(Disk& disk, std::string path) : disk_(&disk), path_(std::move(path)) {}

  std::string get_snapshot_path(raft::LogIndex index) const;

  // Returns the newest snapshot, verified and durable, and removes everything else. Fails with
  // kCorrupt if it is damaged and with kNotSupported for another format version.
  Result<std::optional<raft::SnapshotManifest>> recover_newest_snapshot() const;
  Result<ServiceStates> read_service_states(const raft::SnapshotManifest& manifest) const;

  // Writes and syncs the files of a snapshot, and returns its manifest. Fails with kCorrupt if the
  // store's files are damaged.
  Result<raft::SnapshotManifest> write_snapshot(SnapshotContent content) const;
  // Atomically and durably adds the snapshot that write_snapshot() or finish_reception() completed.
  // After a failure it may or may not exist.
  Result<void> publish_snapshot(SnapshotOrigin origin, raft::LogIndex index) const;
  // Requires that a newer snapshot is published.
  Result<void> remove_snapshot(raft::LogIndex index) const;

  // Verifies the whole file before it returns its first chunk, and fails with kCorrupt if it is
  // damaged.
  Result<Buffer> read_chunk(const raft::SnapshotRead& read) const;

  Result<void> begin_reception(const raft::SnapshotManifest& manifest) const;
  Result<void> write_chunk(const raft::SnapshotStep& step) const;
  // Verifies and syncs the received files.
  Result<void> finish_reception(const raft::SnapshotManifest& manifest,
                                const CheckpointStore::CheckpointVerifier& verify_checkpoint) const;

 private:
  std::string get_staging_path(SnapshotOrigin origin) const;
  std::string get_reception_path() const { return get_staging_path(SnapshotOrigin::kReceived); }
  Result<raft::SnapshotManifest> read_manifest(raft::LogIndex index) const;

  Disk* disk_;
  std::string path_;
};

}  // namespace capfs
