#pragma once

#include <optional>
#include <vector>

#include "metadata/files/namespace/access.h"
#include "metadata/files/namespace/namespace_store.h"

namespace capfs::files {

struct PlannedInode {
  proto::Attributes attributes;  // After the operation.
  // Unset if the operation does not wait for this inode.
  std::optional<Access> access;
  bool is_modified = false;
  // Granted as far as no holder or waiter conflicts.
  CapabilityBits optional_bits = 0;
};

struct PlannedEntry {
  InodeId parent_id = 0;
  proto::DirectoryEntry entry;  // An inode_id of 0 removes the name.
};

// The whole effect of an operation. Valid until the namespace changes.
struct OperationPlan {
  // Distinct inodes, all of which the reply reports.
  std::vector<PlannedInode> inodes;
  std::vector<PlannedEntry> entries;
  InodeId inode_id = 0;
  InodeId replaced_inode_id = 0;
  bool moves_directory = false;  // To another parent.
  // If not 0, each shard must have this pending retention before the plan takes effect.
  uint32_t announced_retention_seconds = 0;
  // The error of a lookup that still reports its parent.
  std::optional<Error> error;
};

// Applies the POSIX rules to the untrusted `request`, without a change to `store` and without
// regard to capabilities. Handles every operation that has a reply, except a commit.
Result<OperationPlan> plan_operation(const NamespaceView& store,
                                     const proto::SessionRequest& request,
                                     const proto::FileTime& time);

// Returns null if `plan` does not have the inode.
proto::Attributes* find_planned_inode(OperationPlan& plan, InodeId inode_id);
// Updates `parent` for a change to its entry `name`, except for the change time.
void record_entry_change(std::string_view name, const proto::FileTime& time,
                         proto::Attributes& parent);
// Returns the bits that any number of sessions may hold on an inode of the type in `mode`.
CapabilityBits get_shared_bits(uint32_t mode);
proto::OperationReply make_error_reply(const Error& error);
// Returns what an InodeReport says about the name ID of `entry`.
proto::Attributes make_name_attributes(const proto::DirectoryEntry& entry);

// Fails with kCrossShard, kStaleInode or kNotDirectory.
Result<proto::Attributes> get_directory(const NamespaceView& store, InodeId inode_id);
// Fails with kCrossShard, kStaleInode, kIsDirectory or kInvalidArgument.
Result<proto::Attributes> get_regular_file(const NamespaceView& store, InodeId inode_id);

}  // namespace capfs::files
