#include "base/thread_pool.h"

#include <pthread.h>
#include <sched.h>

#include "base/check.h"

namespace capfs {

void set_thread_name(const std::string& name) {
  constexpr size_t kMaxNameSize = 15;
  pthread_setname_np(pthread_self(), name.substr(0, kMaxNameSize).c_str());
}

unsigned count_usable_cores() {
  cpu_set_t cores;
  // The call fails on a machine with more cores than the set has bits.
  return sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : CPU_SETSIZE;
}

ThreadPool::ThreadPool(std::string name, size_t max_thread_count)
    : name_(std::move(name)), max_thread_count_(max_thread_count) {
  CAPFS_CHECK(max_thread_count > 0, "pool={} max_thread_count={}", name_, max_thread_count);
}

ThreadPool::~ThreadPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  for (Worker& worker : workers_) worker.wakeup.notify_one();
  for (Worker& worker : workers_) worker.thread.join();
}

void ThreadPool::submit(Callback job) {
  std::unique_lock lock(mutex_);
  jobs_.push_back(std::move(job));
  if (!idle_workers_.empty()) {
    Worker* worker = idle_workers_.back();
    idle_workers_.pop_back();
    worker->is_idle = false;
    lock.unlock();
    worker->wakeup.notify_one();
  } else if (workers_.size() < max_thread_count_ && !is_stopping_) {
    Worker& worker = workers_.emplace_back();
    worker.thread = std::thread([this, &worker] { run_jobs(worker); });
  }
}

void ThreadPool::run_jobs(Worker& worker) {
  set_thread_name(name_);
  std::unique_lock lock(mutex_);
  while (!jobs_.empty() || !is_stopping_) {
    if (jobs_.empty()) {
      worker.is_idle = true;
      idle_workers_.push_back(&worker);
      worker.wakeup.wait(lock, [&] { return !worker.is_idle || is_stopping_; });
      continue;
    }
    Callback job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    job();
    job = nullptr;
    lock.lock();
  }
}

}  // namespace capfs
