#include "bench/steady_load.h"

#include <fcntl.h>

#include "bench/interruption.h"
#include "bench/pattern_file.h"

namespace capfs {
namespace {

using Clock = std::chrono::steady_clock;

constexpr uint32_t kWriterIndex = 0;
constexpr uint32_t kReaderIndex = 1;
constexpr uint32_t kColdReaderIndex = 2;
constexpr uint64_t kColdFileSeed = 0;
constexpr uint64_t kColdFileSize = 256 * kMiB;
constexpr uint64_t kHandoffSize = 4 * kKiB;
constexpr size_t kThreadsPerOperation = 2;
constexpr Duration kOperationInterval = 5ms;
constexpr Duration kOperationTimeout = 120s;

Result<void> verify_and_remove_file(const std::filesystem::path& path, uint64_t seed,
                                    uint64_t size) {
  CAPFS_RETURN_IF_ERROR(verify_pattern_file(path, seed, size));
  if (::unlink(path.c_str()) != 0) return make_system_error(errno, "unlink");
  return {};
}

}  // namespace

SteadyLoad::~SteadyLoad() {
  is_stopping_ = true;
  std::ignore = cluster_.stop();  // The cluster's destructor retries, and reports a failure.
}

std::filesystem::path SteadyLoad::get_path(uint32_t client_index, uint64_t seed) const {
  return cluster_.get_mount_point(client_index) / fmt::format("load-{:x}", seed);
}

Result<Duration> SteadyLoad::run_handoff(uint64_t seed) const {
  const TimePoint start_time = Clock::now();
  CAPFS_RETURN_IF_ERROR(write_pattern_file(get_path(kWriterIndex, seed), seed, kHandoffSize));
  CAPFS_RETURN_IF_ERROR(verify_and_remove_file(get_path(kReaderIndex, seed), seed, kHandoffSize));
  return Clock::now() - start_time;
}

Result<Duration> SteadyLoad::run_fsync(uint64_t seed) const {
  const TimePoint start_time = Clock::now();
  CAPFS_RETURN_IF_ERROR(save_pattern_file(get_path(kWriterIndex, seed), seed, kMiB));
  const Duration duration = Clock::now() - start_time;
  CAPFS_RETURN_IF_ERROR(verify_and_remove_file(get_path(kReaderIndex, seed), seed, kMiB));
  return duration;
}

Result<Duration> SteadyLoad::run_cold_read(uint64_t seed) const {
  const TimePoint start_time = Clock::now();
  CAPFS_ASSIGN_OR_RETURN(
      const PatternFile file,
      PatternFile::open(get_path(kColdReaderIndex, kColdFileSeed), O_RDONLY, kColdFileSeed));
  CAPFS_RETURN_IF_ERROR(file.verify_range(seed % (kColdFileSize / kMiB) * kMiB, kMiB));
  file.drop_cached_pages();
  return Clock::now() - start_time;
}

Result<void> SteadyLoad::start_threads() {
  CAPFS_RETURN_IF_ERROR(
      save_pattern_file(get_path(kWriterIndex, kColdFileSeed), kColdFileSeed, kColdFileSize));
  const std::map<std::string, Operation> operations{{"handoff", &SteadyLoad::run_handoff},
                                                    {"fsync", &SteadyLoad::run_fsync},
                                                    {"cold_read", &SteadyLoad::run_cold_read}};
  const std::scoped_lock lock(mutex_);
  for (const auto& [name, operation] : operations) {
    for (size_t count = 0; count < kThreadsPerOperation; ++count) {
      finish_times_[threads_.size()] = {};
      threads_.emplace_back(&SteadyLoad::repeat_operation, this, name, operation, threads_.size());
    }
  }
  return {};
}

void SteadyLoad::repeat_operation(const std::string& name, Operation operation,
                                  size_t thread_index) {
  std::mt19937_64 random(std::random_device{}());
  while (!is_stopping_) {
    std::this_thread::sleep_for(kOperationInterval);
    const Result<Duration> duration = (this->*operation)(random());
    const std::scoped_lock lock(mutex_);
    operation_finished_.notify_all();
    if (!duration) {
      if (result_) {
        result_ = make_error(duration.error().code, "{}: {}", name, duration.error().message);
      }
      return;
    }
    longest_durations_[name] = std::max(longest_durations_[name], *duration);
    finish_times_[thread_index] = Clock::now();
    ++operation_count_;
  }
}

Result<OperationDurations> SteadyLoad::take_longest_durations() {
  std::unique_lock lock(mutex_);
  const TimePoint start_time = Clock::now();
  while (std::ranges::any_of(finish_times_,
                             [&](const auto& entry) { return entry.second < start_time; })) {
    CAPFS_RETURN_IF_ERROR(check_interruption());
    if (!result_) return tl::unexpected(result_.error());
    if (Clock::now() - start_time > kOperationTimeout) {
      return make_error(ErrorCode::kTimeout, "an operation has been blocked for {}",
                        format_duration(kOperationTimeout));
    }
    operation_finished_.wait_for(lock, 100ms);
  }
  if (!result_) return tl::unexpected(result_.error());
  return std::exchange(longest_durations_, {});
}

uint64_t SteadyLoad::get_operation_count() {
  const std::scoped_lock lock(mutex_);
  return operation_count_;
}

}  // namespace capfs
