#pragma once

// A trash entry is an entry of the directory that it was removed from, under a trash name: a null
// byte, the old name, a slash and the time of the removal. See docs/protocol/trash.md.

#include <string>
#include <string_view>

#include "base/result.h"
#include "protocol/limits.h"
#include "protocol/types.pb.h"

namespace capfs {

inline constexpr Duration kDefaultTrashRetention = std::chrono::hours(24);
inline constexpr int kMaxTrashPageEntries = 128;
inline constexpr int kMaxRemoverGroupCount = 256;
inline constexpr size_t kTrashTimeLength = 16;
inline constexpr size_t kMaxTrashNameLength = kMaxNameLength + 2 + kTrashTimeLength;

// Part of the `process_key` of a file: its creating process has removed it, and no listing has had
// it, as with a journal.
inline constexpr uint64_t kUnlistedRemovalBit = 1;

inline bool is_trash_name(std::string_view name) { return name.starts_with('\0'); }

// The common prefix of all trash names of `name`, which sort by their time.
std::string make_trash_prefix(std::string_view name);
std::string make_trash_name(std::string_view name, uint64_t removal_time_ns);
// Both require the name of a trash entry.
std::string_view get_original_name(std::string_view trash_name);
uint64_t get_removal_time_ns(std::string_view trash_name);

// True for a non-directory with kUnlistedRemovalBit.
bool is_temporary_file(const proto::DirectoryEntry& entry);
// True if a restore that undoes the removal with `process_key` also returns the trash entry.
bool is_same_removal(const proto::DirectoryEntry& entry, uint64_t process_key);

// The time at which the leader next handles a trash entry: its review, or else its expiry.
uint64_t get_due_time_ns(const proto::DirectoryEntry& entry);

// Returns the bytes by which `available_bytes` is below 5% of `total_bytes`.
uint64_t count_missing_bytes(uint64_t total_bytes, uint64_t available_bytes);

// As st_nlink.
inline uint32_t count_visible_links(const proto::Attributes& inode) {
  return inode.link_count() - inode.trashed_link_count();
}

// The part of the trash's size that is not in TrashRecord::tree_bytes.
inline uint64_t count_trashed_bytes(const proto::Attributes& inode) {
  const bool is_in_trash = inode.link_count() > 0 && count_visible_links(inode) == 0;
  return inode.counts_in_trash_size() && is_in_trash ? inode.allocated_bytes() : 0;
}

// True if a link was deleted or moved to the trash.
inline bool has_lost_link(const proto::Attributes& old_inode, const proto::Attributes& new_inode) {
  return new_inode.link_count() < old_inode.link_count() ||
         count_visible_links(new_inode) < count_visible_links(old_inode);
}

// The user whose permissions apply to the purge of the entry.
inline const proto::Remover& get_purging_user(const proto::TrashRecord& record) {
  return record.has_purger() ? record.purger() : record.remover();
}

// True if `user` has removed the entry, owns it, or is privileged.
inline bool is_visible_to_user(const proto::TrashRecord& record, const proto::Remover& user) {
  return user.is_privileged() || user.uid() == record.remover().uid() ||
         user.uid() == record.owner_uid();
}

// `access_mode` is as for access(). Fails with kPermissionDenied.
Result<void> check_directory_access(const proto::Remover& user, const proto::Attributes& directory,
                                    uint32_t access_mode);

}  // namespace capfs
