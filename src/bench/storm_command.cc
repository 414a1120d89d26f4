#include <fcntl.h>

#include <csignal>
#include <future>
#include <nlohmann/json.hpp>
#include <random>
#include <thread>

#include "bench/benchmark_cluster.h"
#include "bench/commands.h"
#include "bench/handoff_report.h"
#include "bench/interruption.h"
#include "bench/pattern_file.h"
#include "cli/common_options.h"
#include "dev/dev_settings.h"
#include "fuse/control.h"

namespace capfs {
namespace {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

constexpr uint32_t kWriterIndex = 0;
constexpr uint32_t kDataServerCount = 3;
constexpr uint64_t kOldSeed = 1;
constexpr uint64_t kNewSeed = 2;
constexpr uint64_t kBlockSize = 64 * kKiB;
constexpr uint32_t kRandomBlockCount = 30;
constexpr uint64_t kSpillSize = 8 * kGiB;
constexpr Duration kThrottleInterval = 2ms;

struct StormOptions {
  uint32_t reader_count = 500;
  uint32_t whole_reader_count = 3;
  uint64_t file_size = 3'000'000'000;
  bool allows_stale_end_of_file = false;
  Duration lease_duration = 10s;
  Duration flush_duration = 35s;
  Duration timeout = 5min;
  std::string publish_mode = "new";
  std::string writer_fault = "none";
};

struct ReaderOutcome {
  TimePoint open_time;
  TimePoint end_time;
  uint64_t verified_bytes = 0;
  uint64_t lost_block_count = 0;  // Reads that failed with EIO.
};

// The same for both versions of the file, so that the old version's blocks are in the cache.
std::vector<uint64_t> select_offsets(const StormOptions& options, uint32_t reader_index) {
  const uint64_t last_offset = options.file_size - kBlockSize;
  std::vector<uint64_t> offsets{0, last_offset};
  std::mt19937_64 random(reader_index);
  for (uint32_t count = 0; count < kRandomBlockCount; ++count) {
    offsets.push_back(random() % (options.file_size / kBlockSize) * kBlockSize);
  }
  return offsets;
}

// Continues after EIO, because a later block could still be wrong. Fails on any other error.
Result<ReaderOutcome> run_reader(const StormOptions& options, const std::filesystem::path& path,
                                 uint32_t reader_index, uint64_t seed) {
  CAPFS_ASSIGN_OR_RETURN(const PatternFile file, PatternFile::open(path, O_RDONLY, seed));
  ReaderOutcome outcome{.open_time = Clock::now()};
  const auto count_result = [&](Result<void> result, uint64_t size) -> Result<void> {
    if (result) outcome.verified_bytes += size;
    if (!has_error(result, ErrorCode::kIoError)) return result;
    ++outcome.lost_block_count;
    return {};
  };
  const auto verify_range = [&](uint64_t offset, uint64_t size) {
    return count_result(file.verify_range(offset, size), size);
  };
  CAPFS_RETURN_IF_ERROR(count_result(file.verify_size(options.file_size), 0));
  for (const uint64_t offset : select_offsets(options, reader_index)) {
    CAPFS_RETURN_IF_ERROR(verify_range(offset, kBlockSize));
  }
  if (reader_index < options.whole_reader_count) {
    for (uint64_t offset = 0; offset < options.file_size; offset += kMiB) {
      CAPFS_RETURN_IF_ERROR(verify_range(offset, std::min(kMiB, options.file_size - offset)));
    }
  }
  outcome.end_time = Clock::now();
  return outcome;
}

class StormBenchmark {
 public:
  explicit StormBenchmark(const StormOptions& options) : options_(options) {}
  StormBenchmark(const StormBenchmark&) = delete;
  StormBenchmark& operator=(const StormBenchmark&) = delete;
  // Unblocks the readers, and the close() of the writer's file.
  ~StormBenchmark() { std::ignore = cluster_.stop(); }

  Result<void> run_storm() {
    CAPFS_RETURN_IF_ERROR(cluster_.start(
        {{"--mounts", std::to_string(options_.reader_count + 1)},
         {"--data-servers", std::to_string(kDataServerCount)},
         {"--lease", format_duration(options_.lease_duration)},
         {"--spill-size", std::to_string(kSpillSize)},
         {"--allow-ineffective-syncfs", "true"},  // The workload has no syncfs().
         {"--allow-stale-end-of-file", fmt::to_string(options_.allows_stale_end_of_file)},
         {"--cache-size", "0"},
         {"--memory-cache-size", "8MiB"},
         {"--read-ahead-size", "4MiB"}}));
    if (options_.publish_mode == "overwrite") CAPFS_RETURN_IF_ERROR(cache_old_version());
    CAPFS_ASSIGN_OR_RETURN(const double initial_uploaded_bytes, get_uploaded_bytes());
    CAPFS_RETURN_IF_ERROR(signal_data_servers(SIGSTOP));
    CAPFS_ASSIGN_OR_RETURN(
        writer_, write_pattern_file(get_path(kWriterIndex), kNewSeed, options_.file_size));
    CAPFS_ASSIGN_OR_RETURN(const double uploaded_bytes, get_uploaded_bytes());
    report_["dirty_bytes"] =
        options_.file_size - static_cast<uint64_t>(uploaded_bytes - initial_uploaded_bytes);
    CAPFS_ASSIGN_OR_RETURN(const ShardStatus initial_status, cluster_.query_shard_status());

    start_time_ = Clock::now();
    start_readers(kNewSeed);
    CAPFS_RETURN_IF_ERROR(throttle_flush(initial_uploaded_bytes));
    CAPFS_ASSIGN_OR_RETURN(const std::vector<ReaderOutcome> outcomes, wait_for_readers());
    record_outcomes(outcomes);
    CAPFS_RETURN_IF_ERROR(record_shard_counts(initial_status));
    fmt::print("{}\n", report_.dump(2));
    CAPFS_RETURN_IF_ERROR(check_report());
    return check_writer();
  }

