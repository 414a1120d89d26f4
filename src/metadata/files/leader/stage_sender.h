#pragma once

#include <map>
#include <set>
#include <vector>

#include "metadata/files/leader/session_leader.h"

namespace capfs::files {

// Sends StageGrants to the readers that wait for a flush. It exists for one term and logs nothing,
// because kStage follows from the replicated state. Each segment is read from the store once,
// however many readers wait. The constructor's arguments must outlive it.
class StageSender {
 public:
  StageSender(ReplicaContext& context, const FileState& state, const SessionLeader& leader);

  // Call after each applied command.
  void handle_effects(const CommandEffects& effects);
  // Sends the grants of the session's waiting requests again, from their first segment.
  void restart_stages(SessionId session_id);

 private:
  struct Receiver {
    ConnectionId connection_id = 0;
    size_t sent_segment_count = 0;
  };

  struct Flush {
    // The writer and the event sequence of its revoke.
    std::pair<SessionId, uint64_t> revoke_id;
    RangeSet scanned_segment_indices;
    std::vector<proto::ExtentPage> segments;
    size_t extent_count = 0;
    std::map<Ticket, Receiver> receivers;
  };

  void schedule_waiter(const Waiter& waiter);
  Task<> run_rounds();
  // Returns the number of messages. Schedules the inode again if more remain.
  size_t send_grants(InodeId inode_id);
  // Returns true if it has stopped before the last segment outside `intent`.
  bool collect_segments(const proto::Attributes& inode, const RangeSet& intent, Flush& flush) const;
  void forget_finished_flushes();

  ReplicaContext& context_;
  const FileState& state_;
  const SessionLeader& leader_;
  Counter& grant_count_;
  std::map<InodeId, Flush> flushes_;
  std::set<InodeId> scheduled_inode_ids_;
  // Those with a reader that has not renewed its session in this term.
  std::set<InodeId> deferred_inode_ids_;
  Condition inodes_scheduled_;
  TaskScope tasks_;
};

}  // namespace capfs::files
