#pragma once

// Keeps the kernel from reporting a false end of file. See journal/end-of-file.md.

#include "fuse/caller/read_call.h"
#include "fuse/handlers/mount_context.h"

namespace capfs::fuse {

// See ReadGate::Admission.
Task<Result<void>> admit_gated_read(const MountContext* context, InodeId inode_id, ReadCall call);

// Call for a GETATTR with a handle, which is the only request of a read() through the page cache
// that starts past i_size. Fails if that read may have lost a write.
Task<Result<void>> admit_cached_read(EventLoop* loop, const proto::Attributes* file,
                                     uint32_t thread_id);

}  // namespace capfs::fuse
