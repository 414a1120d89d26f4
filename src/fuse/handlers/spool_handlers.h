#pragma once

// The requests that the kernel still sends for a spooled node. They use only its spool file, whose
// changes the SpoolCopier finds later. Their caller holds the inode lock.

#include "fuse/handlers/mount_context.h"

namespace capfs::fuse {

// Applies the size and the modification time of a SETATTR. Removes a size, and the time that it
// implies, from `fields`.
HandlerTask change_spooled_attributes(const MountContext* context, const Request* request,
                                      NodePointer node, struct stat values, int* fields,
                                      bool keeps_set_id_bits);
HandlerTask allocate_spooled_range(const MountContext* context, NodePointer node,
                                   AllocateRequest allocation);
// See SpoolFile::seek_offset().
Task<Result<std::optional<uint64_t>>> seek_spooled_file(const MountContext* context,
                                                        NodePointer node, uint64_t offset,
                                                        int whence);

}  // namespace capfs::fuse
