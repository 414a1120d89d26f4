#include <csignal>
#include <future>
#include <nlohmann/json.hpp>

#include "bench/commands.h"
#include "bench/handoff_report.h"
#include "bench/interruption.h"
#include "bench/pattern_file.h"
#include "bench/steady_load.h"

namespace capfs {
namespace {

using Clock = std::chrono::steady_clock;
using Milliseconds = std::chrono::duration<double, std::milli>;

constexpr uint32_t kDeadReaderIndex = SteadyLoad::kMountCount;
constexpr uint32_t kDeadWriterIndex = kDeadReaderIndex + 1;
constexpr uint32_t kWaiterIndex = kDeadWriterIndex + 1;
constexpr uint64_t kHeldFileSize = kMiB;
// Before the fault. A random part of a second is added, to vary the phase of all timers.
constexpr Duration kMinBaselineDuration = 2s;
// After the fault. It covers the failure detection and the change of the cluster map.
constexpr Duration kMinOutageDuration = 4s;

struct FailoverOptions {
  std::string victim = "leader";
  std::string signal_name = "kill";
  uint32_t round_count = 5;
  uint32_t metadata_server_count = 3;
  uint32_t data_server_count = 3;
  Duration lease_duration = 10s;
  bool is_json = false;
};

// Files on which the clients that will die hold capabilities: one cached, and one dirty.
class HeldFiles {
 public:
  HeldFiles(const BenchmarkCluster& cluster, uint32_t round_index)
      : cluster_(cluster), old_seed_(2 * uint64_t{round_index}), new_seed_(old_seed_ + 1) {}

  Result<void> acquire_capabilities() {
    for (const char* name : {"cached", "dirty"}) {
      CAPFS_RETURN_IF_ERROR(
          save_pattern_file(get_path(kWaiterIndex, name), old_seed_, kHeldFileSize));
    }
    CAPFS_RETURN_IF_ERROR(
        verify_pattern_file(get_path(kDeadReaderIndex, "cached"), old_seed_, kHeldFileSize));
    CAPFS_ASSIGN_OR_RETURN(dirty_file_, write_pattern_file(get_path(kDeadWriterIndex, "dirty"),
                                                           new_seed_, kHeldFileSize));
    return {};
  }

  Result<void> overwrite_cached_file() const {
    return save_pattern_file(get_path(kWaiterIndex, "cached"), new_seed_, kHeldFileSize);
  }

  // The write is lost unless it was committed before the fault; the old bytes are wrong either way.
  Result<void> read_dirty_file() const {
    Result<void> result =
        verify_pattern_file(get_path(kWaiterIndex, "dirty"), new_seed_, kHeldFileSize);
    return has_error(result, ErrorCode::kIoError) ? Result<void>() : result;
  }

  // Call once the dead clients run again.
  Result<void> verify_cached_file() const {
    return verify_pattern_file(get_path(kDeadReaderIndex, "cached"), new_seed_, kHeldFileSize);
  }

 private:
  std::filesystem::path get_path(uint32_t client_index, const char* name) const {
    return cluster_.get_mount_point(client_index) / fmt::format("{}-{}", name, old_seed_);
  }

  const BenchmarkCluster& cluster_;
  uint64_t old_seed_;
  uint64_t new_seed_;
  std::optional<PatternFile> dirty_file_;
};

class FailoverBenchmark {
 public:
  explicit FailoverBenchmark(const FailoverOptions& options) : options_(options) {}

  Result<void> run_rounds() {
    CAPFS_RETURN_IF_ERROR(
        cluster_.start({{"--mounts", std::to_string(kWaiterIndex + 1)},
                        {"--metadata-servers", std::to_string(options_.metadata_server_count)},
                        {"--data-servers", std::to_string(options_.data_server_count)},
                        {"--lease", format_duration(options_.lease_duration)},
                        {"--cache-size", "0"},
                        {"--memory-cache-size", "4MiB"}}));
    CAPFS_RETURN_IF_ERROR(load_.start_threads());
    for (uint32_t round_index = 0; round_index < options_.round_count; ++round_index) {
      HeldFiles held_files(cluster_, round_index);
      if (Result<void> result = run_round(round_index, held_files); !result) {
        // Closing a file would wait for its suspended client.
        std::ignore = cluster_.stop();
        return result;
      }
    }
    return {};
  }

  void print_report() {
    nlohmann::ordered_json json{{"victim", options_.victim},
                                {"signal", options_.signal_name},
                                {"verified_operation_count", load_.get_operation_count()},
                                {"longest_ms", times_ms_}};
    if (options_.is_json) return fmt::print("{}\n", json.dump(2));
    fmt::print("Failover: victim {}, signal {}, rounds {}, verified operations {}\n",
               options_.victim, options_.signal_name, options_.round_count,
               load_.get_operation_count());
    for (const auto& [phase, operations] : times_ms_) {
      for (const auto& [name, times] : operations) {
        fmt::print("  {:<9} {:<19} worst {:>5.0f} ms, median {:>5.0f} ms, by round: {:.0f}\n",
                   phase, name, compute_percentile(times, 100), compute_percentile(times, 50),
                   fmt::join(times, " "));
      }
    }
  }

