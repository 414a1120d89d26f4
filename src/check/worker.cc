#include "check/worker.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/vfs.h>

#include <random>
#include <thread>

#include "base/text.h"
#include "check/workload.h"
#include "fuse/control.h"

namespace capfs::check {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPollInterval = 50ms;
constexpr Duration kThreadExitTimeout = 3s;
constexpr Duration kMetricsPollInterval = 250ms;
constexpr size_t kMaxThreadsPerName = 2;

}  // namespace

Result<FileDescriptor> open_workload_directory(const std::filesystem::path& path,
                                               const WorkerOptions& options) {
  FileDescriptor directory(::open(path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  CAPFS_RETURN_IF_ERROR(check_system_call(directory.get(), "open", path));
  if (options.allows_any_file_system) return directory;
  struct statfs file_system = {};
  CAPFS_RETURN_IF_ERROR(
      check_system_call(::fstatfs(directory.get(), &file_system), "statfs", path));
  if (file_system.f_type == FUSE_SUPER_MAGIC) return directory;
  return make_error(ErrorCode::kUnavailable,
                    "{} is not on a FUSE mount; see --allow-any-file-system",
                    escape_bytes(path.native()));
}

Worker::Worker(WorkerOptions options)
    : options_(std::move(options)), incarnation_(std::random_device()()) {}

void Worker::stop(Result<void> result) {
  if (!is_stopped_.exchange(true)) result_.set_value(std::move(result));
}

Result<void> Worker::run_threads() {
  const uint32_t thread_count = options_.thread_count + (options_.image_size != 0 ? 2 : 0);
  running_thread_count_ = thread_count;
  for (uint32_t index = 0; index < thread_count; ++index) {
    std::thread([worker = shared_from_this(), index] {
      run_workload(*worker, index);
      --worker->running_thread_count_;
    }).detach();
  }
  std::future<Result<void>> result = result_.get_future();
  result.wait();
  const TimePoint deadline = Clock::now() + kThreadExitTimeout;
  while (running_thread_count_ > 0 && Clock::now() < deadline)
    std::this_thread::sleep_for(kPollInterval);
  return result.get();
}

bool Worker::try_acquire_name(uint64_t name) {
  const std::scoped_lock lock(mutex_);
  if (acquired_names_.count(name) >= kMaxThreadsPerName) return false;
  acquired_names_.insert(name);
  return true;
}

void Worker::release_name(uint64_t name) {
  const std::scoped_lock lock(mutex_);
  acquired_names_.erase(acquired_names_.find(name));
}

void Worker::poll_lost_sessions(bool is_required,
                                const std::function<void(TimePoint)>& report_loss) {
  const auto lock =
      is_required ? std::unique_lock(poll_mutex_) : std::unique_lock(poll_mutex_, std::try_to_lock);
  const TimePoint start_time = Clock::now();
  if (!lock || (!is_required && start_time < poll_time_ + kMetricsPollInterval)) return;
  const Result<double> count =
      read_mount_metric(options_.directory, "capfs_client_lost_sessions_total");
  // A dead mount is evident in the errors of its calls.
  if (!count) return;
  const Result<double> restart_count =
      read_mount_metric(options_.directory, "capfs_fuse_restarts_total");
  if (!restart_count) return;
  // A restarted daemon counts its sessions from 0.
  if ((*count != 0 && *count != lost_session_count_.value_or(*count)) ||
      *restart_count > restart_count_.value_or(*restart_count)) {
    report_loss(poll_time_);
  }
  restart_count_ = *restart_count;
  lost_session_count_ = *count;
  poll_time_ = start_time;
}

}  // namespace capfs::check
