#include <fcntl.h>

#include <atomic>
#include <future>
#include <nlohmann/json.hpp>
#include <numeric>
#include <thread>

#include "bench/benchmark_cluster.h"
#include "bench/commands.h"
#include "bench/handoff_report.h"
#include "bench/interruption.h"
#include "cli/common_options.h"
#include "dev/dev_settings.h"

namespace capfs {
namespace {

using Clock = std::chrono::steady_clock;
using Milliseconds = std::chrono::duration<double, std::milli>;

constexpr uint32_t kMaxAppenderCount = 64;
constexpr size_t kRecordsPerRead = 1024;

struct LogOptions {
  uint32_t appender_count = 1;
  uint32_t follower_count = 8;
  uint32_t rate = 0;
  Duration poll_interval = 1ms;
  Duration duration = 10s;
  MountProcessOptions client_options;
  OptionValues given_client_options;
};

// One line of the log.
struct Record {
  static Record make(uint64_t appender_index, uint64_t sequence, int64_t time_ns) {
    Record record{appender_index, sequence, time_ns, {}};
    std::iota(record.padding.begin(), record.padding.end(), static_cast<uint64_t>(time_ns));
    return record;
  }
  bool operator==(const Record&) const = default;

  uint64_t appender_index = 0;
  uint64_t sequence = 0;
  int64_t time_ns = 0;  // When write() was called.
  std::array<uint64_t, 13> padding{};
};

class LogBenchmark {
 public:
  explicit LogBenchmark(const LogOptions& options) : options_(options) {}
  LogBenchmark(const LogBenchmark&) = delete;
  LogBenchmark& operator=(const LogBenchmark&) = delete;
  // Unblocks the threads.
  ~LogBenchmark() {
    final_record_count_ = 0;
    std::ignore = cluster_.stop();
  }

  Result<void> run_log() {
    OptionValues cluster_options = options_.given_client_options;
    cluster_options["--mounts"] = std::to_string(options_.appender_count + options_.follower_count);
    cluster_options.try_emplace("--cache-size", "0");
    CAPFS_RETURN_IF_ERROR(cluster_.start(std::move(cluster_options)));
    CAPFS_RETURN_IF_ERROR(open_log(0, O_WRONLY | O_CREAT));

    for (uint32_t index = 0; index < options_.follower_count; ++index) {
      followers_.push_back(std::async(std::launch::async, &LogBenchmark::follow_log, this,
                                      options_.appender_count + index));
    }
    start_time_ = Clock::now();
    for (uint32_t index = 0; index < options_.appender_count; ++index) {
      appenders_.push_back(
          std::async(std::launch::async, &LogBenchmark::append_records, this, index));
    }
    CAPFS_ASSIGN_OR_RETURN(const std::vector<double> write_times, collect_times(appenders_));
    const double seconds = std::chrono::duration<double>(Clock::now() - start_time_).count();
    final_record_count_ = write_times.size();
    CAPFS_ASSIGN_OR_RETURN(const std::vector<double> delays, collect_times(followers_));
    // Also checks the appenders' records if there is no follower.
    CAPFS_RETURN_IF_ERROR(follow_log(0));

    const nlohmann::ordered_json report{
        {"verified_record_count", write_times.size()},
        {"records_per_second", static_cast<double>(write_times.size()) / seconds},
        {"write_median_ms", compute_percentile(write_times, 50)},
        {"write_p99_ms", compute_percentile(write_times, 99)},
        {"delay_median_ms", compute_percentile(delays, 50)},
        {"delay_p99_ms", compute_percentile(delays, 99)}};
    fmt::print("{}\n", report.dump(2));
    return {};
  }

 private:
  // In milliseconds, one for each record.
  using Times = Result<std::vector<double>>;

  Result<FileDescriptor> open_log(uint32_t client_index, int flags) const {
    const std::filesystem::path path = cluster_.get_mount_point(client_index) / "log";
    FileDescriptor file(::open(path.c_str(), flags | O_CLOEXEC, 0644));
    CAPFS_RETURN_IF_ERROR(check_system_call(file.get(), "open", path));
    return file;
  }

