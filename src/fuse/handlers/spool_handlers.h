#pragma once

// The requests that the kernel still sends for a spooled node. They use only its spool file, whose
// changes the SpoolCopier finds later. The caller of a change holds the inode lock.

#include "fuse/handlers/mount_context.h"

namespace capfs::fuse {

// Applies the size and the modification time of a SETATTR. Removes a size, and the time that it
// implies, from `fields`.
HandlerTask change_spooled_attributes(const MountContext* context, const Request* request,
                                      NodePointer node, struct stat values, int* fields,
                                      bool keeps_set_id_bits);
HandlerTask allocate_spooled_range(const MountContext* context, NodePointer node,
                                   AllocateRequest allocation);
// Call before a change that a later write would undo: the SpoolCopier then writes only bytes that
// have changed since. Fails with kBusy if another mount has the spool file.
HandlerTask finish_spooled_writes(const MountContext* context, NodePointer node);
// For an O_DIRECT descriptor, whose reads the spool's file system would require to be aligned.
Task<Result<ReadResult>> read_spooled_range(const MountContext* context, NodePointer node,
                                            uint64_t offset, uint64_t size);
// See SpoolFile::seek_offset().
Task<Result<std::optional<uint64_t>>> seek_spooled_file(const MountContext* context,
                                                        NodePointer node, uint64_t offset,
                                                        int whence);

}  // namespace capfs::fuse
