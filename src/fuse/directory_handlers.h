#pragma once

#include <memory>
#include <unordered_map>
#include <vector>

#include "fuse/mount_context.h"

namespace capfs::fuse {

// OPENDIR, READDIR and RELEASEDIR. A handle keeps the entries that it has listed, so that an
// offset, which is an index into them, stays valid while the directory changes.
class DirectoryHandlers {
 public:
  explicit DirectoryHandlers(const MountContext& context) : context_(context) {}

  HandlerTask open_directory(Request* request, NodePointer node);
  // Offset 0 starts a new listing.
  HandlerTask read_directory(Request* request, NodePointer node, uint64_t handle, uint64_t offset,
                             size_t size);
  HandlerTask sync_directory(Request* request, NodePointer node);
  void release_directory(uint64_t handle) { listings_.erase(handle); }

 private:
  struct Listing {
    std::vector<proto::DirectoryEntry> entries;  // Starts with "." and "..".
    std::string last_name;
    bool is_complete = false;
  };

  Task<Result<void>> extend_listing(InodeId inode_id, Listing* listing);

  const MountContext context_;
  uint64_t next_handle_ = kInternalHandle + 1;
  // Null before the first READDIR. The handler of an interrupted request may still share one.
  std::unordered_map<uint64_t, std::shared_ptr<Listing>> listings_;
};

}  // namespace capfs::fuse
