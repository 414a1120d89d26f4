#pragma once

// Keeps a file from being executed on one client and open for writing on another. See
// docs/protocol/write-once.md.

#include "client/inode_table.h"
#include "client/kernel_cache.h"

namespace capfs {

// Returns the subset of kHandleBits that describes the open handles.
CapabilityBits get_handle_bits(const CachedInode& inode);

// Tests whether a writable handle of a file with `mode` needs the exclusive bits once. Their grant
// fails if another client runs the file, and their release declares kOpenWriter.
bool must_exclude_executions(const CachedInode& inode, uint32_t mode);

// Resumes with the shared bits, once no other client has a writable handle. Fails with
// kProgramRunning if one keeps its handle. The caller counts its own handle before it suspends.
Task<Result<void>> exclude_open_writers(InodePointer inode, OperationProtection* protection);

// Both give the kernel time to close the handles that its processes no longer have.
Task<bool> is_program_running(EventLoop* loop, InodePointer inode);
Task<> wait_for_writer_close(EventLoop* loop, KernelCache* kernel_cache, InodePointer inode);

}  // namespace capfs
