#pragma once

#include <vector>

#include "base/event_loop.h"

namespace capfs {

// A woken worker often preempts the thread that wakes it. While this object exists, the work that
// its thread offloads starts only at the destructor, so that a reply can precede it. The thread must
// not wait for that work meanwhile.
class DeferredWakeups {
 public:
  DeferredWakeups() { current = this; }
  DeferredWakeups(const DeferredWakeups&) = delete;
  DeferredWakeups& operator=(const DeferredWakeups&) = delete;
  ~DeferredWakeups() {
    current = nullptr;
    for (Callback& wakeup : wakeups_) wakeup();
  }

  // Runs `wakeup` at once unless the calling thread has such an object.
  static void run_or_defer(Callback wakeup) {
    if (current == nullptr) return wakeup();
    current->wakeups_.push_back(std::move(wakeup));
  }

 private:
  static inline thread_local DeferredWakeups* current = nullptr;

  std::vector<Callback> wakeups_;
};

}  // namespace capfs
