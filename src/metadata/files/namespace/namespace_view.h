#pragma once

#include <optional>
#include <string_view>

#include "base/ids.h"
#include "base/result.h"
#include "protocol/types.pb.h"

namespace capfs::files {

// The records that an operation's plan depends on: those of one shard, or those that the
// coordinator of a transaction has read from several.
class NamespaceView {
 public:
  virtual ~NamespaceView() = default;

  // Fails with kCrossShard or kStaleInode.
  virtual Result<proto::Attributes> get_inode(InodeId inode_id) const = 0;
  virtual std::optional<proto::DirectoryEntry> find_entry(InodeId parent_id,
                                                          std::string_view name) const = 0;
  // The first ignores the trash entries, and the second all others.
  virtual bool has_entries(InodeId directory_id) const = 0;
  virtual bool has_trash(InodeId directory_id) const = 0;
  // Returns the newest trash entry of the same original name, unless it is before `trash_name`.
  virtual std::optional<proto::DirectoryEntry> find_last_version(
      InodeId parent_id, std::string_view trash_name) const = 0;
  // As in NamespaceTotals, for the shard of `directory_id`.
  virtual uint32_t get_pending_retention(InodeId directory_id) const = 0;
  // Returns the ID for a new inode on `shard_id`. Fails with kCrossShard or kNoSpace.
  virtual Result<InodeId> get_new_inode_id(ShardId shard_id) const = 0;
};

}  // namespace capfs::files
