#pragma once

#include "metadata/replica/probe.h"

namespace capfs {

// Returns a random number that is not 0.
uint64_t generate_identifier(EventLoop& loop);

// Returns the membership of the first log entry of `group`.
raft::Membership get_initial_membership(const proto::ReplicaGroup& group);
bool is_initial_member(const proto::ReplicaGroup& group, uint32_t server_index,
                       raft::ReplicaId replica_id);

// Finds the group of a replica that has none; see docs/protocol/replication.md.
class GroupFormation {
 public:
  explicit GroupFormation(const ReplicaComponents& components) : components_(components) {}

  // Returns an existing group or that of the topology. Without a topology, the shard's lowest
  // server forms a new one if `is_empty` and its other servers are empty too. Before it suspends
  // again, the caller must stop reporting an empty state.
  Task<proto::ReplicaGroup> find_or_form_group(raft::ReplicaId replica_id, bool is_empty);

  // Call for ProbeReplicaRequest::is_forming_group.
  void discard_probes_in_progress() { ++probe_epoch_; }

 private:
  Task<std::optional<proto::ReplicaGroup>> try_form_group(raft::ReplicaId replica_id,
                                                          ProbeResponses first_responses);
  bool can_join_group(const proto::ProbeReplicaResponse& response, const ProbeResponses& responses,
                      raft::ReplicaId replica_id) const;
  bool is_forming_server() const;
  std::vector<uint32_t> list_other_servers() const;

  ReplicaComponents components_;
  uint64_t probe_epoch_ = 0;
};

}  // namespace capfs