 private:
  bool has_writer_fault() const { return options_.writer_fault != "none"; }
  std::filesystem::path get_path(uint32_t client_index) const {
    return cluster_.get_mount_point(client_index) / "image";
  }
  Result<double> get_uploaded_bytes() const {
    return read_mount_metric(cluster_.get_mount_point(kWriterIndex),
                             "capfs_client_uploaded_bytes_total");
  }
  Result<void> signal_data_servers(int signal_number) const {
    return cluster_.send_signal(make_daemon_ids(DaemonKind::kData, kDataServerCount),
                                signal_number);
  }
  Result<void> signal_writer(int signal_number) const {
    return cluster_.send_signal({{DaemonKind::kClient, kWriterIndex}}, signal_number);
  }
  Result<void> check_deadline() const {
    if (Clock::now() - start_time_ < options_.flush_duration + options_.timeout) {
      return check_interruption();
    }
    return make_error(ErrorCode::kTimeout, "the flush or a reader exceeded --timeout {}",
                      format_duration(options_.timeout));
  }

  Result<void> cache_old_version() {
    CAPFS_RETURN_IF_ERROR(save_pattern_file(get_path(kWriterIndex), kOldSeed, options_.file_size));
    start_time_ = Clock::now();
    start_readers(kOldSeed);
    CAPFS_ASSIGN_OR_RETURN(const std::vector<ReaderOutcome> outcomes, wait_for_readers());
    if (std::ranges::none_of(outcomes, &ReaderOutcome::lost_block_count)) return {};
    return make_error(ErrorCode::kIoError, "a read of the old version failed with EIO");
  }

  void start_readers(uint64_t seed) {
    for (uint32_t index = 0; index < options_.reader_count; ++index) {
      readers_.push_back(std::async(std::launch::async, run_reader, std::cref(options_),
                                    get_path(index + 1), index, seed));
    }
  }

  Result<std::vector<ReaderOutcome>> wait_for_readers() {
    std::vector<ReaderOutcome> outcomes;
    for (auto& reader : readers_) {
      while (reader.wait_for(100ms) != std::future_status::ready) {
        CAPFS_RETURN_IF_ERROR(check_deadline());
      }
      const Result<ReaderOutcome> outcome = reader.get();
      if (!outcome) {
        return make_error(outcome.error().code, "the reader on client-{}: {}", outcomes.size() + 1,
                          outcome.error().message);
      }
      outcomes.push_back(*outcome);
    }
    readers_.clear();
    return outcomes;
  }

  // Suspends the data servers whenever the upload is ahead of a constant rate. A fault of the
  // writer ends that in the middle of the flush.
  Result<void> throttle_flush(double initial_uploaded_bytes) {
    const double end_fraction = has_writer_fault() ? 0.5 : 1;
    for (double time_fraction = 0; time_fraction < end_fraction;
         time_fraction = Seconds(Clock::now() - start_time_) / options_.flush_duration) {
      CAPFS_RETURN_IF_ERROR(check_deadline());
      CAPFS_ASSIGN_OR_RETURN(const double uploaded_bytes, get_uploaded_bytes());
      const bool is_ahead = uploaded_bytes - initial_uploaded_bytes >=
                            time_fraction * static_cast<double>(options_.file_size);
      CAPFS_RETURN_IF_ERROR(signal_data_servers(is_ahead ? SIGSTOP : SIGCONT));
      std::this_thread::sleep_for(kThrottleInterval);
    }
    if (has_writer_fault()) {
      CAPFS_RETURN_IF_ERROR(signal_writer(options_.writer_fault == "kill" ? SIGKILL : SIGSTOP));
      report_["fault_s"] = Seconds(Clock::now() - start_time_).count();
    }
    return signal_data_servers(SIGCONT);
  }

