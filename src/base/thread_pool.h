#pragma once

#include <condition_variable>
#include <csignal>
#include <deque>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "base/event_loop.h"

namespace capfs {

// Names the calling thread for debuggers and profilers. Linux keeps the first 15 bytes.
void set_thread_name(const std::string& name);

// Returns the number of cores in the affinity mask, which hardware_concurrency() ignores.
unsigned count_usable_cores();

// Runs jobs in submission order on threads that start on demand. Thread-safe. The queue is not
// bounded: each submitter bounds its own outstanding jobs. If a thread cannot start, its job stays
// queued, and the start is repeated in the background.
class ThreadPool {
 public:
  ThreadPool(std::string name, size_t max_thread_count);
  ThreadPool(const ThreadPool&) = delete;
  ThreadPool& operator=(const ThreadPool&) = delete;
  // Runs the queued jobs first.
  ~ThreadPool();

  void submit(Callback job);

  // Blocks until the pool has `thread_count` threads, which a task limit cannot take from it.
  void reserve_threads(size_t thread_count);
  // Reserves one thread in every existing pool, and the thread that repeats failed starts. The
  // pools' threads inherit the caller's signal mask.
  static void reserve_threads_of_all_pools();

 private:
  class Registry;

  struct Worker {
    std::condition_variable wakeup;
    bool is_idle = false;
    std::thread thread;
  };

  // Requires `mutex_`. Without `signal_mask`, the thread inherits the caller's.
  bool try_start_worker(std::optional<sigset_t> signal_mask = std::nullopt);
  // Returns false if a queued job still lacks its thread.
  bool start_missing_workers();
  void run_jobs(Worker& worker);

  const std::string name_;
  const size_t max_thread_count_;
  std::mutex mutex_;
  std::deque<Callback> jobs_;
  // The last one is woken first, because its cache and its core are the most likely to be warm.
  std::vector<Worker*> idle_workers_;
  std::deque<Worker> workers_;
  size_t failed_start_count_ = 0;
  sigset_t submitter_signal_mask_{};  // At the last failed start.
  bool is_stopping_ = false;
};

}  // namespace capfs
