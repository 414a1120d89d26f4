#pragma once

#include <atomic>
#include <deque>

#include "base/mutex.h"
#include "base/thread_pool.h"
#include "rpc/handshake_admission.h"

namespace capfs {

// Runs the public-key work of handshakes outside the network threads. A step of a handshake in
// progress precedes every first step, so overload delays new handshakes and wastes no work. See
// journal/connection-storms.md. Thread-safe.
class HandshakeQueue {
 public:
  HandshakeQueue(std::string name, size_t thread_count, int niceness)
      : niceness_(niceness), pool_(std::move(name), thread_count) {}

  // Submits the first step of an incoming handshake, or returns the delay until `host` should
  // retry.
  std::optional<Duration> admit_step(const std::string& host, Callback step);
  void submit_step(bool is_first, Callback step);
  // See HandshakeAdmission::Backlog. Takes no lock, which a thread of low priority could hold.
  bool has_backlog() const;

 private:
  Callback take_step();
  void publish_backlog() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const int niceness_;
  Mutex mutex_;
  HandshakeAdmission admission_ ABSL_GUARDED_BY(mutex_);
  std::deque<Callback> first_steps_ ABSL_GUARDED_BY(mutex_);
  std::deque<Callback> later_steps_ ABSL_GUARDED_BY(mutex_);
  std::atomic<TimePoint> deferral_end_time_ = TimePoint::min();
  std::atomic<TimePoint> overdue_time_ = TimePoint::max();
  ThreadPool pool_;
};

}  // namespace capfs
