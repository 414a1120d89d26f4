#pragma once

#include <optional>

#include "base/result.h"
#include "raft/replica_state.h"
#include "raft/snapshot_transfer.h"
#include "raft/status.h"

namespace capfs::raft {

// A leader's replication to one follower. It pipelines appends within a window of bytes, probes
// with empty appends after a rejection, and sends a snapshot if the log has been compacted.
class Replicator {
 public:
  // Assumes, until a rejection, that the follower has the whole log.
  Replicator(ReplicaState& state, const Member& follower);

  LogIndex get_match_index() const { return match_index_; }
  ReadId get_read_id() const { return read_id_; }
  bool declines_leadership() const { return declines_leadership_; }
  bool is_active() const { return has_replied_ && !has_timed_out(); }
  // Counts from the last reply, or from the construction.
  bool has_timed_out(uint64_t timeout_count = 1) const {
    return silent_ticks_ > timeout_count * state_.options.max_election_ticks;
  }
  // Returns 0 unless a snapshot is being sent.
  LogIndex get_snapshot_index() const;
  // Returns the index after which this follower will need entries.
  LogIndex get_required_index() const;
  // Returns how many bytes of the log that the newest snapshot covers are kept for this follower.
  uint64_t get_retention_limit() const {
    return state_.options.max_retained_bytes + extra_retained_bytes_;
  }

  void tick();
  // Takes an append reply, an append rejection or a snapshot reply of the current term.
  Result<void> receive(const proto::RaftMessage& message);
  void complete_snapshot_read(const SnapshotRead& read, const Result<Buffer>& data);
  // Forgets what the follower has reported: its log may have gone backwards.
  void invalidate_acknowledgements();

  bool can_send_entries() const;
  void send_entries();
  void send_heartbeat();
  // Sends an empty append if entries are unacknowledged and nothing has arrived since the last
  // call. Its rejection reveals a loss.
  void probe_if_stalled();

 private:
  Result<void> receive_reply(const proto::RaftAppendReply& reply);
  void receive_rejection(const proto::RaftAppendRejection& rejection);
  void send_append(LogIndex last_index);
  void send_probe();

  ReplicaState& state_;
  const Member follower_;
  // As reported in the current round.
  LogIndex match_index_ = 0;
  LogIndex received_index_ = 0;
  // The entries in (window_start_index_, sent_index_] count as in flight.
  LogIndex window_start_index_;
  LogIndex sent_index_;
  // It is unknown whether the follower has the entry at sent_index_.
  bool is_probing_ = false;
  bool has_progressed_ = true;
  std::optional<SnapshotSender> snapshot_sender_;
  // The transfers that have started since the follower last reached the newest snapshot's index.
  uint64_t transfer_count_ = 0;
  // From the second of them on, the snapshot bytes that it has received. So it catches up if it
  // receives and installs a snapshot before the log has grown by that snapshot's size.
  uint64_t extra_retained_bytes_ = 0;

  ReadId read_id_ = 0;
  bool declines_leadership_ = false;
  bool has_replied_ = false;
  uint64_t silent_ticks_ = 0;
};

}  // namespace capfs::raft
