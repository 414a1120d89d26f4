#include <sys/stat.h>

#include <atomic>
#include <csignal>
#include <future>
#include <nlohmann/json.hpp>
#include <random>
#include <set>
#include <thread>

#include "bench/benchmark_cluster.h"
#include "bench/commands.h"
#include "bench/handoff_report.h"
#include "bench/interruption.h"
#include "bench/pattern_file.h"
#include "cli/common_options.h"
#include "dev/dev_settings.h"

namespace capfs {
namespace {

using Clock = std::chrono::steady_clock;

constexpr uint64_t kFileSize = 4 * kKiB;
constexpr Duration kPollInterval = 10ms;

struct PublishOptions {
  uint32_t client_count = 200;
  uint32_t kill_count = 6;
  Duration kill_interval = 10s;
  Duration create_interval = 500ms;
  bool allows_stale_end_of_file = false;
  Duration lease_duration = 10s;
  std::string signal_name = "kill";
};

std::string make_file_name(uint32_t client_index, uint64_t sequence) {
  return fmt::format("{}-{}", client_index, sequence);
}

uint64_t make_seed(uint32_t client_index, uint64_t sequence) {
  return (sequence * kMaxMountCount) + client_index;
}

Result<std::set<std::string>> list_names(const std::filesystem::path& directory) {
  std::set<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator next(directory, error), end; !error && next != end;
       next.increment(error)) {
    names.insert(next->path().filename());
  }
  if (error) return make_system_error(error.value(), "list " + directory.native());
  return names;
}

// Client K is the victim of round K, and the last client only verifies.
class PublishBenchmark {
 public:
  explicit PublishBenchmark(const PublishOptions& options) : options_(options) {}
  PublishBenchmark(const PublishBenchmark&) = delete;
  PublishBenchmark& operator=(const PublishBenchmark&) = delete;
  // Unblocks the threads.
  ~PublishBenchmark() {
    is_stopping_ = true;
    std::ignore = cluster_.stop();
  }

  Result<void> run_publishers() {
    CAPFS_RETURN_IF_ERROR(cluster_.start(
        {{"--mounts", std::to_string(options_.client_count + 1)},
         {"--lease", format_duration(options_.lease_duration)},
         {"--allow-ineffective-syncfs", "true"},  // The workload has no syncfs().
         {"--allow-stale-end-of-file", fmt::to_string(options_.allows_stale_end_of_file)},
         {"--cache-size", "0"},
         {"--memory-cache-size", "8MiB"}}));
    CAPFS_RETURN_IF_ERROR(
        check_system_call(::mkdir(get_directory(0).c_str(), 0755), "mkdir", get_directory(0)));
    for (uint32_t index = 0; index < options_.client_count; ++index) {
      CAPFS_RETURN_IF_ERROR(probe_directory(index));
    }
    for (uint32_t index = 0; index < options_.client_count; ++index) {
      publishers_.push_back(
          std::async(std::launch::async, &PublishBenchmark::create_files, this, index));
    }
    for (uint32_t index = 0; index < options_.kill_count; ++index) {
      CAPFS_RETURN_IF_ERROR(sleep_for(options_.kill_interval));
      CAPFS_RETURN_IF_ERROR(probe_directory(index));
      ++killed_count_;
      CAPFS_RETURN_IF_ERROR(cluster_.send_signal(
          {{DaemonKind::kClient, index}}, options_.signal_name == "kill" ? SIGKILL : SIGSTOP));
    }
    // The last victim's eviction is part of the run.
    CAPFS_RETURN_IF_ERROR(sleep_for(options_.lease_duration + 2s));
    is_stopping_ = true;
    return report_results();
  }

 private:
  std::filesystem::path get_directory(uint32_t client_index) const {
    return cluster_.get_mount_point(client_index) / "published";
  }

  static Result<void> sleep_for(Duration duration) {
    for (const TimePoint end_time = Clock::now() + duration; Clock::now() < end_time;) {
      CAPFS_RETURN_IF_ERROR(check_interruption());
      std::this_thread::sleep_for(kPollInterval);
    }
    return {};
  }

  // Makes the client cache the listing and an absent name, if the shard permits that.
  Result<void> probe_directory(uint32_t client_index) const {
    CAPFS_RETURN_IF_ERROR(list_names(get_directory(client_index)));
    const std::filesystem::path path = get_directory(client_index) / "absent";
    if (::access(path.c_str(), F_OK) != 0 && errno == ENOENT) return {};
    return make_error(ErrorCode::kCorrupt, "access({}) did not fail with ENOENT", path.native());
  }

