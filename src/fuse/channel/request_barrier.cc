#include "fuse/channel/request_barrier.h"

namespace capfs::fuse {
namespace {

constexpr Duration kPollInterval = 100us;

}  // namespace

void RequestBarrier::observe_marker(uint64_t marker_id) {
  uint64_t previous_id = last_received_marker_id_;
  while (previous_id < marker_id &&
         !last_received_marker_id_.compare_exchange_weak(previous_id, marker_id)) {
  }
}

Task<> RequestBarrier::wait_for_queued_requests(EventLoop* loop, int device, NodeId node_id) {
  // The lowest bit of a request's number denotes an interrupt.
  const uint64_t marker_id = last_queued_marker_id_ += 2;
  // A busy queue may never become empty. The kernel refuses the marker if it has evicted the node,
  // which follows the replies to all requests for it.
  if (has_queued_request(device) && queue_marker(device, node_id, marker_id)) {
    while (last_received_marker_id_ < marker_id && has_queued_request(device)) {
      co_await sleep_for(*loop, kPollInterval);
    }
  }
  for (size_t index = 0; index < scope_counts_.size(); ++index) {
    while (scope_counts_[index] > 0) {
      phase_ = 1 - index;
      co_await sleep_for(*loop, kPollInterval);
    }
  }
  co_await yield_to_loop(*loop);
}

}  // namespace capfs::fuse
