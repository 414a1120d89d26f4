#pragma once

#include <map>
#include <set>
#include <unordered_map>

#include "fuse/handlers/mount_context.h"
#include "fuse/tracing/attachment_scanner.h"

namespace capfs::fuse {

// Recognizes the handles of loop devices and file-backed mounts, and pins their version: the file
// system above such an *image handle* has caches that no revoke reaches. Each change by another
// client makes it ask the kernel for its attachments. It also inspects the callers of an
// attachment, because an image handle is read and written differently, and the kernel may refuse
// the scan. See journal/bugs/kb016-mounted-image-mixes-versions.md.
class ImageGuard {
 public:
  explicit ImageGuard(const MountContext& context);
  ImageGuard(const ImageGuard&) = delete;
  ImageGuard& operator=(const ImageGuard&) = delete;
  ~ImageGuard();

  // `flags` are those of open().
  void add_handle(const Node& node, FileHandle handle, int flags, bool has_direct_io,
                  uint32_t opener_id);
  void remove_handle(NodeId node_id, FileHandle handle);

  // Call after add_handle(), before the reply to OPEN. Returns true for a file-backed mount, whose
  // handle needs direct_io.
  Task<bool> inspect_open(NodePointer node, FileHandle handle, const fuse_in_header* caller,
                          uint64_t file_size);
  // Call before the reply to STATFS, which the loop driver sends for its new backing file.
  Task<> inspect_statfs(NodePointer node, uint32_t thread_id);
  // True if `parts`, the bytes of a file from `offset` on, include the superblock of EROFS.
  static bool has_erofs_superblock(uint64_t offset, const std::vector<Buffer>& parts);
  // Call before such bytes are the reply to a READ of `thread_id` through `handle`.
  Task<> inspect_superblock_read(NodePointer node, FileHandle handle, uint32_t thread_id);

  // Some kernels read the metadata of EROFS from the page cache even through a handle with
  // direct_io.
  void pin_version(NodeId node_id, FileHandle handle, bool is_file_backed_mount);

  // Fails while an image handle of an outdated version could read the node's pages without a
  // request.
  Result<void> check_page_fill(NodeId node_id) const;
  // Fails for a loop device whose write-back could deadlock the daemon; see memory_reclaim.h.
  Result<void> check_write(FileHandle handle) const;

 private:
  struct HandleState {
    int flags = 0;
    uint32_t opener_id = 0;
    bool has_direct_io = true;
    bool is_pinned = false;
  };
  using NodeHandles = std::map<FileHandle, HandleState>;

  // See Client::set_version_observer().
  void observe_version(InodeId inode_id, bool is_external);
  void pin_attachments(const Node& node);
  // Returns a copy, which outlasts a suspension.
  NodeHandles list_handles(NodeId node_id) const;

  const MountContext context_;
  AttachmentScanner scanner_;
  std::unordered_map<NodeId, NodeHandles> handles_;
  // The image handles that read the page cache.
  std::set<std::pair<NodeId, FileHandle>> page_readers_;
  std::map<FileHandle, Error> write_refusals_;
};

}  // namespace capfs::fuse