  // Returns the milliseconds from each open() until its close() has returned.
  Result<std::vector<double>> create_files(uint32_t client_index) const {
    std::mt19937_64 random(client_index);
    std::vector<double> times;
    TimePoint next_time = Clock::now();
    while (!is_stopping_ && client_index >= killed_count_) {
      if (Clock::now() < next_time) {
        std::this_thread::sleep_for(std::min<Duration>(next_time - Clock::now(), 1s));
        continue;
      }
      const TimePoint start_time = Clock::now();
      CAPFS_RETURN_IF_ERROR(write_pattern_file(
          get_directory(client_index) / make_file_name(client_index, times.size()),
          make_seed(client_index, times.size()), kFileSize));
      times.push_back(std::chrono::duration<double, std::milli>(Clock::now() - start_time).count());
      next_time = start_time + Duration(random() % (2 * options_.create_interval.count() + 1));
    }
    return times;
  }

  Result<void> report_results() {
    std::vector<double> all_times;
    const std::filesystem::path directory = get_directory(options_.client_count);
    std::vector<std::vector<double>> client_times;
    for (uint32_t index = options_.kill_count; index < options_.client_count; ++index) {
      CAPFS_ASSIGN_OR_RETURN(client_times.emplace_back(), publishers_[index].get());
    }
    CAPFS_ASSIGN_OR_RETURN(const std::set<std::string> names, list_names(directory));
    for (uint32_t index = options_.kill_count; index < options_.client_count; ++index) {
      const std::vector<double>& times = client_times[index - options_.kill_count];
      for (uint64_t sequence = 0; sequence < times.size(); ++sequence) {
        const std::string name = make_file_name(index, sequence);
        if (!names.contains(name)) return make_error(ErrorCode::kCorrupt, "{} is not listed", name);
        CAPFS_RETURN_IF_ERROR(
            verify_pattern_file(directory / name, make_seed(index, sequence), kFileSize));
      }
      all_times.insert(all_times.end(), times.begin(), times.end());
    }
    CAPFS_ASSIGN_OR_RETURN(const ShardStatus status, cluster_.query_shard_status());
    const auto statistics = status.statistics.value_or(proto::GetShardStatisticsResponse());
    const nlohmann::ordered_json report{{"verified_file_count", all_times.size()},
                                        {"create_median_ms", compute_percentile(all_times, 50)},
                                        {"create_p99_ms", compute_percentile(all_times, 99)},
                                        {"create_max_ms", compute_percentile(all_times, 100)},
                                        {"eviction_count", statistics.eviction_count()}};
    fmt::print("{}\n", report.dump(2));
    return {};
  }

  const PublishOptions& options_;
  BenchmarkCluster cluster_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<uint32_t> killed_count_ = 0;
  std::vector<std::future<Result<std::vector<double>>>> publishers_;
};

Result<void> run_publishers(const PublishOptions& options) {
  if (options.kill_count >= options.client_count) {
    return make_error(ErrorCode::kInvalidArgument, "--kills {} is not below --clients {}",
                      options.kill_count, options.client_count);
  }
  catch_interruption();
  return PublishBenchmark(options).run_publishers();
}

}  // namespace

void add_publish_command(Command parent) {
  Command command = parent.add_subcommand(
      "publish", "Have many clients of a temporary cluster create files in one directory and die");
  PublishOptions& options = command.set_action(run_publishers);
  command.add_count({"--clients", "Each has its own mount process"}, options.client_count, 1,
                    kMaxMountCount - 1);
  command.add_count({"--kills", "Clients that die and do not return"}, options.kill_count, 0,
                    kMaxMountCount);
  command.add_duration({"--kill-interval", "Time between two deaths"}, options.kill_interval);
  command.add_duration({"--create-interval", "Mean time between two files of one client"},
                       options.create_interval);
  add_stale_end_of_file_option(command, options.allows_stale_end_of_file);
  command.add_duration({"--lease", "Of the cluster"}, options.lease_duration);
  command.add_choice({"--signal", "What a victim gets"}, options.signal_name, {"kill", "stop"});
}

}  // namespace capfs
