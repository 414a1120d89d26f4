#include "bench/benchmark_cluster.h"

#include <csignal>

#include "base/text.h"
#include "bench/benchmark_mounts.h"
#include "cli/cluster_directory.h"

namespace capfs {

BenchmarkCluster::~BenchmarkCluster() {
  if (const Result<void> result = stop(); !result) {
    fmt::print(stderr, "capfs: the cluster in {} is still running: {}\n",
               escape_bytes(directory_.native()), result.error().message);
    return;
  }
  std::error_code ignored_error;
  if (!directory_.empty()) std::filesystem::remove_all(directory_, ignored_error);
}

Result<void> BenchmarkCluster::start(OptionValues options) {
  // The benchmarks use only the root shard, whose leader must not move back during a measurement.
  options.try_emplace("--shards", "1");
  CAPFS_ASSIGN_OR_RETURN(directory_, create_temporary_directory());
  // A failed `dev up` stops what it has started.
  CAPFS_RETURN_IF_ERROR(run_dev_command("up", options));
  is_running_ = true;
  CAPFS_ASSIGN_OR_RETURN(caller_,
                         RpcCaller::create({directory_ / kClusterFileName}, Role::kAdministrator));
  return {};
}

Result<void> BenchmarkCluster::restore_processes() { return run_dev_command("up", {}); }

Result<void> BenchmarkCluster::stop() {
  if (is_running_) CAPFS_RETURN_IF_ERROR(run_dev_command("down", {{"--flush-timeout", "0s"}}));
  is_running_ = false;
  return {};
}

Result<void> BenchmarkCluster::run_dev_command(const std::string& command,
                                               const OptionValues& options) const {
  // The child closes its copies of this process's descriptors, which waits for their mounts.
  const DaemonDirectory daemons(directory_);
  for (const DaemonId id : daemons.list_daemons()) {
    if (const std::optional<Process> process = daemons.find_process(id))
      process->send_signal(SIGCONT);
  }
  CAPFS_ASSIGN_OR_RETURN(const std::string program, get_program_path());
  // Detached, so that a SIGINT from the terminal cannot leave a half-started cluster.
  SpawnOptions spawn_options{.arguments = {program, "dev", command, directory_},
                             .output_file = directory_ / "dev.log",
                             .is_detached = true};
  std::ranges::copy(format_arguments(options), std::back_inserter(spawn_options.arguments));
  CAPFS_ASSIGN_OR_RETURN(Process process, Process::spawn(spawn_options));
  while (!process.wait_for_exit(1h)) {
  }
  if (process.get_exit_status() == 0) return {};
  return make_error(ErrorCode::kUnavailable, "`capfs dev {}` failed:{}", command,
                    read_log_tail(spawn_options.output_file));
}

std::filesystem::path BenchmarkCluster::get_mount_point(uint32_t client_index) const {
  return DaemonDirectory(directory_).get_mount_point(client_index);
}

Result<void> BenchmarkCluster::send_signal(const std::vector<DaemonId>& ids,
                                           int signal_number) const {
  std::vector<Process> processes;
  for (const DaemonId id : ids) {
    std::optional<Process> process = DaemonDirectory(directory_).find_process(id);
    if (!process) {
      return make_error(ErrorCode::kNotFound, "{} is not running:{}", id.get_name(),
                        read_log_tail(directory_ / "log" / (id.get_name() + ".log")));
    }
    processes.push_back(std::move(*process));
  }
  for (const Process& process : processes) process.send_signal(signal_number);
  return {};
}

Result<ShardStatus> BenchmarkCluster::query_shard_status() const {
  ClusterStatus status = query_cluster_status(*caller_);
  if (status.shards.front().statistics) return std::move(status.shards.front());
  return make_error(ErrorCode::kUnavailable, "{}", fmt::join(status.list_problems(), " "));
}

}  // namespace capfs
