#pragma once

#include <deque>
#include <map>
#include <string>

#include "metadata/files/lease_tracker.h"
#include "metadata/files/session_table.h"

namespace capfs::files {

// The steps that the leader has received in its term but not yet proposed, in arrival order.
class ProposalQueue {
 public:
  enum class Admission : uint8_t { kQueued, kDuplicate, kGap, kQueueFull };

  // Queues `request` only if it is the next of `session`. The client resends the others.
  Admission add_request(const Session& session, proto::SessionRequest request);
  // Returns the last request of `session` that is applied, proposed or queued.
  uint64_t get_received_sequence(const Session& session) const;
  void remove_session(SessionId session_id) { streams_.erase(session_id); }

  // The caller bounds these three with is_full(), or by the number of sessions.
  void add_open_session(const SessionIdentity& identity);
  void add_end_session(SessionId session_id, bool is_eviction);
  void add_transaction_step(const proto::FileCommand::Step& step);
  bool is_full() const;
  bool empty() const { return steps_.empty(); }

  struct Batch {
    std::string command;  // A FileCommand, at most kMaxCommandBytes long.
    size_t step_count = 0;
  };
  // Returns the oldest steps, without the requests of sessions that have no valid lease.
  Batch build_batch(const LeaseTracker& leases, bool has_other_shards) const;
  // Call once the batch is proposed.
  void remove_steps(size_t step_count);

 private:
  struct Step {
    SessionId requesting_session_id = 0;  // 0 unless the step is a request.
    // A FileCommand with one step. Concatenated messages parse as their merge.
    std::string bytes;
  };
  struct Stream {
    uint64_t received_sequence = 0;
    size_t queued_bytes = 0;
  };

  size_t add_step(SessionId requesting_session_id, const proto::FileCommand& command);

  std::deque<Step> steps_;
  std::map<SessionId, Stream> streams_;
  size_t queued_bytes_ = 0;
};

}  // namespace capfs::files
