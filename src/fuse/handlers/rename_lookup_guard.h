#pragma once

#include <array>
#include <deque>
#include <unordered_map>

#include "fuse/handlers/mount_context.h"

namespace capfs::fuse {

// A rename whose two lookups give the same inode returns 0 without a request. That happens if
// another client moves the source to the destination between them. This answers such a lookup with
// ESTALE, after which the kernel repeats both once. See journal/bugs/kb080-racing-renames.md.
class RenameLookupGuard {
 public:
  explicit RenameLookupGuard(const MountContext& context) : context_(context) {}

  // True if the LOOKUP of `name` must pass check_lookup() before `result` is its reply.
  bool needs_check(const Request& request, InodeId parent_id, const std::string& name,
                   const EntryResult& result);
  // May answer `request`.
  Task<> check_lookup(Request* request, EntryName entry, InodeId inode_id);
  // Call before a request of a rename gets ESTALE. The kernel repeats a call only once, and another
  // ESTALE may use that repetition. Returns true if the call restarts when it ends with that error.
  Task<bool> schedule_restart(const Request* request) const;
  // Call when the kernel has received this name of the inode.
  void record_name(InodeId inode_id, InodeId parent_id, const std::string& name);
  // Call when the kernel may have the inode under any name, or has forgotten it.
  void forget_name(InodeId inode_id) { name_hashes_.erase(inode_id); }
  // forget_name() for the inode of `entry`, which the kernel is about to rename.
  Task<Result<void>> forget_entry(EntryName entry);
  // Call when the thread's rename has passed its lookups.
  void end_retry(uint32_t thread_id);

  // True if the kernel has the directory of `result` under another name in `parent`. The reply to
  // a rename's lookup of its destination must then have a private node, so that RENAME is sent.
  bool is_renamed_directory(const Node& parent, const std::string& name,
                            const EntryResult& result) const;
  // True if the thread's LOOKUP of `name` may be for the destination of a rename.
  Task<bool> is_destination_lookup(uint32_t thread_id, std::string name) const;

 private:
  struct Retry {
    uint32_t thread_id = 0;
    TimePoint deadline;
    // The thread's last two lookups, the latest first. An inode_id of 0 means none.
    std::array<std::pair<EntryName, InodeId>, 2> lookups{};
  };

  Retry* find_retry(uint32_t thread_id);

  const MountContext& context_;
  std::unordered_map<InodeId, size_t> name_hashes_;
  std::deque<Retry> retries_;  // By ascending deadline.
};

}  // namespace capfs::fuse
