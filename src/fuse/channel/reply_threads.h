#pragma once

#include <atomic>
#include <chrono>
#include <deque>

#include "base/mutex.h"
#include "base/thread_pool.h"

namespace capfs::fuse {

// Waking a caller takes longer than handling its cached request, and limits the event loop. So
// while requests of several callers alternate quickly, these threads poll for small replies and
// send them. No reply waits for a sleeping thread. Thread-safe. See journal/small-file-reads.md.
class ReplyThreads {
 public:
  // A thread ends after `poll_duration` without a reply. A `max_thread_count` of 0 disables them.
  ReplyThreads(size_t max_thread_count, Duration poll_duration);

  // Call for each request of an application.
  void observe_caller(uint32_t thread_id);
  // Returns false, and leaves `reply` alone, unless a thread is about to run it.
  bool try_submit(Callback& reply);

 private:
  using Clock = std::chrono::steady_clock;

  void run_thread();
  // Returns null if the thread must end. It is then no longer counted.
  Callback take_reply();

  const size_t max_thread_count_;
  const Duration poll_duration_;
  Mutex mutex_;
  uint32_t last_caller_id_ ABSL_GUARDED_BY(mutex_) = 0;
  // Each change of the caller advances this. Callers are concurrent while it is well in the future.
  Clock::time_point concurrency_time_ ABSL_GUARDED_BY(mutex_);
  size_t thread_count_ ABSL_GUARDED_BY(mutex_) = 0;
  bool is_thread_starting_ ABSL_GUARDED_BY(mutex_) = false;
  std::deque<Callback> replies_ ABSL_GUARDED_BY(mutex_);
  std::atomic<bool> has_replies_ = false;
  std::atomic<Clock::time_point> last_poll_time_;
  ThreadPool pool_;
};

}  // namespace capfs::fuse
