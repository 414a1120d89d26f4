#pragma once

#include <deque>
#include <memory>
#include <unordered_map>

#include "fuse/handlers/mount_context.h"

namespace capfs::fuse {

// OPENDIR, READDIR and RELEASEDIR. A handle keeps the entries that it has listed, so that an
// offset, which is an index into them, stays valid while the directory changes. While all listings
// together exceed a memory limit, a READDIR drops its handle's entries far before its offset.
class DirectoryHandlers {
 public:
  explicit DirectoryHandlers(const MountContext& context) : context_(context) {}

  HandlerTask open_directory(Request* request, NodePointer node);
  // Offset 0 starts a new listing.
  HandlerTask read_directory(Request* request, NodePointer node, uint64_t handle, uint64_t offset,
                             size_t size);
  HandlerTask sync_directory(Request* request, NodePointer node);
  void release_directory(uint64_t handle) {
    listings_.erase(handle);
    context_.recorder.remove_listing(handle);
  }

 private:
  struct Listing {
    explicit Listing(std::shared_ptr<uint64_t> total) : total_bytes(std::move(total)) {}
    Listing(const Listing&) = delete;
    Listing& operator=(const Listing&) = delete;
    ~Listing() { drop_entries(get_end_offset()); }

    uint64_t get_end_offset() const { return first_offset + entries.size(); }
    void add_entry(proto::DirectoryEntry entry);
    void drop_entries(uint64_t end_offset);

    const std::shared_ptr<uint64_t> total_bytes;
    std::deque<proto::DirectoryEntry> entries;  // "." and ".." have the offsets 0 and 1.
    uint64_t first_offset = 0;
    std::string last_name;
    // The name before `first_offset`.
    std::string dropped_name;
    bool is_complete = false;
  };

  // Continues the listing of an earlier daemon's handle at `offset`.
  Result<void> restore_listing(uint64_t handle, uint64_t offset);
  void record_listing(uint64_t handle, const Listing& listing, uint64_t offset, size_t size);
  Task<Result<void>> extend_listing(InodeId inode_id, Listing* listing);

  const MountContext context_;
  uint64_t next_handle_ = context_.recorder.get_handle_base() + kInternalHandle + 1;
  // Of all listings, which the handlers of requests may keep beyond this object.
  const std::shared_ptr<uint64_t> listed_bytes_ = std::make_shared<uint64_t>(0);
  // Null before the first READDIR. The handler of an interrupted request may still share one.
  std::unordered_map<uint64_t, std::shared_ptr<Listing>> listings_;
};

}  // namespace capfs::fuse
