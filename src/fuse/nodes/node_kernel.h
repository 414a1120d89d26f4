#pragma once

#include <atomic>
#include <memory>

#include "base/event_loop.h"
#include "base/ids.h"
#include "base/result.h"
#include "base/task.h"
#include "fuse/nodes/node_state.h"

namespace capfs::fuse {

// Holds a node's inode lock in the kernel until it is destroyed. Null if it could not be taken.
using InodeLock = std::shared_ptr<void>;

struct KernelAttributes {
  bool operator==(const KernelAttributes&) const = default;

  uint64_t size = 0;  // i_size.
  Permissions permissions;
};

// The thread of an invalidation call. 0 until the call has started.
using InvalidationThread = std::shared_ptr<std::atomic<uint32_t>>;

// Why an invalidation call for one page waits for that page's WRITE.
enum class PageWait : uint8_t { kNone, kHoldsLock, kAwaitsLock };

// What the daemon can do to the kernel's inode of a regular file. For use on the event loop, which
// no method blocks. A callback runs later, on that loop.
class NodeKernel {
 public:
  virtual ~NodeKernel() = default;

  // See invalidate_node_attributes().
  virtual void invalidate_attributes(NodeId node_id) = 0;
  // Writes the dirty pages of `range` back and removes all of them. It waits for each locked page,
  // but not for a reader that has a reference to one.
  virtual InvalidationThread invalidate_pages(NodeId node_id, PageRange range,
                                              Callback on_return) = 0;
  // Without CAP_SYS_ADMIN, kAwaitsLock also stands for kHoldsLock.
  virtual Task<PageWait> inspect_invalidation(NodeId node_id, PageRange page,
                                              InvalidationThread thread) = 0;
  // An invalidation would write each dirty page with its own synchronous request.
  virtual Task<> start_write_back(NodeId node_id) = 0;
  // Evicts from `offset` on, and starts the write-back. Skips the pages that are dirty, mapped,
  // locked or pinned.
  virtual Task<> evict_clean_pages(NodeId node_id, uint64_t offset) = 0;
  // Call after invalidate_pages(). Resumes when each WRITE of the pages in `ranges` is answered.
  // Before Linux 6.16, a page is clean and removable as soon as it has been copied for its WRITE.
  virtual Task<> wait_for_write_back(NodeId node_id, RangeSet ranges) = 0;
  // True if wait_for_write_back() would block. Such a page is not dirty for has_dirty_pages().
  virtual Task<bool> has_copied_pages(NodeId node_id, RangeSet ranges) = 0;
  // Also true while a page is being written back.
  virtual Task<bool> has_dirty_pages(NodeId node_id, PageRange range) = 0;
  // Resumes when each thread that has unmapped a page has also flushed the TLBs. An invalidation
  // skips such a page. The node must have no dirty page: munmap() would wait for its write-back
  // while it holds the lock of the daemon's address space.
  virtual Task<> wait_for_unmapping(NodeId node_id) = 0;
  // Resumes when each reader that has taken a page of the file has also loaded the size. See
  // ReaderBarrier.
  virtual Task<> wait_for_readers(InodeId inode_id) = 0;
  // Resumes when the admission has started for each hidden copy_file_range() that has loaded
  // i_size, unless its thread stays preempted before the read gate.
  virtual Task<> wait_for_hidden_copies() = 0;

  // Fails with kStaleInode if the kernel has no inode for the node.
  virtual Task<Result<KernelAttributes>> get_attributes(NodeId node_id) = 0;
  // Resumes when i_size is at least `size`. No page changes.
  virtual Task<> raise_size(NodeId node_id, uint64_t size) = 0;
  // Resumes when the inode has `attributes`, or the kernel has refused them. Until `on_return`, the
  // kernel may still zero and remove the pages past a new size. It waits for each locked page of
  // the node.
  virtual Task<> install_attributes(NodeId node_id, KernelAttributes attributes,
                                    Callback on_return) = 0;

  // A write, a SETATTR and an fallocate() hold the lock until the kernel has applied their reply.
  virtual void lock_inode(NodeId node_id, absl::AnyInvocable<void(InodeLock)> on_locked) = 0;
  // True if the thread sleeps or has exited. A thread does not sleep between the reply to a write
  // or a SETATTR and its change to i_size. False if the thread is not visible.
  virtual bool is_caller_asleep(uint32_t thread_id) = 0;
  // False if the thread has certainly returned from a write whose request is answered.
  virtual Task<bool> may_continue_write(uint32_t thread_id) = 0;
  // While the gate is closed, each read waits for the daemon before it loads i_size.
  virtual Task<Result<void>> set_read_gate(NodeId node_id, bool is_closed) = 0;
  // Frees an open gate, which keeps the inode in the kernel. The node must have no reader.
  virtual Task<> remove_read_gate(NodeId node_id) = 0;
};

}  // namespace capfs::fuse
