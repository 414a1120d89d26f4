#pragma once

#include <linux/io_uring.h>

#include <optional>
#include <set>
#include <unordered_map>
#include <vector>

#include "fuse/handlers/mount_context.h"

namespace capfs::fuse {

// FUSE does not advance the offset of an io_uring transfer on a direct_io descriptor. So the
// position is wrong after a transfer at the offset -1, which this refuses. And a non-blocking
// attempt repeats the rest of a short transfer at the first offset, so none may take place. Owned
// by the event loop. See journal/bugs/kb001-io-uring-position.md.
class RingPositionGuard {
 public:
  // A direct READ or WRITE.
  struct Transfer {
    FileHandle handle = 0;
    uint64_t offset = 0;
    uint64_t size = 0;
    // The descriptor has O_APPEND, and this is a write.
    bool is_append = false;
    // It has O_NONBLOCK, with which io_uring sends no probe.
    bool is_nonblocking = false;
    bool is_write = false;
  };
  // The part of a ring's entry that determines where its transfer starts.
  struct Entry {
    auto operator<=>(const Entry&) const = default;

    uint64_t offset = 0;
    bool has_append_flag = false;
    // Unset for a vector or a buffer that the kernel selects. It splits a large transfer.
    std::optional<uint32_t> size{};
    bool is_write = false;
  };

  explicit RingPositionGuard(const MountContext& context) : context_(context) {}

  // Before each non-blocking attempt, io_uring polls for exactly POLLIN or POLLOUT. The other
  // callers of poll add more events.
  static bool is_probe(uint32_t poll_events);
  // Call for a probe of a direct_io handle, and then report that it is not ready. io_uring finally
  // passes the transfer to a blocking worker. Returns the entries if this is a submission.
  Task<std::vector<io_uring_sqe>> observe_probe(InodeId inode_id, FileHandle handle,
                                                uint32_t thread_id);
  // Fails with kNotSupported if the result of `transfer` could be wrong.
  Task<Result<void>> check_transfer(NodePointer node, Transfer transfer, uint32_t thread_id);
  void release_handle(FileHandle handle) { submitted_entries_.erase(handle); }

 private:
  // A worker sends no probe for a linked entry, through overlayfs, or on an older kernel.
  bool is_worker(uint32_t thread_id);

  const MountContext& context_;
  // For each probed handle, the entries at the time of their submission. A ring may have lost them.
  std::unordered_map<FileHandle, std::set<Entry>> submitted_entries_;
  // Threads that are no workers. They expire before the kernel can reuse an ID.
  std::set<uint32_t> plain_thread_ids_;
  TimePoint plain_thread_expiry_{};
};

}  // namespace capfs::fuse
