#pragma once

#include <memory>
#include <optional>
#include <string>

#include "metadata/replica/replica_options.h"
#include "metadata/replica/replica_state.pb.h"
#include "metadata/replica/snapshot_directory.h"
#include "raft/log_store.h"
#include "raft/node.h"

namespace capfs {

// A state machine that was read from a snapshot, or the empty one.
struct RestoredState {
  std::optional<raft::SnapshotManifest> manifest;
  std::unique_ptr<CheckpointStore> store;
  ServiceStates service_states;
};

struct OpenedReplica {
  proto::ReplicaIdentity identity;
  raft::ReplicaId replica_id = 0;
  std::shared_ptr<raft::LogStore> log_store;
  std::unique_ptr<raft::Node> node;
  RestoredState state;
  // The directory "damaged" exists.
  bool has_damaged_state = false;
};

// Random numbers for ReplicaStorage::open(), which does not run on the event loop.
struct OpenSeeds {
  raft::ReplicaId new_replica_id = 0;  // Not 0.
  uint64_t node_seed = 0;
};

// Fails with kInvalidArgument if the replica in the directory of `shard_id` belongs to another
// cluster, shard or server. A replica without a group belongs to no server index yet.
Result<void> check_replica_identity(const proto::ReplicaIdentity& identity,
                                    const std::string& cluster_id, ShardId shard_id,
                                    uint32_t server_index);
// Blocks. Fails with kNotFound or kCorrupt.
Result<proto::ReplicaIdentity> read_replica_identity(Disk& disk, ShardId shard_id);

// The directory of one replica; see docs/formats/metadata-replica.md. Calls block. Those that open
// a store must not run concurrently with each other.
class ReplicaStorage {
 public:
  ReplicaStorage(Disk& disk, ReplicaOptions options);

  // Call before open() if the topology has changed.
  void set_config(ClusterConfig config) { options_.config = std::move(config); }
  // Creates the directory if it is missing. What it returns is durable. Damaged state is moved
  // aside and replaced by a new identity, if the group is large enough to admit one. Fails as
  // Replica::start() does.
  Result<OpenedReplica> open(const OpenSeeds& seeds);
  Result<void> write_identity(const proto::ReplicaIdentity& identity) const;
  // Call once the group has made the new identity a voter.
  Result<void> remove_damaged_state() const;

  // Requires that the snapshot is published and verified.
  Result<RestoredState> restore_state(std::optional<raft::SnapshotManifest> manifest);
  const SnapshotDirectory& get_snapshots() const { return snapshots_; }

 private:
  Result<proto::ReplicaIdentity> open_identity() const;
  Result<OpenedReplica> open_state(const OpenSeeds& seeds);
  Result<void> check_replaceable(const Error& damage) const;
  Result<void> move_state_aside() const;
  Result<bool> has_entry(std::string_view name) const;
  std::string get_path(std::string_view name) const;

  Disk& disk_;
  ReplicaOptions options_;
  std::string directory_;
  SnapshotDirectory snapshots_;
  uint64_t opened_store_count_ = 0;
};

}  // namespace capfs
