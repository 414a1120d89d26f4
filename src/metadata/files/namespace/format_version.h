#pragma once

#include <cstdint>

namespace capfs::files {

// Covers commands, the saved state and the records in the store.
inline constexpr uint32_t kFormatVersion = 7;
inline constexpr uint32_t kOldestFormatVersion = 2;

// Each change to the result of a command, with the first format version that has it. A command is
// executed with the features of its own version, so an old log replays to the same state.
enum class CommandFeature : uint8_t {
  // A lost write and a recovery set the file's modification time.
  kLossTimes = 3,
  // A batched create is exempt from the session's pin limit.
  kBatchedCreatesAbovePinLimit = 5,
  // A shard's inode IDs start at an offset that depends on the shard.
  kShardInodeOffsets = 5,
  // A revoke states whether it is for a write.
  kWriteRevokeFlag = 6,
  // A lock request with `queries_holder` waits only for the answer to a LockQuery.
  kLockQueries = 6,
  // A step raises the version of the cluster map that clients need before they send chunks.
  kRequiredMapVersion = 6,
  // The end of a session sets Attributes::lost_session_id.
  kLostSessionIds = 6,
  // A link extends Attributes::linked_parent_ids instead of clearing `moved_parent_id`.
  kLinkedParents = 6,
  // A CopyOperation is executed, so several segments may reference one chunk.
  kCopies = 6,
  // A truncation of a complete file to its size keeps Attributes::data_version.
  kIdempotentTruncation = 6,
  // CommitOperation::releases_write_bits and RenameOperation::committed_inode_id.
  kReleasingCommits = 6,
  // Removals may keep their entry in the trash, and a single shard also runs transactions.
  kTrash = 6,
  // A retention is announced before it is passed down, also by a restore, and the leader reviews
  // the expiry of a provisional trash entry or a directory. A name's versions are in order.
  kRetentionReviews = 7,
  // Changes of entries maintain Attributes::link_record.
  kLinkRecords = 7,
  // Commands maintain FileServiceTotals::use_losses.
  kUseLosses = 7,
  // A change of a directory's mode or owner waits for the transactions on its entries.
  kOrderedPermissionChanges = 7,
  // A commit maintains Attributes::unsynced_hole_offset and Attributes::size_before_flush.
  kUnsyncedHoles = 7,
  // The end of its creator's session makes the end of an OPEN write-once file incomplete.
  kUnfinishedWriteOnceFiles = 7,
  // A file keeps its Attributes::lost_mount_ids in the trash.
  kTrashedLosses = 7,
  // A removed file, also in the trash, counts for its quotas from a later write until its close.
  kRemovedFileQuotas = 7,
};

constexpr bool has_feature(uint32_t format_version, CommandFeature feature) {
  return format_version >= static_cast<uint32_t>(feature);
}

}  // namespace capfs::files
