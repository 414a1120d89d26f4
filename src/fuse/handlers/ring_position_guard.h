#pragma once

// Some kernels do not advance the offset of an io_uring transfer on a direct_io descriptor. The
// position is then wrong after the offset -1, and the rest of a short transfer is repeated at its
// first offset. See journal/bugs/kb001-io-uring-position.md.

#include "fuse/handlers/mount_context.h"

namespace capfs::fuse {

// True if the unanswered READ or WRITE of the thread is a transfer of io_uring. False for a hidden
// thread. It may block.
bool is_ring_caller(uint32_t thread_id);

// True if the io_uring fields of `transfer` are valid.
bool is_ring_entry_known(const MountContext& context,
                         const std::optional<TransferContext>& transfer);

// Fails with kNotSupported if the result of the thread's direct READ or WRITE could be wrong.
Task<Result<void>> check_ring_transfer(const MountContext* context, InodeId inode_id,
                                       uint32_t thread_id, bool has_o_direct,
                                       std::optional<TransferContext> transfer);

}  // namespace capfs::fuse
