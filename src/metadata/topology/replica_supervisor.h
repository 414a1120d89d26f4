#pragma once

#include <set>

#include "base/disk.h"
#include "rpc/leader_client.h"
#include "rpc/revocation_follower.h"
#include "rpc/topology/topology.h"

namespace capfs {

// Runs the replicas of one metadata server, each on its own event loop. Called on the supervisor's.
class ReplicaLauncher {
 public:
  virtual ~ReplicaLauncher() = default;

  // Fails as Replica::start() does, and then leaves nothing running.
  virtual Task<Result<void>> start_replica(ClusterConfig config, uint32_t server_index,
                                           ShardId shard_id) = 0;
  // Calls Replica::install_topology() of every running replica, on that replica's loop.
  virtual void install_topology(const proto::ClusterTopology& topology) = 0;
  // The replica does not use the disk after this call.
  virtual void stop_replica(ShardId shard_id) = 0;
};

// The part of a metadata server that belongs to no shard. It follows the topology, stores it,
// serves it on the server's channel 0, and starts and deletes the replicas that it assigns to the
// server. The constructor's references must outlive it. Stop the loop before destroying it.
class ReplicaSupervisor {
 public:
  // `config` is the content of cluster.toml, which need not list `server_name`.
  ReplicaSupervisor(EventLoop& loop, Transport& transport, Disk& disk, ClusterConfig config,
                    std::string server_name, ReplicaLauncher& launcher);
  ~ReplicaSupervisor() { endpoint_.cancel_handlers(); }

  // Listens and starts the known replicas. Fails as Replica::start() does, or with kNotFound if
  // neither the file nor the topology has the server. Call once.
  Task<Result<void>> start();
  // Requires that start() has succeeded.
  const Address& get_address() const { return address_; }
  const ClusterConfig& get_config() const { return config_; }

 private:
  Result<void> listen_on_new_address();
  Task<Result<void>> load_topology();
  Task<Result<void>> store_topology();
  Task<Result<void>> start_assigned_replicas();
  Task<> start_replica(ShardId shard_id, Result<void>* result);
  void stop_replicas_with_other_index();
  std::vector<ShardId> list_unassigned_shards() const;
  Task<Result<void>> delete_unassigned_replicas();
  Task<bool> confirm_topology();
  Task<Result<void>> adopt_foreign_topology(proto::ClusterTopology topology);
  Task<> run_polls();
  Task<> run_reconciliation();
  Task<Result<Reply<proto::GetTopologyResponse>>> serve_topology(proto::GetTopologyRequest request);
  std::optional<uint32_t> find_server_index() const;
  bool is_assigned(ShardId shard_id) const;
  bool is_current() const;

  EventLoop& loop_;
  Disk& disk_;
  ClusterConfig config_;
  std::string server_name_;
  ReplicaLauncher& launcher_;
  RpcEndpoint endpoint_;
  RevocationFollower revocations_;
  LeaderClient root_shard_;
  Address address_;         // Constant after start().
  Address latest_address_;  // Of the last attempt to listen.
  std::set<ShardId> running_shard_ids_;
  std::optional<uint32_t> running_server_index_;
  uint64_t stored_version_ = 0;
  // The last version that the root shard's leader has confirmed to this process, and when.
  uint64_t confirmed_version_ = 0;
  TimePoint confirmation_time_;
  // From a leader of the root shard, with another incarnation than `config_`. Not yet examined.
  std::optional<proto::ClusterTopology> foreign_topology_;
  Condition changed_;
  TaskScope tasks_;
};

}  // namespace capfs
