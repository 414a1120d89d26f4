#pragma once

// Where in its caller's memory the kernel will store the reply to a direct READ. Each function may
// block, also on a page fault in this mount.

#include <linux/io_uring.h>
#include <sys/types.h>

#include <optional>
#include <string_view>
#include <vector>

#include "base/ids.h"

namespace capfs::fuse {

// A part of a read's buffer that lies in a shared writable mapping of a file.
struct MappedBuffer {
  bool operator==(const MappedBuffer&) const = default;

  uint64_t address = 0;
  uint64_t size = 0;
  // Of the part's first byte, in the call's buffer or the reply.
  uint64_t reply_offset = 0;
  dev_t device_number = 0;
  uint64_t inode_number = 0;
};

struct ReadDestination {
  std::vector<MappedBuffer> mapped_buffers;
  // False for AIO and io_uring, whose buffers may belong to another of the caller's reads, and
  // if the call's descriptor has been closed or replaced.
  bool is_exact = true;
  // The rest is set if `is_exact`. The kernel splits a large call into several requests.
  uint64_t call_size = 0;
  std::optional<uint64_t> call_offset{};
  // `call_offset` is from a descriptor, which another thread may have replaced.
  bool uses_position = false;
};

// For the thread's unanswered READ of `inode_id` at `offset`. Returns the parts of its whole call.
// Finds nothing for a hidden thread, and before Linux 6.11.
ReadDestination find_read_destination(uint32_t thread_id, InodeId inode_id, uint64_t offset);

bool is_still_mapped(uint32_t thread_id, const MappedBuffer& buffer);

// For the reads among the thread's `entries`. `reply_offset` is the offset in the source file.
std::vector<MappedBuffer> find_ring_buffers(uint32_t thread_id,
                                            const std::vector<io_uring_sqe>& entries);

// Stores `data` at the thread's `address`, and returns the size of the prefix that is still there
// afterwards. Those bytes are in a dirty page of the mapped file, or have been written back.
size_t store_in_mapping(uint32_t thread_id, uint64_t address, std::string_view data);

}  // namespace capfs::fuse
