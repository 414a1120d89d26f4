#pragma once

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
  // As HandshakeAdmission::has_backlog().
  bool has_backlog();

 private:
  Callback take_step();

  const int niceness_;
  Mutex mutex_;
  HandshakeAdmission admission_ ABSL_GUARDED_BY(mutex_);
  std::deque<Callback> first_steps_ ABSL_GUARDED_BY(mutex_);
  std::deque<Callback> later_steps_ ABSL_GUARDED_BY(mutex_);
  ThreadPool pool_;
};

}  // namespace capfs
