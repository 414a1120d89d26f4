#pragma once

// FUSE passthrough, which Debian 12's headers and libfuse 3.14 lack. The kernel executes the reads,
// writes and mappings of such a descriptor on a backing file, without a request. While an inode has
// one, the kernel fails each open of it that does not name the same backing file.

#include "base/result.h"
#include "fuse/channel/request.h"

namespace capfs::fuse {

// Positive for a registered backing file.
using BackingId = int32_t;

// Changes the reply to FUSE_INIT. The kernel then counts the mount as a stacked file system.
void request_passthrough(fuse_init_out& reply);

// Requires CAP_SYS_ADMIN, and a `descriptor` that is not on a stacked file system like overlayfs.
Result<BackingId> register_backing_file(int device, int descriptor);
void unregister_backing_file(int device, BackingId backing_id);

// As fuse_reply_open() and fuse_reply_create(), with passthrough unless `backing_id` is 0. Return
// true if the kernel has taken the reply.
bool reply_open(Request& request, const fuse_file_info& file, BackingId backing_id);
bool reply_create(Request& request, const fuse_entry_param& entry, const fuse_file_info& file,
                  BackingId backing_id);

}  // namespace capfs::fuse
