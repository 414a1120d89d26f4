#pragma once

#include <chrono>

#include "base/units.h"

namespace capfs::fuse {

// Lets the thread that reads a request queue stay awake between requests that follow each other
// closely. It polls only after an idle period that polling would have covered, so a request every
// millisecond costs nothing. See journal/fuse-round-trips.md. Not thread-safe.
class QueuePoller {
 public:
  // Never polls if the process has too few cores to leave one to the caller of the request.
  QueuePoller(int descriptor, Duration max_poll_duration);

  bool has_request() const;
  // Call before the blocking read. Returns when it has a request or has polled long enough.
  void begin_wait();
  // Call after that read.
  void end_wait();

 private:
  const int descriptor_;
  const Duration max_poll_duration_;
  std::chrono::steady_clock::time_point wait_start_time_;
  // Increases with each short wait and halves with each long one.
  uint32_t short_wait_score_ = 0;
};

}  // namespace capfs::fuse
