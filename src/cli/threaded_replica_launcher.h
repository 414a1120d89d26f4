#pragma once

#include <map>

#include "base/posix_disk.h"
#include "cli/process_runtime.h"
#include "metadata/cluster_map/cluster_map_service.h"
#include "metadata/metadata_server.h"
#include "metadata/topology/replica_supervisor.h"
#include "rpc/channel_router.h"

namespace capfs {

// Gives each replica of a metadata server a loop of `runtime`. `supervisor_loop` is the only other
// user of the runtime until it has stopped. Stop all loops before destroying the launcher.
class ThreadedReplicaLauncher final : public ReplicaLauncher {
 public:
  ThreadedReplicaLauncher(ProcessRuntime& runtime, EventLoop& supervisor_loop,
                          ChannelRouter& router, PosixDisk& disk,
                          const RocksDbOptions& store_options,
                          const ClusterMapOptions& map_options);

  Task<Result<void>> start_replica(ClusterConfig config, uint32_t server_index,
                                   ShardId shard_id) override;
  void install_topology(const proto::ClusterTopology& topology) override;
  void stop_replica(ShardId shard_id) override;

  // Blocks while all replicas pass on their leaderships. Requires that `supervisor_loop` has
  // stopped.
  void transfer_leaderships();

 private:
  struct HostedReplica {
    NetworkLoop* network = nullptr;
    std::unique_ptr<Transport> transport;
    std::unique_ptr<Replica> replica;
    TaskScope start_task;
  };

  ProcessRuntime& runtime_;
  EventLoop& supervisor_loop_;
  ChannelRouter& router_;
  PosixDisk& disk_;
  const ClusterMapOptions map_options_;
  StoreFactory store_factory_;
  std::map<ShardId, HostedReplica> replicas_;
};

}  // namespace capfs
