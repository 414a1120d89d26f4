#pragma once

#include <fcntl.h>

#include <unordered_map>
#include <unordered_set>

#include "fuse/caller/read_destination.h"
#include "fuse/handlers/mount_context.h"

namespace capfs::fuse {

// The kernel pins the destination pages of a direct READ before it sends the request, and copies
// the reply into them even if an invalidation has removed them from their file. So if they belong
// to a shared mapping of a capfs file, the daemon stores the bytes there first. Owned by the event
// loop. See journal/bugs/kb045-read-into-mapping.md.
class MappedBufferWriter {
 public:
  // Each O_RDWR descriptor of an earlier daemon counts as mapped.
  explicit MappedBufferWriter(const MountContext& context);

  // Call before a page READ of a writable node is answered.
  void track_node(NodeId node_id);
  // Call after a handle of the node has been released.
  void observe_release(NodeId node_id, FileHandle handle);
  // Call when the direct `read` of `inode_id` arrives. Returns the parts of its buffer that need
  // a store. Fails with kNotSupported if it may have such a part at an unknown address.
  Task<Result<std::vector<MappedBuffer>>> find_buffers(fuse_in_header caller, InodeId inode_id,
                                                       ReadRequest read,
                                                       std::optional<TransferContext> transfer);
  // Call with those `buffers` before the READ is answered with `parts`.
  Task<Result<void>> store_reply(Request* request, std::vector<MappedBuffer> buffers,
                                 const std::vector<Buffer>* parts);

 private:
  Result<void> record_read(const fuse_in_header& caller, const ReadRequest& read,
                           std::optional<DirectReadCall> call);
  dev_t get_device_number() const { return context_.connection.get_mount().get_device_number(); }
  void update_announcement() const;
  // Without `device_number`, true if any other mount has an announcement.
  bool has_announcement(std::optional<dev_t> device_number) const;
  bool is_in_capfs_file(const MappedBuffer& buffer, bool is_exact) const;
  Result<std::vector<MappedBuffer>> refuse_read(InodeId inode_id) const;
  // Returns the parts of `destination` that the kernel has pinned for `read`.
  Result<std::vector<MappedBuffer>> select_pinned_buffers(ReadDestination destination,
                                                          InodeId inode_id, const ReadRequest& read,
                                                          const TransferContext& transfer) const;

  const MountContext& context_;
  Counter& inspection_counter_;
  // A daemon with `mapped_nodes_` announces that to the machine's other daemons: it locks the
  // byte of this file whose offset is its device number.
  const FileDescriptor announcements_{open("/dev/fuse", O_RDONLY | O_CLOEXEC)};
  // A pin can outlast the invalidation of its page, but not the mapping's descriptor.
  std::unordered_set<NodeId> mapped_nodes_;
  // By handle and thread.
  std::unordered_map<FileHandle, std::unordered_map<uint32_t, PreviousRead>> previous_reads_;
};

}  // namespace capfs::fuse
