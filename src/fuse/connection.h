#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <unordered_map>

#include "base/event_loop.h"
#include "base/mutex.h"
#include "base/result.h"
#include "base/thread_pool.h"
#include "fuse/channel/device.h"
#include "fuse/channel/libfuse.h"
#include "fuse/channel/reply_threads.h"
#include "fuse/channel/request_receiver.h"
#include "fuse/channel/request_threads.h"
#include "fuse/mount/kernel_mount.h"
#include "fuse/watchdog/watchdog.h"

namespace capfs::fuse {

// A mounted libfuse session and the threads that receive its requests.
class Connection {
 public:
  // Mounts, and starts no thread. The kernel queues requests until start_threads().
  static Result<std::unique_ptr<Connection>> mount(const KernelMount::Options& options,
                                                   const fuse_lowlevel_ops& operations,
                                                   bool needs_passthrough = false);
  // The same for a mount whose INIT request another process has answered.
  static Result<std::unique_ptr<Connection>> adopt(std::unique_ptr<KernelMount> mount,
                                                   const fuse_lowlevel_ops& operations);
  // Stops the threads and unmounts. Every request must have been answered.
  ~Connection();

  int get_device() const { return fuse_session_fd(session_); }
  const std::filesystem::path& get_mount_point() const { return mount_->get_mount_point(); }
  const KernelMount& get_mount() const { return *mount_; }
  // True once the kernel is known to have dropped all caches of the mount. Not so after an abort.
  bool is_unmounted() const { return has_received_destroy_ || mount_->is_superblock_destroyed(); }

  // Receives from the kernel, with polling for up to `poll_duration`, and the requests that
  // `watchdog` forwards. `on_closed` runs, on any thread and maybe repeatedly, when the kernel or
  // the watchdog has closed its end.
  void start_threads(RequestReceiver* receiver, Watchdog* watchdog, Duration poll_duration,
                     const std::function<void()>& on_closed);
  void stop_threads();
  DeviceAccess& get_device_access() { return device_access_; }

  // Takes over the unanswered requests of an earlier daemon. `requests` has their numbers, and
  // whether each may be executed. Call it before start_threads().
  void inherit_requests(std::unordered_map<uint64_t, bool> requests);

  // As in RequestBarrier.
  Task<> wait_for_queued_requests(EventLoop* loop, NodeId node_id) {
    return barrier_.wait_for_queued_requests(loop, get_device(), node_id);
  }

  // True once the watchdog has resent the request or a later one. The caller of a resent request
  // gets EIO, unless it is a page WRITE.
  bool was_resent(const fuse_in_header& header) const;
  bool has_lost_watchdog() const { return has_lost_watchdog_; }

  // Runs `reply`, which copies `size` bytes and wakes the caller, outside the event loop if that is
  // cheaper: on another thread, or on the calling request thread once that has left the loop.
  void run_reply(size_t size, Callback reply);
  // Call for each request of an application.
  void observe_caller(uint32_t thread_id) { reply_threads_->observe_caller(thread_id); }

  // For libfuse callbacks.
  static RequestReceiver& get_receiver(fuse_req_t handle);

 private:
  explicit Connection(std::unique_ptr<KernelMount> mount) : mount_(std::move(mount)) {}

  Result<void> start_session(const fuse_lowlevel_ops& operations);
  static ssize_t write_reply(int device, iovec* parts, int part_count, void* connection);
  void process_message(std::string_view message);
  // Returns the value from inherit_requests(), once.
  std::optional<bool> take_inherited_request(const fuse_in_header& header);

  const std::unique_ptr<KernelMount> mount_;
  fuse_session* session_ = nullptr;
  RequestReceiver* receiver_ = nullptr;
  Watchdog* watchdog_ = nullptr;
  std::atomic<bool> has_lost_watchdog_ = false;
  std::atomic<bool> has_received_destroy_ = false;
  bool is_initialized_ = false;
  bool is_adopted_ = false;
  bool needs_passthrough_ = false;
  RequestBarrier barrier_;
  DeviceAccess device_access_;
  Mutex inheritance_mutex_;
  std::unordered_map<uint64_t, bool> inherited_requests_ ABSL_GUARDED_BY(inheritance_mutex_);
  std::optional<RequestThreads> kernel_threads_;
  std::optional<RequestThreads> forwarding_threads_;
  std::unique_ptr<ReplyThreads> reply_threads_;
  std::unique_ptr<ThreadPool> reply_pool_;  // For large replies.
};

}  // namespace capfs::fuse