  static Times collect_times(std::vector<std::future<Times>>& threads) {
    std::vector<double> all_times;
    for (std::future<Times>& thread : threads) {
      CAPFS_ASSIGN_OR_RETURN(const std::vector<double> times, thread.get());
      all_times.insert(all_times.end(), times.begin(), times.end());
    }
    return all_times;
  }

  Times append_records(uint32_t client_index) const {
    CAPFS_ASSIGN_OR_RETURN(const FileDescriptor file, open_log(client_index, O_WRONLY | O_APPEND));
    std::vector<double> write_times;
    while (Clock::now() < start_time_ + options_.duration) {
      CAPFS_RETURN_IF_ERROR(check_interruption());
      const TimePoint time = Clock::now();
      const Record record =
          Record::make(client_index, write_times.size(), time.time_since_epoch().count());
      CAPFS_RETURN_IF_ERROR(
          check_system_call(::write(file.get(), &record, sizeof(record)), "write", "log"));
      write_times.push_back(Milliseconds(Clock::now() - time).count());
      if (options_.rate == 0) continue;
      std::this_thread::sleep_until(start_time_ +
                                    (Duration(1s) * write_times.size() / options_.rate));
    }
    return write_times;
  }

  // Fails unless it reads each appender's records once, whole and in order.
  Times follow_log(uint32_t client_index) const {
    CAPFS_ASSIGN_OR_RETURN(const FileDescriptor file, open_log(client_index, O_RDONLY));
    std::vector<uint64_t> next_sequences(options_.appender_count);
    std::vector<Record> records(kRecordsPerRead);
    std::vector<double> delays;
    while (true) {
      const uint64_t final_count = final_record_count_;
      const ssize_t size = ::read(file.get(), records.data(), records.size() * sizeof(Record));
      CAPFS_RETURN_IF_ERROR(check_system_call(size, "read", "log"));
      const Duration now = Clock::now().time_since_epoch();
      const size_t count = divide_rounding_up(size, sizeof(Record));
      for (const Record& record : std::span(records).first(count)) {
        const uint64_t index = record.appender_index % options_.appender_count;
        if (size % sizeof(Record) != 0 ||
            record != Record::make(index, next_sequences[index]++, record.time_ns)) {
          return make_error(ErrorCode::kCorrupt, "client-{} read a wrong record at index {}",
                            client_index, delays.size());
        }
        delays.push_back(Milliseconds(now - Duration(record.time_ns)).count());
      }
      if (count == records.size()) continue;
      if (delays.size() == final_count) return delays;
      if (final_count != kUnknownCount) {
        return make_error(ErrorCode::kCorrupt, "client-{} read {} records, expected {}",
                          client_index, delays.size(), final_count);
      }
      std::this_thread::sleep_for(options_.poll_interval);
    }
  }

  static constexpr uint64_t kUnknownCount = UINT64_MAX;

  const LogOptions& options_;
  BenchmarkCluster cluster_;
  TimePoint start_time_;
  std::atomic<uint64_t> final_record_count_ = kUnknownCount;
  std::vector<std::future<Times>> appenders_;
  std::vector<std::future<Times>> followers_;
};

Result<void> run_log(const LogOptions& options) {
  catch_interruption();
  return LogBenchmark(options).run_log();
}

}  // namespace

void add_log_command(Command parent) {
  Command command = parent.add_subcommand(
      "log", "Have clients of a temporary cluster append to one file while others follow it");
  LogOptions& options = command.set_action(run_log);
  command.add_count({"--appenders", "Each has its own mount, and writes 128 bytes at a time"},
                    options.appender_count, 1, kMaxAppenderCount);
  command.add_count({"--followers", "Each has its own mount"}, options.follower_count, 0,
                    kMaxMountCount - kMaxAppenderCount);
  command.add_count({"--rate", "Writes per second of each appender; 0 is unlimited"}, options.rate,
                    0, 1'000'000);
  command.add_duration({"--poll-interval", "A follower's sleep at the end of the file"},
                       options.poll_interval);
  command.add_duration({"--duration", "Of the appends"}, options.duration);
  add_client_options(command.add_group("Options of the mounts", &options.given_client_options),
                     options.client_options);
}

}  // namespace capfs