  void record_outcomes(const std::vector<ReaderOutcome>& outcomes) {
    std::vector<double> open_times;
    std::vector<double> end_times;
    uint64_t verified_bytes = 0;
    for (const ReaderOutcome& outcome : outcomes) {
      open_times.push_back(Seconds(outcome.open_time - start_time_).count());
      end_times.push_back(Seconds(outcome.end_time - start_time_).count());
      verified_bytes += outcome.verified_bytes;
    }
    const size_t failed_count = std::ranges::count_if(outcomes, &ReaderOutcome::lost_block_count);
    report_.update({{"verified_reader_count", outcomes.size() - failed_count},
                    {"eio_reader_count", failed_count},
                    {"verified_bytes", verified_bytes},
                    {"first_open_s", std::ranges::min(open_times)},
                    {"last_open_s", std::ranges::max(open_times)},
                    {"median_end_s", compute_percentile(end_times, 50)},
                    {"last_end_s", std::ranges::max(end_times)}});
  }

  Result<void> record_shard_counts(const ShardStatus& initial_status) {
    CAPFS_ASSIGN_OR_RETURN(const ShardStatus status, cluster_.query_shard_status());
    const auto initial = initial_status.statistics.value_or(proto::GetShardStatisticsResponse());
    const auto current = status.statistics.value_or(initial);
    report_.update(
        {{"has_leader_changed", status.leader_index != initial_status.leader_index},
         {"revoke_count", current.revoke_count() - initial.revoke_count()},
         {"write_revoke_count", current.write_revoke_count() - initial.write_revoke_count()},
         {"eviction_count", current.eviction_count()}});
    // The clients' own counts are independent of a change of leader.
    for (const std::string name : {"lost_sessions", "lease_lapses"}) {
      double total = 0;
      for (uint32_t index = has_writer_fault() ? 1 : 0; index <= options_.reader_count; ++index) {
        CAPFS_ASSIGN_OR_RETURN(const double count,
                               read_mount_metric(cluster_.get_mount_point(index),
                                                 fmt::format("capfs_client_{}_total", name)));
        total += count;
      }
      report_[name] = static_cast<uint64_t>(total);
    }
    return {};
  }

  Result<void> check_report() const {
    const std::map<std::string, uint64_t> expected_values{
        {"dirty_bytes", options_.file_size},
        {"eio_reader_count", has_writer_fault() ? options_.reader_count : 0},
        {"write_revoke_count", 1},
        {"eviction_count", has_writer_fault() ? 1 : 0},
        {"lost_sessions", 0}};
    for (const auto& [name, expected_value] : expected_values) {
      if (report_[name] == expected_value) continue;
      return make_error(ErrorCode::kCorrupt, "{} is {}, expected {}", name, report_[name].dump(),
                        expected_value);
    }
    return {};
  }

  // A writer that was suspended past its lease must not be able to commit.
  Result<void> check_writer() {
    if (!writer_ || options_.writer_fault == "kill") return {};
    if (!has_writer_fault()) return writer_->sync_file();
    CAPFS_RETURN_IF_ERROR(signal_writer(SIGCONT));
    if (!has_error(writer_->sync_file(), ErrorCode::kIoError)) {
      return make_error(ErrorCode::kCorrupt, "the evicted writer's fsync did not fail with EIO");
    }
    start_time_ = Clock::now();
    start_readers(kNewSeed);
    CAPFS_ASSIGN_OR_RETURN(const std::vector<ReaderOutcome> outcomes, wait_for_readers());
    if (std::ranges::all_of(outcomes, &ReaderOutcome::lost_block_count)) return {};
    return make_error(ErrorCode::kCorrupt, "the evicted writer's data became readable");
  }

  const StormOptions& options_;
  BenchmarkCluster cluster_;
  std::optional<PatternFile> writer_;
  std::vector<std::future<Result<ReaderOutcome>>> readers_;
  TimePoint start_time_;
  nlohmann::ordered_json report_;
};

Result<void> run_storm(const StormOptions& options) {
  if (options.file_size > kSpillSize) {
    return make_error(ErrorCode::kInvalidArgument, "--size {} exceeds the writer's spill size {}",
                      options.file_size, kSpillSize);
  }
  catch_interruption();
  return StormBenchmark(options).run_storm();
}

}  // namespace

void add_storm_command(Command parent) {
  Command command = parent.add_subcommand(
      "storm", "Have many clients of a temporary cluster open a file during its slow flush");
  StormOptions& options = command.set_action(run_storm);
  command.add_count({"--readers", "Each has its own mount process"}, options.reader_count, 1,
                    kMaxMountCount - 1);
  command.add_count({"--whole-readers", "Readers that verify the whole file, not only a sample"},
                    options.whole_reader_count, 0, kMaxMountCount);
  command.add_size({"--size", "Dirty data of the writer"}, options.file_size, 256 * kMiB);
  add_stale_end_of_file_option(command, options.allows_stale_end_of_file);
  command.add_duration({"--lease", "Of the cluster"}, options.lease_duration);
  command.add_duration({"--flush-duration", "The flush is slowed to last this long"},
                       options.flush_duration);
  command.add_duration({"--timeout", "For the readers, after --flush-duration"}, options.timeout);
  command.add_choice({"--publish", "A new file, or an overwrite of one that the readers cache"},
                     options.publish_mode, {"new", "overwrite"});
  command.add_choice({"--writer-fault", "The signal that the writer gets in mid-flush"},
                     options.writer_fault, {"none", "kill", "stop"});
}

}  // namespace capfs
