#pragma once

// What a thread has asked io_uring to do. Each function may block.

#include <linux/io_uring.h>

#include <set>
#include <vector>

#include "base/ids.h"

namespace capfs::fuse {

// IORING_OP_READV_FIXED and IORING_OP_WRITEV_FIXED, which Debian 12's headers lack.
inline constexpr uint8_t kFixedVectorRead = 60;
inline constexpr uint8_t kFixedVectorWrite = 61;

// Compares only the inode number, so that it also holds through overlayfs.
bool refers_to_inode(uint32_t thread_id, int descriptor, InodeId inode_id);

// True if the thread reads through overlayfs, which can report the inode number of another layer.
bool is_overlay_reader(uint32_t thread_id);

// True if the unanswered READ or WRITE of the thread is a transfer of io_uring. False for a hidden
// thread.
bool is_ring_caller(uint32_t thread_id);

// Returns the reads and writes in the thread's rings that may be for the inode. An entry stays in
// its ring until the slot is reused, which can precede its transfer. A ring with
// IORING_SETUP_NO_MMAP is not found.
std::vector<io_uring_sqe> list_ring_transfers(uint32_t thread_id, InodeId inode_id);

// Returns the positions of the thread's descriptors of the inode.
std::set<uint64_t> list_descriptor_positions(uint32_t thread_id, InodeId inode_id);

}  // namespace capfs::fuse
