#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <list>
#include <memory>
#include <thread>

#include "base/buffer.h"
#include "base/event_loop.h"
#include "base/result.h"
#include "base/thread_pool.h"
#include "fuse/device.h"
#include "fuse/libfuse.h"
#include "fuse/watchdog.h"

namespace capfs::fuse {

class RequestRouter;

// A mounted libfuse session and the threads that receive its requests. A request thread never
// waits for anything but the next request, so the daemon sees a READ for every locked page.
class Connection {
 public:
  // Mounts, and starts no thread. The kernel queues requests until start_threads().
  static Result<std::unique_ptr<Connection>> mount(const std::filesystem::path& mount_point,
                                                   const fuse_lowlevel_ops& operations,
                                                   bool is_read_only);
  // Stops the threads and unmounts. Every request must have been answered.
  ~Connection();

  int get_device() const { return fuse_session_fd(session_); }
  const std::filesystem::path& get_mount_point() const { return mount_point_; }

  // One thread receives from the kernel, and polls for up to `poll_duration` before it sleeps.
  // Another receives the requests that `watchdog` forwards. `on_closed` runs, on any thread and
  // maybe repeatedly, when the kernel or the watchdog has closed its end.
  void start_threads(RequestRouter* router, Watchdog* watchdog, Duration poll_duration,
                     std::function<void()> on_closed);
  void stop_threads();
  // False before Linux 6.5, which cannot invalidate an entry without detaching the mounts below it.
  bool can_expire_entries() const { return can_expire_entries_; }
  bool has_lost_watchdog() const { return has_lost_watchdog_; }

  // Runs `reply`, which copies `size` bytes, outside the event loop: on the calling request thread
  // once that has left the loop, or on a pool if other requests would wait.
  void run_large_reply(size_t size, Callback reply);

  // For libfuse callbacks, about the request that they handle.
  static RequestRouter& get_router(fuse_req_t handle);
  static std::string_view get_current_message();
  // Returns `data`, a part of the current message, without a copy if it is most of the buffer.
  static Buffer take_message_data(std::string_view data);

 private:
  struct RequestThread {
    std::thread thread;
    std::atomic<bool> has_exited = false;
  };

  explicit Connection(std::filesystem::path mount_point) : mount_point_(std::move(mount_point)) {}

  static ssize_t write_reply(int device, iovec* parts, int part_count, void* connection);
  void start_thread(int descriptor, Duration poll_duration);
  void receive_requests(int descriptor, Duration poll_duration);

  const std::filesystem::path mount_point_;
  fuse_session* session_ = nullptr;
  RequestRouter* router_ = nullptr;
  Watchdog* watchdog_ = nullptr;
  std::function<void()> on_closed_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> has_lost_watchdog_ = false;
  std::atomic<bool> can_expire_entries_ = false;
  std::list<RequestThread> threads_;
  std::unique_ptr<ThreadPool> reply_pool_;
};

}  // namespace capfs::fuse
