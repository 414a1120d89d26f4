#include "fuse/watchdog/job_thread.h"

#include <utility>

#include "base/thread_start.h"
#include "fuse/watchdog/resident_memory.h"

namespace capfs::fuse {

JobThread::JobThread(std::function<void()> job)
    : job_(std::move(job)), thread_(start_thread_with_retries([this] { run_jobs(); })) {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [this] { return !is_running_; });
}

JobThread::~JobThread() {
  std::unique_lock lock(mutex_);
  should_stop_ = true;
  lock.unlock();
  changed_.notify_all();
  thread_.join();
}

void JobThread::start_job() {
  std::unique_lock lock(mutex_);
  is_requested_ = true;
  lock.unlock();
  changed_.notify_all();
}

bool JobThread::is_idle() const { return wait_until_idle(0s); }

bool JobThread::wait_until_idle(Duration timeout) const {
  constexpr Duration kPollInterval = 5ms;
  const auto has_no_job = [this] { return !is_requested_ && !is_running_; };
  std::unique_lock lock(mutex_);
  for (; timeout > 0s && !has_no_job(); timeout -= kPollInterval) {
    changed_.wait_for(lock, kPollInterval, has_no_job);
  }
  return has_no_job();
}

void JobThread::run_jobs() {
  prefault_stack();
  std::unique_lock lock(mutex_);
  while (true) {
    is_running_ = false;
    changed_.notify_all();
    changed_.wait(lock, [this] { return is_requested_ || should_stop_; });
    if (!std::exchange(is_requested_, false)) return;
    is_running_ = true;
    lock.unlock();
    job_();
    lock.lock();
  }
}

}  // namespace capfs::fuse
