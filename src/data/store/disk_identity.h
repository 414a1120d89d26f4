#pragma once

#include "base/async.h"
#include "base/disk.h"
#include "base/ids.h"
#include "data/store/disk_identity.pb.h"

namespace capfs {

// Binds a data disk to one cluster, one server and one incarnation of each shard, so that no other
// file system's metadata can declare its chunks garbage. Owned by one event loop.
class DiskIdentity {
 public:
  // Creates the identity of an empty disk, blocking meanwhile. Fails with kInvalidArgument if the
  // disk has another owner, and with kCorrupt if it has chunks but no readable identity.
  static Result<std::unique_ptr<DiskIdentity>> open(EventLoop& loop, Disk& disk,
                                                    const std::string& cluster_id,
                                                    const std::string& server_name);

  uint64_t get_disk_id() const { return state_.disk_id(); }
  uint64_t get_fence_map_version() const { return state_.fence_map_version(); }
  std::optional<uint64_t> find_incarnation(ShardId shard_id) const;

  // Succeeds once the disk is durably bound to `incarnation`. Fails with kInvalidArgument if it is
  // bound to another one.
  Task<Result<void>> bind_shard(ShardId shard_id, uint64_t incarnation);
  // Releases the bindings and the fence, if the restore is a newer one of this disk's file system
  // or if not `has_chunks`.
  // Fails with kInvalidArgument if the disk has been used by a shard that is not below
  // `shard_count`.
  Task<Result<void>> accept_restore(uint64_t origin_incarnation, int64_t restore_time_ns,
                                    uint64_t root_incarnation, uint32_t shard_count,
                                    bool has_chunks);
  // Succeeds once a fence of at least `map_version` is durable.
  Task<Result<void>> raise_fence(uint64_t map_version);
  // Rewrites the stored copies unless all are intact.
  Task<Result<void>> scrub_copies();

 private:
  DiskIdentity(EventLoop& loop, Disk& disk, proto::DataDiskIdentity state)
      : loop_(loop), disk_(disk), state_(std::move(state)), update_lock_(loop, 1) {}

  // True if the disk is bound to a root shard other than that of `root_incarnation`.
  bool has_other_root(uint64_t root_incarnation) const {
    return find_incarnation(kRootShardId).value_or(root_incarnation) != root_incarnation;
  }
  // Requires `update_lock_`.
  Task<Result<void>> store_state(proto::DataDiskIdentity state);

  EventLoop& loop_;
  Disk& disk_;
  proto::DataDiskIdentity state_;
  Semaphore update_lock_;
};

}  // namespace capfs