 private:
  bool has_client_victims() const { return options_.victim.ends_with("clients"); }

  Result<std::vector<DaemonId>> select_victims(uint32_t round_index) const {
    std::vector<DaemonId> ids;
    if (options_.victim.starts_with("leader")) {
      CAPFS_ASSIGN_OR_RETURN(const ShardStatus status, cluster_.query_shard_status());
      ids.push_back({DaemonKind::kMetadata, status.leader_index.value_or(0)});
    }
    if (options_.victim == "data-server") {
      ids.push_back({DaemonKind::kData, round_index % options_.data_server_count});
    }
    if (has_client_victims()) {
      ids.push_back({DaemonKind::kClient, kDeadReaderIndex});
      ids.push_back({DaemonKind::kClient, kDeadWriterIndex});
    }
    return ids;
  }

  Result<void> record_phase(const std::string& phase) {
    CAPFS_ASSIGN_OR_RETURN(const OperationDurations durations, load_.take_longest_durations());
    for (const auto& [name, duration] : durations) {
      times_ms_[phase][name].push_back(Milliseconds(duration).count());
    }
    return {};
  }

  Result<void> measure_conflicts(const HeldFiles& held_files, TimePoint fault_time) {
    const auto start_operation = [&](Result<void> (HeldFiles::*operation)() const) {
      return std::async(std::launch::async, [&, operation]() -> Result<Duration> {
        CAPFS_RETURN_IF_ERROR((held_files.*operation)());
        return Clock::now() - fault_time;
      });
    };
    std::map<std::string, std::future<Result<Duration>>> operations;
    operations["conflicting_write"] = start_operation(&HeldFiles::overwrite_cached_file);
    operations["conflicting_read"] = start_operation(&HeldFiles::read_dirty_file);
    for (auto& [name, operation] : operations) {
      CAPFS_ASSIGN_OR_RETURN(const Duration duration, operation.get());
      times_ms_["outage"][name].push_back(Milliseconds(duration).count());
    }
    return {};
  }

  Result<void> run_round(uint32_t round_index, HeldFiles& held_files) {
    CAPFS_RETURN_IF_ERROR(load_.take_longest_durations());
    std::this_thread::sleep_for(kMinBaselineDuration + (std::random_device{}() % 1000 * 1ms));
    CAPFS_ASSIGN_OR_RETURN(const std::vector<DaemonId> victims, select_victims(round_index));
    CAPFS_RETURN_IF_ERROR(record_phase("baseline"));
    if (has_client_victims()) CAPFS_RETURN_IF_ERROR(held_files.acquire_capabilities());

    const TimePoint fault_time = Clock::now();
    CAPFS_RETURN_IF_ERROR(
        cluster_.send_signal(victims, options_.signal_name == "kill" ? SIGKILL : SIGSTOP));
    if (has_client_victims()) CAPFS_RETURN_IF_ERROR(measure_conflicts(held_files, fault_time));
    std::this_thread::sleep_until(fault_time + kMinOutageDuration);
    CAPFS_RETURN_IF_ERROR(record_phase("outage"));

    CAPFS_RETURN_IF_ERROR(cluster_.restore_processes());
    if (has_client_victims()) CAPFS_RETURN_IF_ERROR(held_files.verify_cached_file());
    return record_phase("recovery");
  }

  const FailoverOptions& options_;
  BenchmarkCluster cluster_;
  SteadyLoad load_{cluster_};
  // The longest time in each round, by phase and operation.
  std::map<std::string, std::map<std::string, std::vector<double>>> times_ms_;
};

Result<void> run_failover(const FailoverOptions& options) {
  catch_interruption();
  FailoverBenchmark benchmark(options);
  CAPFS_RETURN_IF_ERROR(benchmark.run_rounds());
  benchmark.print_report();
  return {};
}

}  // namespace

void add_failover_command(Command parent) {
  Command command = parent.add_subcommand(
      "failover", "Measure the longest operations after a process of a temporary cluster dies");
  FailoverOptions& options = command.set_action(run_failover);
  command.add_choice({"--victim", "The processes that die in each round"}, options.victim,
                     {"leader", "leader-and-clients", "clients", "data-server"});
  command.add_choice({"--signal", "kill: peers see a reset. stop: peers see no reply"},
                     options.signal_name, {"kill", "stop"});
  command.add_count({"--rounds", "Faults, each followed by a recovery"}, options.round_count, 1,
                    100'000);
  command.add_count({"--metadata-servers", "Of the cluster"}, options.metadata_server_count, 3, 9);
  command.add_count({"--data-servers", "Of the cluster"}, options.data_server_count, 3, 1024);
  command.add_duration({"--lease", "Of the cluster"}, options.lease_duration);
  command.add_flag({"--json", "Print a JSON object"}, options.is_json);
}

}  // namespace capfs
