#pragma once

#include <sched.h>

#include <atomic>
#include <functional>
#include <list>
#include <string>
#include <thread>

#include "base/units.h"

namespace capfs {

// Threads that repeat an operation until the object is destroyed.
class StressThreads {
 public:
  using Operation = std::function<void()>;

  ~StressThreads() { is_stopping_ = true; }

  void add_thread(Operation operation);
  // The thread has the lowest priority, and shares its core with one that preempts it every few
  // microseconds for up to 2 ms. That widens each window between two steps in the kernel.
  void add_starved_thread(Operation operation);
  // Gives a thread of any process the priority and the core of the last starved thread.
  void starve_thread(pid_t thread_id) const;
  void starve_threads(pid_t process_id, const std::string& thread_name) const;
  // Runs `operation` on the calling thread, while the last starved thread's core is fully occupied
  // for up to `max_duration`.
  void run_during_starvation(const Operation& operation, Duration max_duration = 100ms) const;

  // Repeats `step` on the calling thread for a few seconds, and until each thread has repeated its
  // operation. Ends early if the test has failed.
  void run_steps(const Operation& step);

 private:
  void start_thread(Operation setup, Operation operation);

  std::atomic<bool> is_stopping_ = false;
  std::atomic<size_t> slow_thread_count_ = 0;
  cpu_set_t last_starved_core_{};
  std::list<std::jthread> threads_;
};

// Returns one of the permitted cores. `index` wraps around.
cpu_set_t select_core(uint64_t index);
// Returns a value in [0, bound).
uint64_t generate_random(uint64_t bound);

}  // namespace capfs
