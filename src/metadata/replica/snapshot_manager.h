#pragma once

#include <functional>
#include <set>

#include "base/async.h"
#include "metadata/replica/replica_components.h"

namespace capfs {

// Does the snapshot work of one Raft node, off the event loop: it creates, sends, installs and
// removes snapshots. Owned by the replica's event loop.
class SnapshotManager {
 public:
  struct Handlers {
    // The node may have new output.
    std::function<void()> handle_progress;
    // The disk may differ from the node's view of it, so the node must be replaced.
    std::function<void(Error)> handle_failure;
    // The local snapshot cannot be sent, because it is damaged.
    std::function<void()> handle_damage;
  };

  SnapshotManager(const ReplicaComponents& components, raft::Node& node, Handlers handlers);

  // Starts a snapshot if one is due, and removes those that are no longer used. Requires that every
  // entry that the node has handed out is in an earlier job of the executor.
  void maintain_snapshots();
  // Call after each batch of entries, with the time that the state machine took for it.
  void record_apply_duration(Duration duration);
  void start_read(raft::SnapshotRead read);
  void start_step(raft::SnapshotStep step);
  bool is_idle() const { return tasks_.get_task_count() == 0; }

 private:
  bool is_replay_too_long() const;
  Task<> create_snapshot();
  Task<> remove_snapshot(raft::LogIndex index);
  Task<> read_chunk(raft::SnapshotRead read);
  Task<> execute_step(raft::SnapshotStep step);
  Task<Result<raft::SnapshotManifest>> write_snapshot(raft::SnapshotManifest manifest);
  Task<Result<void>> publish_created_snapshot(raft::SnapshotManifest manifest);
  Task<Result<void>> install_received_snapshot(raft::SnapshotManifest manifest);
  void report_error(std::string_view operation, const Error& error) const;

  ReplicaComponents components_;
  const SnapshotDirectory& directory_;
  const CheckpointStore::CheckpointVerifier verify_checkpoint_;
  raft::Node& node_;
  Handlers handlers_;
  std::set<raft::LogIndex> published_indices_;
  bool is_creating_ = false;
  bool is_newest_snapshot_damaged_ = false;
  TimePoint next_creation_time_ = TimePoint::min();
  Duration replay_duration_{};  // Of the entries that were applied since the last capture.
  TimePoint creation_start_time_;
  Duration creation_duration_{};  // Of the last snapshot.
  TaskScope tasks_;
};

}  // namespace capfs
