#pragma once

#include <pthread.h>

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <string_view>

#include "base/buffer.h"
#include "base/mutex.h"
#include "base/thread_pool.h"
#include "fuse/channel/device_access.h"
#include "fuse/channel/request_barrier.h"

namespace capfs::fuse {

// The threads that read one queue of requests. A request thread never waits for anything but the
// next request, so the daemon sees a READ for every locked page.
//
// Small requests and one caller are fastest with one thread, whose caches stay warm. More threads
// start while several large transfers wait, and end when the queue is empty. Only the last one
// sleeps. See journal/fuse-round-trips.md.
class RequestThreads {
 public:
  struct Options {
    int descriptor = -1;                // Non-blocking.
    RequestBarrier* barrier = nullptr;  // Optional.
    DeviceAccess* access = nullptr;     // Optional.
    size_t max_thread_count = 1;
    // During a burst of requests, a thread polls for this long before it ends or sleeps.
    Duration poll_duration{0};
    std::function<void(std::string_view message)> process_message;
    // Runs, maybe repeatedly, when the other end is closed.
    std::function<void()> on_closed;
  };

  explicit RequestThreads(Options options);
  // Waits for the requests that are being processed.
  ~RequestThreads();

  // The rest is about the calling thread. The message is empty unless that is a request thread.
  static std::string_view get_current_message();
  // Returns `data`, a part of the current message, without a copy if it is most of the buffer.
  static Buffer take_message_data(std::string_view data);
  // Makes a request thread run `reply` after process_message(), and so outside the event loop.
  // Returns false, and leaves `reply` alone, on another thread or for a second large reply.
  static bool defer_reply(Callback& reply, bool is_large);

 private:
  struct ThreadState;

  void add_thread();
  void run_thread();
  // Returns false if the thread must end. It is then no longer counted.
  bool receive_message(ThreadState& state);
  ssize_t read_message(Buffer& buffer) const;
  // Returns true, and no longer counts the thread, if another one remains.
  bool leave_unless_last();
  void sleep_until_readable();
  void set_sleeping_thread(std::optional<pthread_t> thread);
  // Returns false if no thread remains.
  bool wake_threads();
  void observe_backlog(ThreadState& state, bool was_queued);

  static thread_local ThreadState* current_state;

  const Options options_;
  std::atomic<bool> is_stopping_ = false;
  Mutex mutex_;
  size_t thread_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::optional<pthread_t> sleeping_thread_ ABSL_GUARDED_BY(mutex_);
  ThreadPool pool_;
};

}  // namespace capfs::fuse
