#pragma once

#include <algorithm>

#include "base/event_loop.h"

namespace capfs {

// Returns a uniformly distributed duration in [0, `max_duration`].
inline Duration generate_jitter(EventLoop& loop, Duration max_duration) {
  return Duration(loop.generate_random() % (max_duration.count() + 1));
}

// Retry delays that double from `min_delay` to `max_delay`. Each is shortened by a random part of
// up to a half, so that clients that failed together do not retry together.
class Backoff {
 public:
  Backoff(EventLoop& loop, Duration min_delay, Duration max_delay)
      : loop_(loop), min_delay_(min_delay), max_delay_(std::max(min_delay, max_delay)) {}

  Duration take_delay() {
    const Duration delay = delay_ - generate_jitter(loop_, delay_ / 2);
    delay_ = std::min(2 * delay_, max_delay_);
    return delay;
  }
  void reset_delay() { delay_ = min_delay_; }

 private:
  EventLoop& loop_;
  Duration min_delay_;
  Duration max_delay_;
  Duration delay_ = min_delay_;
};

}  // namespace capfs
