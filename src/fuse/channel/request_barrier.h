#pragma once

#include <array>
#include <atomic>

#include "base/async.h"
#include "fuse/channel/device.h"

namespace capfs::fuse {

// Waits until the requests in the kernel's queue have reached the event loop. The queue is FIFO,
// but several threads read it. Thread-safe.
class RequestBarrier {
 public:
  // A request thread has one from before it reads a message until it has processed that.
  class ReadScope {
   public:
    explicit ReadScope(RequestBarrier& barrier) : count_(barrier.scope_counts_[barrier.phase_]) {
      ++count_;
    }
    ReadScope(const ReadScope&) = delete;
    ReadScope& operator=(const ReadScope&) = delete;
    ~ReadScope() { --count_; }

   private:
    std::atomic<uint32_t>& count_;
  };

  // Call for each FUSE_NOTIFY_REPLY.
  void observe_marker(uint64_t marker_id);

  // Resumes when `loop` has run what the request threads have dispatched for the requests of the
  // regular file `node_id` that were queued before this call.
  Task<> wait_for_queued_requests(EventLoop* loop, int device, NodeId node_id);

 private:
  // The index in `scope_counts_` for new scopes.
  std::atomic<size_t> phase_ = 0;
  std::array<std::atomic<uint32_t>, 2> scope_counts_{};
  std::atomic<uint64_t> last_queued_marker_id_ = 0;
  std::atomic<uint64_t> last_received_marker_id_ = 0;
};

}  // namespace capfs::fuse
