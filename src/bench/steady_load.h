#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <random>
#include <string>
#include <thread>

#include "bench/benchmark_cluster.h"

namespace capfs {

// By the name of an operation.
using OperationDurations = std::map<std::string, Duration>;

// Threads that repeat verified operations on the first kMountCount mounts, and time each:
//
//   handoff     create 4 KiB on one mount, read it on another, and remove it
//   fsync       write 1 MiB and fsync it; another mount verifies it afterwards, untimed
//   cold_read   read 1 MiB at a random offset of a file that is much larger than the caches
class SteadyLoad {
 public:
  static constexpr uint32_t kMountCount = 3;

  // The clients must have no disk cache, and a memory cache of a few MiB.
  explicit SteadyLoad(BenchmarkCluster& cluster) : cluster_(cluster) {}
  SteadyLoad(const SteadyLoad&) = delete;
  SteadyLoad& operator=(const SteadyLoad&) = delete;
  // Stops the cluster, because a thread may be blocked on a mount.
  ~SteadyLoad();

  Result<void> start_threads();
  // Waits for the operations in progress, and returns the longest duration of each operation since
  // the previous call. Fails if any operation has failed or returned a wrong byte.
  Result<OperationDurations> take_longest_durations();
  uint64_t get_operation_count();

 private:
  // Each returns the duration of the timed part.
  using Operation = Result<Duration> (SteadyLoad::*)(uint64_t seed) const;
  Result<Duration> run_handoff(uint64_t seed) const;
  Result<Duration> run_fsync(uint64_t seed) const;
  Result<Duration> run_cold_read(uint64_t seed) const;

  void repeat_operation(const std::string& name, Operation operation, size_t thread_index);
  std::filesystem::path get_path(uint32_t client_index, uint64_t seed) const;

  BenchmarkCluster& cluster_;
  std::atomic<bool> is_stopping_ = false;
  std::mutex mutex_;  // Guards the members from here to `threads_`.
  std::condition_variable operation_finished_;
  std::map<size_t, TimePoint> finish_times_;  // By thread index.
  OperationDurations longest_durations_;
  uint64_t operation_count_ = 0;
  Result<void> result_;
  std::vector<std::jthread> threads_;
};

}  // namespace capfs
