#include "base/thread_pool.h"

#include <pthread.h>
#include <sched.h>

#include <set>

#include "base/check.h"
#include "base/thread_start.h"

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

// All pools of the process, and the thread that repeats their failed starts. Its lock precedes
// those of the pools.
class ThreadPool::Registry {
 public:
  // Never destroyed, because its thread may run until the process exits.
  static Registry& get_instance() {
    static Registry* instance = [] {
      // A forked child lacks the thread, which may hold the lock.
      pthread_atfork(nullptr, nullptr, [] { instance = new Registry(); });
      return new Registry();
    }();
    return *instance;
  }

  void add_pool(ThreadPool* pool) {
    const std::lock_guard lock(mutex_);
    pools_.insert(pool);
  }

  // The thread ends with the last pool, so that the process can then fork.
  void remove_pool(ThreadPool* pool) {
    std::unique_lock lock(mutex_);
    pools_.erase(pool);
    if (!pools_.empty() || !retry_thread_.joinable()) return;
    std::thread thread = std::move(retry_thread_);
    retry_needed_.notify_all();
    lock.unlock();
    thread.join();
  }

  void reserve_threads() {
    const std::lock_guard lock(mutex_);
    start_retry_thread();
    for (ThreadPool* pool : pools_) pool->reserve_threads(1);
  }

  void schedule_retry() {
    const std::lock_guard lock(mutex_);
    start_retry_thread();
    needs_retry_ = true;
    retry_needed_.notify_one();
  }

 private:
  void start_retry_thread() {
    if (retry_thread_.joinable()) return;
    retry_thread_ = start_thread_without_signals([this] { repeat_failed_starts(); });
  }

  void repeat_failed_starts() {
    const auto should_stop = [this] {
      return retry_thread_.get_id() != std::this_thread::get_id();
    };
    set_thread_name("thread-starter");
    while (true) {
      std::this_thread::sleep_for(kThreadStartRetryDelay);
      std::unique_lock lock(mutex_);
      retry_needed_.wait(lock, [&] { return needs_retry_ || should_stop(); });
      if (should_stop()) return;
      needs_retry_ = false;
      for (ThreadPool* pool : pools_) needs_retry_ |= !pool->start_missing_workers();
    }
  }

  std::mutex mutex_;
  std::condition_variable retry_needed_;
  std::set<ThreadPool*> pools_;
  std::thread retry_thread_;
  bool needs_retry_ = false;
};

ThreadPool::ThreadPool(std::string name, size_t max_thread_count)
    : name_(std::move(name)), max_thread_count_(max_thread_count) {
  CAPFS_CHECK(max_thread_count > 0, "pool={} max_thread_count={}", name_, max_thread_count);
  Registry::get_instance().add_pool(this);
}

ThreadPool::~ThreadPool() {
  // A running job may wait for a queued one.
  while (!start_missing_workers()) std::this_thread::sleep_for(kThreadStartRetryDelay);
  Registry::get_instance().remove_pool(this);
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
  } else if (workers_.size() < max_thread_count_ && !is_stopping_ && !try_start_worker()) {
    ++failed_start_count_;
    pthread_sigmask(SIG_SETMASK, nullptr, &submitter_signal_mask_);
    lock.unlock();
    Registry::get_instance().schedule_retry();
  }
}

void ThreadPool::reserve_threads(size_t thread_count) {
  std::unique_lock lock(mutex_);
  while (workers_.size() < std::min(thread_count, max_thread_count_)) {
    if (try_start_worker()) continue;
    lock.unlock();
    std::this_thread::sleep_for(kThreadStartRetryDelay);
    lock.lock();
  }
}

void ThreadPool::reserve_threads_of_all_pools() { Registry::get_instance().reserve_threads(); }

bool ThreadPool::try_start_worker(std::optional<sigset_t> signal_mask) {
  Worker& worker = workers_.emplace_back();
  worker.thread = try_start_thread([this, &worker, signal_mask] {
    if (signal_mask) pthread_sigmask(SIG_SETMASK, &*signal_mask, nullptr);
    run_jobs(worker);
  });
  if (worker.thread.joinable()) return true;
  workers_.pop_back();
  return false;
}

bool ThreadPool::start_missing_workers() {
  const std::lock_guard lock(mutex_);
  failed_start_count_ =
      std::min({failed_start_count_, jobs_.size(), max_thread_count_ - workers_.size()});
  while (failed_start_count_ > 0 && try_start_worker(submitter_signal_mask_)) --failed_start_count_;
  return failed_start_count_ == 0;
}

void ThreadPool::run_jobs(Worker& worker) {
  set_thread_name(name_);
  if (getenv("X_BATCH") && (name_ == "compute" || name_ == "disk")) {
    const sched_param parameters{};
    sched_setscheduler(0, SCHED_BATCH, &parameters);
  }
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
