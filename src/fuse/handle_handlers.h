#pragma once

#include <string>
#include <unordered_set>

#include "fuse/mount_context.h"

namespace capfs::fuse {

// The life cycle of a descriptor of a regular file. The kernel's handle is the client's. Only a
// read-only descriptor of a settled file has no direct_io. A writable one has a private node, so
// that its size changes cannot race with the pages of another descriptor.
class HandleHandlers {
 public:
  explicit HandleHandlers(const MountContext& context) : context_(context) {}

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

  bool is_writable(FileHandle handle) const { return writable_handles_.contains(handle); }

 private:
  Task<Result<OpenResult>> create_and_open(Request* request, proto::CreateOperation operation,
                                           int flags);
  Task<Result<OpenResult>> open_existing(InodeId inode_id, int flags);
  // True if `file` is unlikely to change its size, which would fail a read through the page cache.
  bool is_settled(const proto::Attributes& file) const;
  Task<> make_writable(NodePointer node);
  fuse_file_info register_handle(Node& node, FileHandle handle, int flags);

  const MountContext context_;
  std::unordered_set<FileHandle> writable_handles_;
};

}  // namespace capfs::fuse
