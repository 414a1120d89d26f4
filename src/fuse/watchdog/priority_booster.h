#pragma once

#include <sys/types.h>

#include <atomic>
#include <functional>
#include <map>
#include <thread>

#include "base/units.h"

namespace capfs::fuse {

// Gives the threads of another process a real-time policy while `is_needed` returns true. No CPU
// weight, CPU quota or idle policy then delays them, but a stopped or frozen process stays so.
// Does nothing without the permission for that policy.
class PriorityBooster {
 public:
  // Calls `is_needed` every `poll_interval`, on its own thread.
  PriorityBooster(pid_t process_id, Duration poll_interval, std::function<bool()> is_needed);
  ~PriorityBooster();

 private:
  void run_polls(Duration poll_interval, const std::function<bool()>& is_needed);
  void boost_threads();
  void restore_threads();
  bool has_thread(pid_t thread_id) const;

  const pid_t process_id_;
  std::map<pid_t, int> previous_policies_;
  std::atomic<bool> should_stop_ = false;
  std::thread thread_;
};

}  // namespace capfs::fuse
