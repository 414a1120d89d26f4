#pragma once

#include <memory>
#include <string>

#include "base/event_loop.h"
#include "base/thread_pool.h"

namespace capfs {

// The threads behind EventLoop::offload(). The loops of one process share one instance.
class WorkerPools {
 public:
  // A `compute_thread_count` of 0 means one thread for each core.
  explicit WorkerPools(size_t compute_thread_count = 0, size_t disk_thread_count = 32);

  ThreadPool& get_pool(WorkKind kind) {
    return kind == WorkKind::kCompute ? compute_pool_ : disk_pool_;
  }

 private:
  ThreadPool compute_pool_;
  ThreadPool disk_pool_;
};

// The event loop of a real process. Construct it, construct the objects that use it, start() it,
// and stop() it before those objects are destroyed. Callbacks run on the loop's own thread, or on
// the thread that called dispatch() or finished offloaded work while the loop was idle. Every
// method is thread-safe.
class SystemEventLoop final : public EventLoop {
 public:
  // `name` is the name of the loop's thread.
  explicit SystemEventLoop(std::shared_ptr<WorkerPools> pools = std::make_shared<WorkerPools>(),
                           std::string name = "loop");
  SystemEventLoop(const SystemEventLoop&) = delete;
  SystemEventLoop& operator=(const SystemEventLoop&) = delete;
  // Calls stop().
  ~SystemEventLoop() override;

  // Callbacks and timers that were added earlier wait for this call. Call at most once.
  void start();
  // Waits for the running callback and for running work, and destroys the pending callbacks, timers
  // and work. Later ones are destroyed at once. Idempotent. Must not be called on the loop.
  void stop();
  // Runs `callback` on the loop and blocks until it has returned. Returns false if the loop stopped
  // first. Must not be called on the loop.
  bool run_and_wait(Callback callback);
  // From now on, when dispatch() runs callbacks on the calling thread, that thread also runs the
  // first compute work that they offload, after it has left the loop. For threads that have just
  // produced the input of such work: it saves a wake-up and a transfer between processor caches.
  static void adopt_compute_work_on_this_thread();

  TimePoint get_time() const override;
  int64_t get_wall_time_ns() const override;
  // Cryptographically secure.
  uint64_t generate_random() override;
  void post(Callback callback) override;
  void dispatch(Callback callback) override;
  TimerId start_timer(Duration delay, Callback callback) override;
  void cancel_timer(TimerId timer_id) override;
  void offload(WorkKind kind, Callback work, Callback completion) override;

 private:
  class State;

  std::shared_ptr<WorkerPools> pools_;
  // Shared with the jobs that are queued in `pools_`.
  std::shared_ptr<State> state_;
};

}  // namespace capfs
