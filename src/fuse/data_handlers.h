#pragma once

#include "fuse/mount_context.h"

namespace capfs::fuse {

// Exclusive for a write, and for a page READ on a writable node. Shared for other page READs. A
// holder may wait for the client and for invalidations, and neither of those takes the lock.
// Also waits while another node of the file guards a PendingHole.
Task<Semaphore::Permit> lock_access(EventLoop* loop, NodePointer node, bool is_exclusive);

struct WriteOptions {
  bool should_sync = false;
  bool should_clear_privileges = false;
};

// READ and WRITE. Among the nodes of a file, either one writable node has pages or any number of
// read-only nodes have, and a write invalidates them first.
class DataHandlers {
 public:
  explicit DataHandlers(const MountContext& context) : context_(context) {}

  // For read() and its relatives. The kernel keeps nothing.
  HandlerTask read_direct(Request* request, NodePointer node, ReadRequest read);
  // For mappings, splice() and the descriptors of settled files.
  HandlerTask read_pages(Request* request, NodePointer node, ReadRequest read);
  HandlerTask write_direct(Request* request, NodePointer node, WriteRequest write,
                           WriteOptions options);
  // For dirty mapped pages. An invalidation waits for it, so it waits for no lock.
  HandlerTask write_pages(Request* request, NodePointer node, WriteRequest write);
  // `mode` is that of fallocate(), and `whence` is SEEK_DATA or SEEK_HOLE.
  HandlerTask allocate_range(Request* request, NodePointer node, FileHandle handle, int mode,
                             off_t offset, off_t size);
  HandlerTask seek_file(Request* request, NodePointer node, FileHandle handle, off_t offset,
                        int whence);

 private:
  Task<Result<void>> clear_privileges(InodeId inode_id);
  Task<Result<void>> write_exclusively(Request* request, NodePointer node, WriteRequest write);
  // Returns false if the kernel may still zero the hole that is pending at the call.
  Task<bool> wait_for_hole_zeroing(NodePointer node);
  void reply_data(Request& request, std::vector<Buffer> parts) const;

  const MountContext context_;
};

}  // namespace capfs::fuse
