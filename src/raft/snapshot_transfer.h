#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "base/result.h"
#include "raft/replica_state.h"

namespace capfs::raft {

// Maps offsets in the concatenation of a snapshot's files to those files.
class SnapshotLayout {
 public:
  struct Location {
    std::string file_name;
    uint64_t file_offset = 0;
    uint64_t remaining_file_bytes = 0;
  };

  explicit SnapshotLayout(std::shared_ptr<const SnapshotManifest> manifest);

  const std::shared_ptr<const SnapshotManifest>& get_manifest() const { return manifest_; }
  LogIndex get_index() const { return manifest_->position().index(); }
  uint64_t get_total_bytes() const { return end_offsets_.empty() ? 0 : end_offsets_.back(); }
  // Requires `offset` < total bytes.
  Location find_location(uint64_t offset) const;

 private:
  std::shared_ptr<const SnapshotManifest> manifest_;
  std::vector<uint64_t> end_offsets_;
};

// Sends the newest snapshot to one follower, with a sliding window. When the transfer stalls, it
// repeats its offer and resumes at the offset that the follower reports.
class SnapshotSender {
 public:
  SnapshotSender(ReplicaState& state, const Member& follower);

  LogIndex get_snapshot_index() const { return layout_.get_index(); }
  uint64_t get_received_bytes() const { return received_bytes_; }
  void tick();
  void receive_reply(const proto::RaftSnapshotReply& reply);
  // Returns false if the transfer cannot continue.
  bool complete_read(const SnapshotRead& read, const Result<Buffer>& data);

 private:
  void send_offer();
  void request_next_read();

  ReplicaState& state_;
  const Member follower_;
  const SnapshotLayout layout_;
  uint64_t next_offset_ = 0;
  uint64_t received_bytes_ = 0;
  uint64_t stored_bytes_ = 0;
  uint64_t stalled_ticks_ = 0;
  bool is_offer_outstanding_ = false;
  // Of the one outstanding read, or 0.
  uint64_t read_sequence_ = 0;
  uint64_t read_offset_ = 0;
};

// Turns a leader's chunks into SnapshotSteps. Buffers at most one window of them.
class SnapshotReceiver {
 public:
  explicit SnapshotReceiver(ReplicaState& state) : state_(state) {}

  // While this is true, the log must not change and no entry may be applied.
  bool is_installing() const { return installing_manifest_ != nullptr; }
  // Returns nothing unless a transfer is in progress.
  std::optional<proto::RaftSnapshotReply> get_progress() const;

  void receive_offer(const SnapshotManifest& manifest);
  Result<void> receive_chunk(const proto::RaftSnapshotChunk& chunk);
  // Returns the manifest if the step has installed the snapshot.
  std::shared_ptr<const SnapshotManifest> complete_step(bool is_successful);
  // Has no effect on a step that is outstanding.
  void cancel_transfer() { transfer_.reset(); }

 private:
  struct Transfer {
    SnapshotLayout layout;
    uint64_t received_bytes = 0;
    uint64_t stored_bytes = 0;
    std::deque<SnapshotStep> steps;
    bool is_first_step_outstanding = false;
  };

  void start_next_step();

  ReplicaState& state_;
  std::optional<Transfer> transfer_;
  bool is_step_outstanding_ = false;
  std::shared_ptr<const SnapshotManifest> installing_manifest_;
};

}  // namespace capfs::raft
