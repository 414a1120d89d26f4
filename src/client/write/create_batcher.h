#pragma once

#include <map>
#include <optional>

#include "client/inode_table.h"

namespace capfs {

// Creates regular files without a round trip, under kCreate. If the session ends meanwhile, the
// directory becomes incomplete. So a batch runs only during a burst of creates without fsync or
// rename, and only in a directory that this client has made and no other has used.
// See journal/batched-creates.md.
class CreateBatcher {
 public:
  CreateBatcher(EventLoop& loop, InodeTable& inodes, Metrics& metrics,
                const ClientOptions& options);

  // Returns the new file, with its entry recorded and its request submitted. Otherwise returns
  // null, and the caller executes `operation`, in which this may have set starts_batch.
  InodePointer try_create(const InodePointer& parent, proto::CreateOperation& operation);
  // Call while the successful `reply` to such an operation is processed.
  void start_batch(const InodePointer& parent, const proto::CreateOperation& operation,
                   const proto::OperationReply& reply);
  // Call for a directory that this client has just made.
  void handle_new_directory(CachedInode& directory);
  // Ends batching in `directory` for good. A transaction's lock can outlast its failure, and the
  // shard refuses a batched create of a locked entry.
  void handle_failed_change(CachedInode& directory);

  // Ends the burst, and at once the batches on one shard or on all. The task resumes when they
  // have ended, with all their creates logged, or their session has.
  Task<> end_batches(std::optional<ShardId> shard_id = std::nullopt);
  // No create is batched while the result lives. For operations that may lock or remove a parent.
  std::shared_ptr<void> suspend_batches();
  void handle_session_end(ShardId shard_id);

 private:
  struct Batch {
    InodePointer directory;
    // The shard has accepted a create by this user and group, and may refuse others.
    uint32_t uid = 0;
    uint32_t gid = 0;
    bool is_ending = false;
  };

  bool can_add_create(const Batch& batch, const proto::CreateOperation& operation);
  InodePointer add_create(const Batch& batch, proto::CreateOperation operation);
  void end_batch(Batch& batch);
  Task<> wait_for_batches(std::vector<std::weak_ptr<Batch>> batches);
  Task<> end_idle_batches();

  EventLoop& loop_;
  InodeTable& inodes_;
  const ClientOptions& options_;
  Counter& batched_create_count_;
  std::map<InodeId, std::shared_ptr<Batch>> batches_;
  std::map<ShardId, proto::InodeIdRange> reserved_inode_ids_;
  // The creates of the current burst.
  uint64_t burst_create_count_ = 0;
  TimePoint burst_deadline_;
  // Each other owner is a suspension.
  std::shared_ptr<void> suspension_ = std::make_shared<std::monostate>();
  Condition batch_ended_;
  TaskScope tasks_;
};

// Resumes when the creates that were batched in `directory` so far are logged or lost.
Task<> wait_for_batched_creates(InodePointer directory);

}  // namespace capfs
