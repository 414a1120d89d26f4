#pragma once

#include "fuse/handlers/image_guard.h"
#include "fuse/handlers/mapped_buffer_writer.h"
#include "fuse/handlers/mount_context.h"
#include "fuse/handlers/mount_drainer.h"
#include "fuse/handlers/read_mode_policy.h"

namespace capfs::fuse {

// Exclusive for a write, and shared for a page READ. A holder may wait for the client and for
// invalidations, and neither of those takes the lock.
Task<Semaphore::Permit> lock_access(EventLoop* loop, NodePointer node, bool is_exclusive);

struct WriteOptions {
  bool should_sync = false;
  bool should_clear_privileges = false;
  bool has_o_direct = false;
};

// READ and WRITE. A write bypasses the page cache, and first invalidates the pages that it changes.
class DataHandlers {
 public:
  DataHandlers(const MountContext& context, ImageGuard& images, ReadModePolicy& read_modes,
               MountDrainer& drainer)
      : context_(context), images_(images), read_modes_(read_modes), drainer_(drainer) {}

  // For read() and its relatives. The kernel keeps nothing.
  HandlerTask read_direct(Request* request, NodePointer node, ReadRequest read, bool has_o_direct);
  // For mappings, splice() and descriptors without direct_io.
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
  // Call after HandleHandlers::release_file().
  void release_handle(NodeId node_id, FileHandle handle);

 private:
  HandlerTask write_exclusively(Request* request, NodePointer node, WriteRequest write,
                                bool should_sync, std::optional<TransferContext> transfer);
  // See SystemNodeKernel::schedule_position_update().
  Task<bool> schedule_position_update(NodePointer node, FileHandle handle, uint32_t thread_id,
                                      bool needs_suspension, int descriptor);
  // Keeps `token` until the reply is sent.
  void reply_data(Request& request, std::vector<Buffer> parts,
                  std::shared_ptr<void> token = nullptr) const;

  const MountContext context_;
  ImageGuard& images_;
  ReadModePolicy& read_modes_;
  MountDrainer& drainer_;
  MappedBufferWriter mapped_buffers_{context_};
  std::unordered_map<FileHandle, std::shared_ptr<AppendPosition>> append_positions_;
};

}  // namespace capfs::fuse
