#pragma once

#include <string>
#include <unordered_map>

#include "fuse/handlers/image_guard.h"
#include "fuse/handlers/mount_context.h"
#include "fuse/handlers/read_mode_policy.h"

namespace capfs::fuse {

// The life cycle of a descriptor of a regular file. The kernel's handle is the client's. Only a
// read-only descriptor can be without direct_io.
class HandleHandlers {
 public:
  HandleHandlers(const MountContext& context, ImageGuard& images, ReadModePolicy& read_modes)
      : context_(context), images_(images), read_modes_(read_modes) {}

  // `flags` are those of open().
  HandlerTask open_file(Request* request, NodePointer node, int flags);
  HandlerTask create_file(Request* request, NodePointer parent, std::string name, mode_t mode,
                          int flags);
  // Also releases the fcntl() locks of `lock_owner`.
  HandlerTask flush_file(Request* request, NodePointer node, FileHandle handle,
                         uint64_t lock_owner);
  HandlerTask sync_file(Request* request, NodePointer node, FileHandle handle);
  // The kernel may already have forgotten the node.
  void release_file(NodeId node_id, FileHandle handle);

  // Adds a descriptor of a crashed daemon, which the client already has.
  void restore_handle(Node& node, FileHandle handle, const HandleRecord& record);

  bool is_writable(FileHandle handle) const;
  // Resumes when no file is open. Each later open fails.
  Task<> stop_opening_files();

 private:
  struct HandleState {
    int flags = 0;
    bool is_opener_hidden = false;
    bool has_direct_io = true;
    SpoolTable::AdmissionPointer admission = nullptr;
  };

  Task<Result<OpenResult>> create_and_open(Request* request, proto::CreateOperation operation,
                                           Permissions parent, int flags);
  Task<Result<OpenResult>> open_existing(Request* request, InodeId inode_id, int flags);
  HandlerTask reply_creation(Request* request, const OpenResult* result, int flags);
  // Prepares the kernel's inode for a new descriptor. Closes the handle if it fails.
  Task<Result<fuse_file_info>> register_handle(Request* request, NodePointer node,
                                               const OpenResult* file, int flags);
  // Returns the backing file for the reply to the open of the registered `file`, or 0.
  Task<BackingId> attach_spool(const Request* request, SpoolTable::AdmissionPointer admission,
                               const OpenResult* file, int flags);
  HandleState& add_handle(Node& node, FileHandle handle, HandleState state, uint32_t opener_id);
  void count_handle(Node& node, const HandleState& handle, int increment);

  const MountContext context_;
  ImageGuard& images_;
  ReadModePolicy& read_modes_;
  bool is_opening_stopped_ = false;
  std::unordered_map<FileHandle, HandleState> handles_;
};

}  // namespace capfs::fuse
