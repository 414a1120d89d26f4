#pragma once

// A worker runs the workload on one mount, on several threads, and reports to the recorder.

#include <atomic>
#include <filesystem>
#include <functional>
#include <future>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "base/cluster_config.h"
#include "base/file_descriptor.h"
#include "base/units.h"

namespace capfs::check {

inline constexpr uint32_t kMaxImageSize = 256 * kMiB;

struct WorkerOptions {
  std::filesystem::path directory;
  std::string name;
  Address recorder_address;
  // How long the worker tries to reach the recorder.
  Duration recorder_timeout = 5min;
  uint32_t thread_count = 8;
  // The limit in operations per second for all threads together, or 0 for none.
  uint32_t rate = 0;
  // The number of names in each of the shared name classes.
  uint32_t file_count = 8;
  // The size limit of the images, which two further threads use; 0 for none.
  uint64_t image_size = 16 * kMiB;
  // Otherwise the worker waits while `directory` is not on a FUSE mount.
  bool allows_any_file_system = false;
};

// Fails with kUnavailable if `options` do not allow the file system of `path`.
Result<FileDescriptor> open_workload_directory(const std::filesystem::path& path,
                                               const WorkerOptions& options);

// The state that the threads of a worker share. Thread-safe.
class Worker : public std::enable_shared_from_this<Worker> {
 public:
  explicit Worker(WorkerOptions options);

  const WorkerOptions& get_options() const { return options_; }
  uint64_t get_incarnation() const { return incarnation_; }

  // The first call determines the result.
  void stop(Result<void> result);
  bool is_stopped() const { return is_stopped_; }
  // Runs the workload until stop(), and returns its result. Leaves behind the threads that a mount
  // still blocks shortly afterwards; they keep the worker alive. Call once.
  Result<void> run_threads();

  // Limits the threads that use one name, so that a blocked file leaves the others running.
  bool try_acquire_name(uint64_t name);
  void release_name(uint64_t name);

  // Reads the mount's count of lost sessions. If it has risen, calls `report_loss` with the time of
  // the previous poll. Unless `is_required`, skips the poll during or shortly after another.
  void poll_lost_sessions(bool is_required, const std::function<void(TimePoint)>& report_loss);

 private:
  const WorkerOptions options_;
  const uint64_t incarnation_;
  std::atomic<bool> is_stopped_ = false;
  std::atomic<uint32_t> running_thread_count_ = 0;
  std::promise<Result<void>> result_;
  std::mutex mutex_;
  std::multiset<uint64_t> acquired_names_;
  std::mutex poll_mutex_;
  std::optional<double> lost_session_count_;
  std::optional<double> restart_count_;
  TimePoint poll_time_;
};

}  // namespace capfs::check
