#pragma once

#include <map>

#include "metadata/files/namespace/operation_plan.h"

namespace capfs::files {

// Returns the locks that must be free for `plan`, which may be on several shards, to run.
proto::LockSet make_lock_set(const OperationPlan& plan);

// The records that a coordinator has read. A plan that has used a missing record is meaningless:
// the coordinator reads that record and plans again.
class RecordSet final : public NamespaceView {
 public:
  // `reserved_inode_id` is 0 until the lock of the new inode's shard is granted.
  RecordSet(uint32_t shard_count, InodeId reserved_inode_id)
      : shard_count_(shard_count), reserved_inode_id_(reserved_inode_id) {}

  Result<proto::Attributes> get_inode(InodeId inode_id) const override;
  std::optional<proto::DirectoryEntry> find_entry(InodeId parent_id,
                                                  std::string_view name) const override;
  bool has_entries(InodeId directory_id) const override;
  bool has_trash(InodeId directory_id) const override;
  std::optional<proto::DirectoryEntry> find_last_version(
      InodeId parent_id, std::string_view trash_name) const override;
  uint32_t get_pending_retention(InodeId directory_id) const override;
  Result<InodeId> get_new_inode_id(ShardId shard_id) const override;

  struct MissingRecord {
    ShardId shard_id = 0;
    proto::ReadRecordRequest request;
  };
  // Returns the first record that was missing since the previous call.
  std::optional<MissingRecord> take_missing_record() { return std::exchange(missing_, {}); }
  void add_record(const proto::ReadRecordRequest& request, proto::ReadRecordResponse response);

 private:
  const proto::ReadRecordResponse& get_record(InodeId inode_id,
                                              const proto::ReadRecordRequest& request) const;
  Result<void> check_shard(ShardId shard_id) const;

  uint32_t shard_count_;
  InodeId reserved_inode_id_;
  std::map<std::string, proto::ReadRecordResponse> records_;  // By serialized request.
  mutable std::optional<MissingRecord> missing_;
};

struct ShardPlan {
  ShardId shard_id = 0;
  proto::LockSet lock_set;
  proto::ShardChanges changes;
};

struct TransactionPlan {
  // In the order of locking: the announcements of a retention, then by ascending shard, and then
  // the move lock if a directory moves.
  // Empty if the operation fails or changes nothing.
  std::vector<ShardPlan> shards;
  proto::OperationReply reply;  // Without reports.
};

// Plans an operation that changes entries, and divides the plan by shard. It announces a retention
// to the first `shard_count` shards.
TransactionPlan plan_transaction(const NamespaceView& records, const proto::SessionRequest& request,
                                 uint32_t shard_count = 0);
bool has_equal_locks(const TransactionPlan& left, const TransactionPlan& right);

}  // namespace capfs::files
