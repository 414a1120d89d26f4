#include "fuse/queue_poller.h"

#include <poll.h>
#include <sched.h>

#include <algorithm>

namespace capfs::fuse {
namespace {

using Clock = std::chrono::steady_clock;

constexpr int kMinCoreCount = 4;
// A burst of requests survives two long waits, such as those for a server.
constexpr uint32_t kMaxScore = 4;

bool has_spare_cores() {
  cpu_set_t cores;
  // The call fails on a machine with more cores than the set has bits.
  return sched_getaffinity(0, sizeof(cores), &cores) != 0 || CPU_COUNT(&cores) >= kMinCoreCount;
}

}  // namespace

QueuePoller::QueuePoller(int descriptor, Duration max_poll_duration)
    : descriptor_(descriptor), max_poll_duration_(has_spare_cores() ? max_poll_duration : 0s) {}

bool QueuePoller::has_request() const {
  pollfd queue{.fd = descriptor_, .events = POLLIN};
  return poll(&queue, 1, /*timeout=*/0) != 0;
}

void QueuePoller::begin_wait() {
  wait_start_time_ = Clock::now();
  if (short_wait_score_ == 0) return;
  // The scheduler may have queued the caller of the last request on this core.
  while (!has_request() && Clock::now() - wait_start_time_ < max_poll_duration_) sched_yield();
}

void QueuePoller::end_wait() {
  const bool is_short = Clock::now() - wait_start_time_ < max_poll_duration_;
  short_wait_score_ = is_short ? std::min(short_wait_score_ + 1, kMaxScore) : short_wait_score_ / 2;
}

}  // namespace capfs::fuse
