#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

#include "base/units.h"

namespace capfs::fuse {

// A thread that runs one fixed job on request. Unlike a ThreadPool, it allocates no memory after
// its construction. Thread-safe.
class JobThread {
 public:
  // Returns once the thread's stack is resident.
  explicit JobThread(std::function<void()> job);
  // Waits for the job.
  ~JobThread();

  // If the job is running, it runs once more afterwards.
  void start_job();
  bool is_idle() const;
  // Returns is_idle(). A pause of the whole process does not count toward `timeout`.
  bool wait_until_idle(Duration timeout) const;

 private:
  void run_jobs();

  const std::function<void()> job_;
  mutable std::mutex mutex_;
  mutable std::condition_variable changed_;
  bool is_requested_ = false;
  bool is_running_ = true;
  bool should_stop_ = false;
  std::thread thread_;
};

}  // namespace capfs::fuse
