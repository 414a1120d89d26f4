#pragma once

#include <optional>
#include <vector>

#include "raft/types.h"

namespace capfs::raft {

enum class Role : uint8_t { kFollower, kCandidate, kLeader };

enum class RestartState : uint8_t {
  // Neither votes nor acknowledges, because too few other replicas have answered its query.
  kWaiting,
  // Its log is older than one that was reported. It does not campaign, and votes only for a
  // candidate whose log is at least as new as the reported one.
  kCatchingUp,
  kComplete,
};

struct FollowerStatus {
  Member member;
  LogIndex match_index = 0;
  // Has replied within the election timeout. A replica in RestartState::kWaiting does not reply.
  bool is_active = false;
  // Is active and has stored what was committed an election timeout ago. Required for promotion.
  bool is_caught_up = false;
  bool is_receiving_snapshot = false;
  // See Node::set_declines_leadership().
  bool declines_leadership = false;
};

struct Status {
  ReplicaId replica_id = 0;
  Role role = Role::kFollower;
  Term term = 0;
  std::optional<ServerIndex> leader_server_index;
  RestartState restart_state = RestartState::kComplete;
  // In RestartState::kWaiting, the servers that have not answered. In kCatchingUp without a leader,
  // those that have reported the newest log and are now silent.
  std::vector<ServerIndex> unanswered_servers;

  LogIndex snapshot_index = 0;
  LogIndex applied_index = 0;
  LogIndex commit_index = 0;
  LogIndex durable_index = 0;
  LogIndex last_index = 0;
  uint64_t log_bytes = 0;

  // The newest in the log, committed or not. Empty on a replica that has not joined.
  Membership membership;
  bool is_membership_committed = false;
  // On a leader, the other members.
  std::vector<FollowerStatus> followers;
};

}  // namespace capfs::raft
