#include "bench/local_workers.h"

#include <algorithm>
#include <csignal>

#include "bench/interruption.h"

namespace capfs {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::string_view kLogName = "workers.log";

}  // namespace

LocalWorkers::~LocalWorkers() {
  const TimePoint deadline = Clock::now() + (check_interruption() ? timeout_ : 1s);
  for (const Process& process : processes_) {
    if (!process.wait_for_exit(deadline - Clock::now())) process.send_signal(SIGKILL);
  }
  std::error_code ignored_error;
  if (!directory_.empty()) std::filesystem::remove_all(directory_, ignored_error);
}

Result<std::filesystem::path> LocalWorkers::ensure_directory() {
  if (directory_.empty()) {
    CAPFS_ASSIGN_OR_RETURN(directory_, create_temporary_directory());
  }
  return directory_;
}

Result<void> LocalWorkers::start_worker(OptionValues options) {
  options["--cluster"] = access_.cluster_file;
  options["--join-timeout"] = format_duration(timeout_);
  if (!access_.credentials_file.empty()) options["--credentials"] = access_.credentials_file;
  CAPFS_ASSIGN_OR_RETURN(const std::filesystem::path directory, ensure_directory());
  CAPFS_ASSIGN_OR_RETURN(const std::string program, get_program_path());
  std::vector<std::string> arguments = format_arguments(options);
  arguments.insert(arguments.begin(), {program, "bench", command_});
  CAPFS_ASSIGN_OR_RETURN(Process process, Process::spawn({.arguments = std::move(arguments),
                                                          .output_file = directory / kLogName}));
  processes_.push_back(std::move(process));
  return {};
}

Result<void> LocalWorkers::check_running() const {
  if (std::ranges::all_of(processes_, &Process::is_running)) return {};
  return make_error(ErrorCode::kUnavailable, "a local `capfs bench {}` exited:{}", command_,
                    read_log_tail(directory_ / kLogName));
}

}  // namespace capfs
