#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <set>
#include <string>

#include "base/cluster_config.h"
#include "metadata/files/leader/lease_tracker.h"
#include "metadata/files/state_machine/file_state.h"

namespace capfs::files {

// The steps that the leader has received in its term but not yet proposed, in arrival order, and
// the commands that it has proposed but not yet applied. A replica applies committed commands
// without a pause, so the queue bounds their cost: under overload steps wait here, and the loop
// stays free for renewals. The ends of sessions have a queue of their own, so that they do not
// delay requests.
class ProposalQueue {
 public:
  enum class Admission : uint8_t { kQueued, kDuplicate, kGap, kQueueFull };

  // `state` must outlive the queue.
  explicit ProposalQueue(const FileState& state) : state_(state) {}

  // Queues `request` only if it is the next of `session`. The client resends the others. One that
  // only declares grants waits for another step, or for end_deferral().
  Admission add_request(const Session& session, proto::SessionRequest request);
  Admission add_unsequenced_lookup(SessionId session_id, proto::SessionRequest request);
  void end_deferral() { has_due_steps_ = !steps_.empty(); }
  // Returns the last request of `session` that is applied, proposed or queued.
  uint64_t get_received_sequence(const Session& session) const;
  // Returns the session's outstanding revokes and attribute queries, by event sequence, without
  // those whose answer has arrived and waits for the log.
  std::map<uint64_t, InodeId> list_unanswered_events(SessionId session_id);
  bool has_queued_requests(SessionId session_id) const;
  // Queues again the requests that waited for a renewal. Call as soon as they may be proposed.
  void release_held_requests(SessionId session_id);
  void remove_session(SessionId session_id);

  // Has no effect if the end of that session is already queued or proposed. The end is proposed
  // repeatedly until the session is gone.
  void add_end_session(SessionId session_id, bool is_eviction,
                       const google::protobuf::RepeatedField<InodeId>& synced_inode_ids = {},
                       bool has_reported_uses = false);
  // The caller bounds these two with is_full().
  void add_open_session(const SessionIdentity& identity);
  void add_transaction_step(const proto::FileCommand::Step& step);
  bool is_full() const;
  // Call periodically. Admits the first deferred waiter if it has been the first for a second: the
  // outstanding revokes may be slow, or depend on it.
  void admit_stalled_waiter(TimePoint now);
  // Returns how long a step that is queued now waits for its proposal.
  Duration estimate_wait() const {
    return mean_commit_duration_ * queued_cost_ / get_max_proposed_cost();
  }

  struct Batch {
    bool has_empty_command() const {
      return end_count == 0 && held_step_indices.size() == step_count;
    }

    std::string command;  // A FileCommand, at most kMaxCommandBytes long.
    size_t step_count = 0;
    std::set<size_t> held_step_indices;
    size_t end_count = 0;
    size_t cost = 0;  // Of the steps, in lookups.
    bool has_full_budget = false;
  };
  bool has_unapplied_commands() const { return !proposals_.empty(); }
  bool can_build_batch() const { return can_propose_steps() || can_propose_end(0); }
  // Returns the oldest steps, without the requests that must be held until a renewal.
  Batch build_batch(const LeaseTracker& leases, const ClusterConfig& config) const;
  // Also for a batch with an empty command, which the caller does not propose.
  void record_proposal(const Batch& batch, TimePoint now);
  // Call after each applied command.
  void record_application(TimePoint now, Duration apply_duration);
  // Returns how long to wait for more steps. Each command costs every replica messages and a share
  // of a write, so commands that overlap are spaced by a small part of the time of a commit.
  Duration get_batching_delay(TimePoint now) const;

 private:
  struct Step {
    size_t get_charged_bytes() const;

    SessionId requesting_session_id = 0;  // 0 unless the step is a request.
    bool is_unsequenced = false;
    size_t cost = 0;
    // A FileCommand with one step. Concatenated messages parse as their merge.
    std::string bytes;
  };
  struct Stream {
    uint64_t received_sequence = 0;
    size_t queued_bytes = 0;
    size_t unsequenced_count = 0;
    std::vector<Step> held_steps;
    bool is_ending = false;
    std::set<std::pair<uint64_t, InodeId>> answered_events;
  };

  struct Proposal {
    std::vector<proto::FileCommand::EndSession> ends;
    size_t cost = 0;
    bool has_full_budget = false;
    TimePoint time;
  };

  void add_step(SessionId requesting_session_id, const proto::FileCommand& command);
  void add_request_step(SessionId session_id, proto::SessionRequest request);
  void uncharge_step(const Step& step);
  void drop_held_requests(SessionId session_id);
  void record_answer(SessionId session_id, const proto::SessionRequest& request);
  size_t get_max_proposed_cost() const;
  size_t get_max_batch_cost() const { return get_max_proposed_cost() / 4; }
  bool can_propose_steps() const;
  bool can_propose_end(size_t end_index) const;

  const FileState& state_;
  std::deque<Step> steps_;
  bool has_due_steps_ = false;  // False while `steps_` is empty or deferred.
  std::deque<proto::FileCommand::EndSession> ends_;
  absl::flat_hash_map<SessionId, Stream> streams_;
  size_t queued_bytes_ = 0;
  size_t queued_cost_ = 0;  // Of `steps_`.
  std::deque<Proposal> proposals_;
  Duration mean_commit_duration_{};
  // Sums over the latest commands.
  size_t applied_cost_ = 0;
  Duration apply_duration_{};
  size_t proposed_cost_ = 0;
  size_t proposed_end_count_ = 0;
  // Apart from the ends of sessions, one command at a time has FileLimits::max_command_work.
  bool is_full_budget_proposed_ = false;
  Ticket first_deferred_ticket_ = 0;  // 0 if no waiter is deferred.
  TimePoint forced_admission_time_;
};

}  // namespace capfs::files
