#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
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
// bounded: each submitter bounds its own outstanding jobs.
class ThreadPool {
 public:
  ThreadPool(std::string name, size_t max_thread_count);
  ThreadPool(const ThreadPool&) = delete;
  ThreadPool& operator=(const ThreadPool&) = delete;
  // Runs the queued jobs first.
  ~ThreadPool();

  void submit(Callback job);

 private:
  struct Worker {
    std::condition_variable wakeup;
    bool is_idle = false;
    std::thread thread;
  };

  void run_jobs(Worker& worker);

  const std::string name_;
  const size_t max_thread_count_;
  std::mutex mutex_;
  std::deque<Callback> jobs_;
  // The last one is woken first, because its cache and its core are the most likely to be warm.
  std::vector<Worker*> idle_workers_;
  std::deque<Worker> workers_;
  bool is_stopping_ = false;
};

}  // namespace capfs
