#include "metadata/files/state_machine/transaction_plan.h"

#include <sys/stat.h>

#include <algorithm>

#include "metadata/files/tables/transaction_table.h"
#include "protocol/trash.h"

namespace capfs::files {
namespace {

void add_entry_lock(const PlannedEntry& planned, proto::LockSet& lock_set) {
  proto::EntryKey& key = *lock_set.add_entries();
  key.set_parent_id(planned.parent_id);
  key.set_name(planned.entry.name());
}

void add_inode_lock(const proto::Attributes& inode, proto::LockSet& lock_set) {
  lock_set.add_inode_ids(inode.inode_id());
  if (S_ISDIR(inode.mode()) && count_visible_links(inode) == 0) {
    lock_set.add_removed_directory_ids(inode.inode_id());
  }
}

}  // namespace

proto::LockSet make_lock_set(const OperationPlan& plan) {
  proto::LockSet lock_set;
  for (const PlannedEntry& planned : plan.entries) add_entry_lock(planned, lock_set);
  for (const PlannedInode& inode : plan.inodes) {
    if (inode.access == Access::kChangeLinks) add_inode_lock(inode.attributes, lock_set);
  }
  if (plan.moves_directory) lock_set.add_inode_ids(kMoveLockId);
  return lock_set;
}

const proto::ReadRecordResponse& RecordSet::get_record(
    InodeId inode_id, const proto::ReadRecordRequest& request) const {
  const auto position = records_.find(request.SerializeAsString());
  if (position != records_.end()) return position->second;
  if (!missing_) missing_ = {get_shard_id(inode_id), request};
  return proto::ReadRecordResponse::default_instance();
}

void RecordSet::add_record(const proto::ReadRecordRequest& request,
                           proto::ReadRecordResponse response) {
  records_[request.SerializeAsString()] = std::move(response);
}

Result<void> RecordSet::check_shard(ShardId shard_id) const {
  if (shard_id < shard_count_) return {};
  return make_error(ErrorCode::kCrossShard, "shard_id={} is not below shard_count={}", shard_id,
                    shard_count_);
}

Result<proto::Attributes> RecordSet::get_inode(InodeId inode_id) const {
  CAPFS_RETURN_IF_ERROR(check_shard(get_shard_id(inode_id)));
  proto::ReadRecordRequest request;
  request.set_inode_id(inode_id);
  const proto::ReadRecordResponse& record = get_record(inode_id, request);
  if (record.has_inode()) return record.inode();
  return make_error(ErrorCode::kStaleInode, "inode_id={} does not exist", inode_id);
}

std::optional<proto::DirectoryEntry> RecordSet::find_entry(InodeId parent_id,
                                                           std::string_view name) const {
  proto::ReadRecordRequest request;
  request.mutable_entry()->set_parent_id(parent_id);
  request.mutable_entry()->set_name(std::string(name));
  const proto::ReadRecordResponse& record = get_record(parent_id, request);
  return record.has_entry() ? std::optional(record.entry()) : std::nullopt;
}

bool RecordSet::has_entries(InodeId directory_id) const {
  proto::ReadRecordRequest request;
  request.set_directory_id(directory_id);
  return get_record(directory_id, request).has_entries();
}

bool RecordSet::has_trash(InodeId directory_id) const {
  proto::ReadRecordRequest request;
  request.set_directory_id(directory_id);
  return get_record(directory_id, request).has_trash();
}

std::optional<proto::DirectoryEntry> RecordSet::find_last_version(
    InodeId parent_id, std::string_view trash_name) const {
  proto::ReadRecordRequest request;
  request.mutable_last_version()->set_parent_id(parent_id);
  request.mutable_last_version()->set_name(std::string(trash_name));
  const proto::ReadRecordResponse& record = get_record(parent_id, request);
  return record.has_entry() ? std::optional(record.entry()) : std::nullopt;
}

uint32_t RecordSet::get_pending_retention(InodeId directory_id) const {
  proto::ReadRecordRequest request;
  request.set_inode_id(directory_id);
  return get_record(directory_id, request).pending_retention_seconds();
}

Result<InodeId> RecordSet::get_new_inode_id(ShardId shard_id) const {
  CAPFS_RETURN_IF_ERROR(check_shard(shard_id));
  if (reserved_inode_id_ == 0) return make_inode_id(shard_id, kMaxInodeSequence);
  if (!is_name_id(reserved_inode_id_)) return reserved_inode_id_;
  return make_error(ErrorCode::kNoSpace, "shard_id={} has no inode ID left", shard_id);
}

TransactionPlan plan_transaction(const NamespaceView& records, const proto::SessionRequest& request,
                                 uint32_t shard_count) {
  // Each shard takes the times from its own log.
  const Result<OperationPlan> plan = plan_operation(records, request, proto::FileTime());
  if (!plan) return {.reply = make_error_reply(plan.error())};

  std::map<ShardId, ShardPlan> shards;
  for (const PlannedEntry& planned : plan->entries) {
    ShardPlan& shard = shards[get_shard_id(planned.parent_id)];
    add_entry_lock(planned, shard.lock_set);
    proto::ShardChanges::Entry& change = *shard.changes.add_entries();
    change.set_parent_id(planned.parent_id);
    *change.mutable_entry() = planned.entry;
    const proto::Attributes parent = records.get_inode(planned.parent_id).value();
    change.set_parent_quota_version(parent.directory_quota().version());
    if (S_ISDIR(planned.entry.type())) {
      change.set_parent_retention_seconds(parent.policy().trash_retention_seconds());
    }
  }
  for (const PlannedInode& planned : plan->inodes) {
    if (!planned.is_modified || planned.access == Access::kChangeEntries) continue;
    const proto::Attributes& inode = planned.attributes;
    ShardPlan& shard = shards[get_shard_id(inode.inode_id())];
    if (!planned.access) {
      shard.lock_set.set_reserves_inode_id(true);
      *shard.changes.mutable_new_inode() = inode;
      continue;
    }
    add_inode_lock(inode, shard.lock_set);
    proto::ShardChanges::Inode& change = *shard.changes.add_inodes();
    change.set_inode_id(inode.inode_id());
    const proto::Attributes old_inode = records.get_inode(inode.inode_id()).value();
    change.set_link_count_change(static_cast<int32_t>(inode.link_count() - old_inode.link_count()));
    change.set_trashed_link_count(inode.trashed_link_count());
    change.set_counts_in_trash_size(inode.counts_in_trash_size());
    // This field also starts a scan, so it is set only if the plan has started one.
    if (inode.passes_trash_retention() &&
        inode.directory_quota().scan_id() != old_inode.directory_quota().scan_id()) {
      change.set_min_trash_retention_seconds(inode.policy().trash_retention_seconds());
    }
    if (has_lost_link(old_inode, inode) && !S_ISDIR(inode.mode())) {
      shard.lock_set.add_unlinked_file_ids(inode.inode_id());
    }
    change.set_parent_id(inode.parent_id());
    change.set_moved_parent_id(inode.moved_parent_id());
    *change.mutable_linked_parent_ids() = inode.linked_parent_ids();
    *change.mutable_moved_ancestor_ids() = inode.moved_ancestor_ids();
    if (inode.has_link_record()) *change.mutable_link_record() = inode.link_record();
    if (inode.has_inherited_quotas()) *change.mutable_inherited_quotas() = inode.inherited_quotas();
  }

  TransactionPlan result;
  result.reply.set_inode_id(plan->inode_id);
  result.reply.set_replaced_inode_id(plan->replaced_inode_id);
  // These locks come first, so that the wait for an unavailable shard blocks no other request.
  for (ShardId shard_id = 0; plan->announced_retention_seconds > 0 && shard_id < shard_count;
       ++shard_id) {
    result.shards.emplace_back(shard_id).lock_set.set_announced_retention_seconds(
        plan->announced_retention_seconds);
  }
  for (auto& [shard_id, shard] : shards) {
    shard.shard_id = shard_id;
    result.shards.push_back(std::move(shard));
  }
  if (plan->moves_directory) {
    result.shards.emplace_back(kRootShardId).lock_set.add_inode_ids(kMoveLockId);
  }
  return result;
}

bool has_equal_locks(const TransactionPlan& left, const TransactionPlan& right) {
  const auto get_key = [](const ShardPlan& shard) {
    return std::pair(shard.shard_id, shard.lock_set.SerializeAsString());
  };
  return std::ranges::equal(left.shards, right.shards, {}, get_key, get_key);
}

}  // namespace capfs::files
