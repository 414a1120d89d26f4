#pragma once

#include <memory>
#include <vector>

#include "metadata/replica/replica_options.h"
#include "protocol/replica.pb.h"

namespace capfs {

// The host of one replica of one shard: it forms or joins the shard's Raft group, and applies the
// committed commands to its services. Its state is in the directory "shard-N" of the disk.
//
// Use it on its event loop, and stop that loop before destroying it. After a storage error it stops
// voting, acknowledging and leading, and periodically tries to open its state again.
class Replica {
 public:
  // Does no I/O, and may be called before the loop starts.
  static std::unique_ptr<Replica> create(const ReplicaEnvironment& environment,
                                         ReplicaOptions options,
                                         std::vector<ServiceFactory> service_factories);
  virtual ~Replica() = default;

  // Restores the state and listens on ClusterConfig::get_replica_address(). Does not wait for other
  // servers. Call once; after a failure, destroy the replica. Fails, and deletes nothing, with
  // kInvalidArgument for the state of another cluster, shard or server, with kNotSupported for
  // another format version, and with kCorrupt for damage that no other server could replace. A
  // full disk or an I/O error is no failure: the replica then starts in the failed state.
  virtual Task<Result<void>> start() = 0;

  // Before a planned shutdown: if this replica leads, waits up to 1 s for another to take over.
  virtual Task<> transfer_leadership() = 0;

  // Ignores a topology that is not newer. A leader then moves the shard to its assigned servers.
  virtual void install_topology(const proto::ClusterTopology& topology) = 0;

  // Leaves metrics_text empty.
  virtual proto::GetReplicaStatusResponse get_status() const = 0;
};

}  // namespace capfs
