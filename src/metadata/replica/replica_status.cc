#include "metadata/replica/replica_status.h"

#include <algorithm>

namespace capfs {
namespace {

proto::ReplicaRole encode_role(raft::Role role) {
  if (role == raft::Role::kLeader) return proto::REPLICA_ROLE_LEADER;
  return role == raft::Role::kCandidate ? proto::REPLICA_ROLE_CANDIDATE
                                        : proto::REPLICA_ROLE_FOLLOWER;
}

proto::ReplicaMemberStatus encode_member(const raft::Status& status, const raft::Member& member) {
  proto::ReplicaMemberStatus result;
  result.set_replica_id(member.replica_id);
  result.set_server_index(member.server_index);
  result.set_is_voter(member.is_voter);
  const auto follower = std::ranges::find(status.followers, member, &raft::FollowerStatus::member);
  if (follower != status.followers.end()) {
    result.set_is_caught_up(follower->is_caught_up);
    result.set_match_index(follower->match_index);
    result.set_is_receiving_snapshot(follower->is_receiving_snapshot);
  } else if (status.role == raft::Role::kLeader && member.replica_id == status.replica_id) {
    result.set_is_caught_up(true);
    result.set_match_index(status.durable_index);
  }
  return result;
}

}  // namespace

proto::GetReplicaStatusResponse encode_node_status(const raft::Status& status, bool is_leading,
                                                   const ShardPlacement& placement) {
  proto::GetReplicaStatusResponse response;
  response.set_role(encode_role(status.role));
  response.set_term(status.term);
  if (status.leader_server_index) response.set_leader_server_index(*status.leader_server_index);
  response.set_commit_index(status.commit_index);
  response.set_applied_index(status.applied_index);
  response.set_snapshot_index(status.snapshot_index);
  response.set_is_leading(is_leading);
  response.set_is_waiting_after_restart(status.restart_state == raft::RestartState::kWaiting ||
                                        !status.unanswered_servers.empty());
  response.mutable_unanswered_server_indices()->Add(status.unanswered_servers.begin(),
                                                    status.unanswered_servers.end());
  size_t caught_up_voter_count = 0;
  for (const raft::Member& member : status.membership) {
    const auto& member_status = *response.add_members() = encode_member(status, member);
    if (member.is_voter && member_status.is_caught_up() &&
        placement.is_assigned(member.server_index)) {
      ++caught_up_voter_count;
    }
  }
  response.set_is_fully_replicated(is_leading && status.is_membership_committed &&
                                   caught_up_voter_count == placement.server_indices.size() &&
                                   caught_up_voter_count == status.membership.size());
  return response;
}

}  // namespace capfs
