#pragma once

#include <functional>
#include <memory>

#include "fuse/channel/device.h"

namespace capfs::fuse {

// The kernel invalidates a range in ascending order, and sleeps at each locked page. A job that
// waits for a core can hold such a lock for longer than a lease. So while a call sleeps, other
// threads invalidate its range in smaller parts, until only the locked pages remain.
//
// Thread-safe. It allocates memory only for threads beyond the reserved ones, and no call waits for
// that. A thread that sleeps in the kernel outlives the object.
class InvalidationSplitter {
 public:
  // Returns once the kernel has removed the pages of `range`.
  using RangeInvalidator = std::function<void(NodeId node_id, PageRange range)>;

  // `run_queued_calls` makes the calls that wait for the thread of a sleeping one. Returns once the
  // stacks of the reserved threads are resident.
  InvalidationSplitter(RangeInvalidator invalidate_range, std::function<void()> run_queued_calls,
                       size_t reserved_thread_count);
  InvalidationSplitter(const InvalidationSplitter&) = delete;
  InvalidationSplitter& operator=(const InvalidationSplitter&) = delete;
  ~InvalidationSplitter();

  // Returns when the whole of `range` is invalid. The calls for its parts may return later.
  void invalidate_pages(NodeId node_id, PageRange range);
  // Starts no further part of the running calls that overlap `range`.
  void abandon_calls(NodeId node_id, PageRange range);
  // Has one more thread call `run_queued_calls`.
  void start_queued_calls();
  // True if none of this object's threads has a job.
  bool is_idle() const;
  // True if its jobs need more threads than it has started, or than `max_thread_count`.
  bool lacks_threads(size_t max_thread_count) const;

 private:
  struct State;

  const std::shared_ptr<State> state_;
};

}  // namespace capfs::fuse
