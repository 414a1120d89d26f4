#pragma once

// Where in its caller's memory the kernel will store the reply to a direct READ. Each function may
// block, also on a page fault in this mount.

#include <sys/types.h>

#include <optional>
#include <string>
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
  // Of the part's first byte, in the mapped file.
  uint64_t file_offset = 0;
};

struct MemoryRange {
  uint64_t address = 0;
  uint64_t size = 0;
};

// A read() or one of its variants, which the kernel may split into several requests. Another
// thread can change its iovec array and its descriptor, so only its first inspection reads them.
struct DirectReadCall {
  // True if the first `size` bytes of `buffers` can take a whole request.
  bool can_fill_request(uint64_t size) const;

  // The thread's `syscr`, which grows when the call returns. Empty without I/O accounting.
  std::string read_count;
  std::vector<MemoryRange> buffers{};
  bool is_vectored = false;
  uint64_t first_offset = 0;
  // `first_offset` is that of the first inspected request, and another may have preceded it.
  bool may_have_earlier_request = false;
  // An earlier daemon may have inspected that one.
  bool may_have_inherited_request = false;
};

// A thread's last direct READ of a handle.
struct PreviousRead {
  uint64_t end_offset = 0;
  // Unset if the request was not inspected.
  std::optional<DirectReadCall> call{};
  // An earlier daemon may have answered such a request.
  bool is_assumed = false;
};

struct ReadDestination {
  std::vector<MappedBuffer> mapped_buffers;
  // False for AIO and io_uring, whose buffers may belong to another of the caller's reads, and
  // if the call's descriptor has been closed or replaced.
  bool is_exact = true;
  // Unset for AIO and io_uring.
  std::optional<DirectReadCall> call{};
};

// For the thread's unanswered READ of `inode_id` at `offset`. Returns the parts of its whole call.
// Finds nothing for a hidden thread, and before Linux 6.11.
ReadDestination find_read_destination(uint32_t thread_id, InodeId inode_id, uint64_t offset,
                                      const std::optional<PreviousRead>& previous);

// True if each byte of `buffer` still maps the same byte of its file.
bool has_same_mapping(uint32_t thread_id, const MappedBuffer& buffer);

// Faults the pages of `buffer` in.
void populate_mapping(uint32_t thread_id, const MappedBuffer& buffer);

// Stores `data` at the thread's `address`, and returns the size of the prefix that is still there
// afterwards. Those bytes are in a dirty page of the mapped file, or have been written back.
size_t store_in_mapping(uint32_t thread_id, uint64_t address, std::string_view data);

}  // namespace capfs::fuse
