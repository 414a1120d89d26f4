#pragma once

#include "base/async.h"
#include "client/client.h"
#include "client/kernel_cache.h"
#include "fuse/connection.h"

namespace capfs::fuse {

// Keeps the contract of `inner` after the connection was aborted, as by `umount -f`. The kernel
// then refuses invalidations, but serves what it has cached until the attributes expire. So no
// invalidation completes before that, and the client keeps its capabilities. Owned by the loop.
class AbortBarrier final : public KernelCache {
 public:
  AbortBarrier(EventLoop& loop, const Connection& connection, const Watchdog& watchdog,
               KernelCache& inner)
      : loop_(loop), connection_(connection), watchdog_(watchdog), inner_(inner) {}

  // Call it before the loop starts.
  void set_client(Client* client) { client_ = client; }
  // Call it after the loop has stopped, and before the client is destroyed.
  void cancel_tasks() { tasks_.cancel_all(); }

  Task<std::shared_ptr<void>> prepare_revoke(InodeId inode_id, CapabilityBits lost_bits) override {
    return inner_.prepare_revoke(inode_id, lost_bits);
  }
  Task<> invalidate_inode(InodeId inode_id, CapabilityBits lost_bits) override;
  bool is_waiting_for_application(InodeId inode_id) const override {
    return inner_.is_waiting_for_application(inode_id);
  }
  Task<> invalidate_shard(ShardId shard_id) override;
  Task<> invalidate_sealed_files(ShardId shard_id) override {
    return inner_.invalidate_sealed_files(shard_id);
  }
  void invalidate_entries(ShardId shard_id) override { inner_.invalidate_entries(shard_id); }
  void observe_name_revoke(InodeId inode_id) override { inner_.observe_name_revoke(inode_id); }
  Task<> follow_move(InodeId directory_id, const std::string* name) override {
    return inner_.follow_move(directory_id, name);
  }
  Task<> wait_for_closes(InodeId inode_id) override { return inner_.wait_for_closes(inode_id); }
  void invalidate_attributes(InodeId inode_id) override { inner_.invalidate_attributes(inode_id); }
  std::shared_ptr<void> mark_synced(SyncedFile file) override { return inner_.mark_synced(file); }
  void set_lease_deadline(ShardId shard_id, TimePoint deadline) override;

 private:
  Task<> wait_if_aborted();
  Task<> expire_caches();
  Task<> commit_buffered_writes();

  EventLoop& loop_;
  const Connection& connection_;
  const Watchdog& watchdog_;
  KernelCache& inner_;
  Client* client_ = nullptr;
  TimePoint latest_deadline_;
  bool has_started_expiry_ = false;
  bool has_finished_expiry_ = false;
  Condition expiry_finished_{loop_};
  TaskScope tasks_;
};

}  // namespace capfs::fuse
