#pragma once

#include <deque>

#include "fuse/directory_locations.h"

namespace capfs::fuse {

// After a successful RMDIR or RENAME, the kernel marks the directory that it had found at the name
// as dead, even if another client has moved that one away. So the first attempt is conditional on
// that directory. If it fails, the kernel repeats the call, and gets a private node for the name,
// which nobody else can have open. Owned by the event loop. See journal/moved-directories.md.
class RemovalGuard {
 public:
  RemovalGuard(NodeTable& nodes, DirectoryLocations& locations)
      : nodes_(nodes), locations_(locations) {}

  // Returns the inode that `request` may remove from `location`, or 0 for any. Returns nullopt if
  // the kernel may have found one of several.
  std::optional<InodeId> take_expected_inode(const Request& request,
                                             const DentryLocation& location);
  // Answers `request`, and returns the result for its handler.
  Result<void> request_retry(Request& request, const DentryLocation& location);

  // Call before the reply to each LOOKUP of an application.
  void observe_lookup(const Request& request, InodeId parent_id, const std::string& name);
  // As DirectoryLocations::look_up_node().
  NodePointer look_up_directory(const Request& request, const proto::Attributes& directory,
                                const DentryLocation& location);

 private:
  struct Retry {
    uint32_t thread_id = 0;
    EntryName entry;
    uint32_t lookup_count = 0;
  };

  std::deque<Retry>::iterator find_retry(const Request& request, InodeId parent_id,
                                         const std::string& name);

  NodeTable& nodes_;
  DirectoryLocations& locations_;
  std::deque<Retry> retries_;  // The oldest is the first.
};

}  // namespace capfs::fuse
