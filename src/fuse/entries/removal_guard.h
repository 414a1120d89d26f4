#pragma once

#include <deque>

#include "fuse/entries/directory_locations.h"

namespace capfs::fuse {

// After a successful RMDIR or RENAME, the kernel marks the directory that it had found at the name
// as dead, even if another client has moved that one away. So the first attempt is conditional on
// that directory. If it fails, the kernel repeats the call, and gets a private node for the name,
// which nobody else can have open. Owned by the event loop. See journal/moved-directories.md.
class RemovalGuard {
 public:
  struct Removal {
    DentryLocation location;
    // Of a rename, whose destination is `location`.
    std::optional<DentryLocation> source = std::nullopt;
    // For RENAME_EXCHANGE and RENAME_NOREPLACE.
    bool keeps_destination = false;
    // False if the kernel has certainly found no directory to remove in this attempt.
    bool may_remove_directory = true;
  };

  RemovalGuard(NodeTable& nodes, EntryCache& entries, DirectoryLocations& locations)
      : nodes_(nodes), entries_(entries), locations_(locations) {}

  // Call after EntryCache::begin_change() of the names. Returns the inode that `request` may
  // remove, 0 for any, or nullopt if the kernel must repeat the call.
  std::optional<InodeId> admit_removal(const Request& request, const Removal& removal);
  // Answers `request`. The kernel repeats a call only once, so the repetition is admitted without a
  // condition.
  Task<Result<void>> request_retry(Request* request, Removal removal);

  // Call before the reply to each LOOKUP of an application.
  void observe_lookup(const Request& request, InodeId parent_id, const std::string& name);
  // As DirectoryLocations::look_up_node().
  NodePointer look_up_directory(const Request& request, const proto::Attributes& directory,
                                const DentryLocation& location);

 private:
  struct Retry {
    uint32_t thread_id = 0;
    Removal removal;
    // No dentry of the repeated call has a timeout.
    std::vector<EntryCache::ChangeScope> changes;
    uint32_t lookup_count = 0;
  };

  std::deque<Retry>::iterator find_retry(const Request& request, InodeId parent_id,
                                         const std::string& name);

  NodeTable& nodes_;
  EntryCache& entries_;
  DirectoryLocations& locations_;
  std::deque<Retry> retries_;  // The oldest is the first.
};

}  // namespace capfs::fuse
