#include "support/run_program.h"

#include <sys/mman.h>

#include <csignal>
#include <thread>

#include "base/whole_file.h"
#include "dev/process.h"
#include "fuse/mount/kernel_features.h"

namespace capfs {
namespace {

// An anonymous file that a child process can open by path.
class CaptureFile {
 public:
  std::string get_path() const { return fmt::format("/proc/{}/fd/{}", ::getpid(), file_.get()); }
  std::string read_content() const { return read_whole_file(get_path(), kGiB).value_or(""); }

 private:
  FileDescriptor file_{::memfd_create("output", MFD_CLOEXEC)};
};

}  // namespace

Result<void> ProgramResult::check_success() const {
  if (exit_status == 0) return {};
  return make_error(ErrorCode::kIoError, "exit status {}\n{}{}", exit_status, output, error_output);
}

ProgramResult run_program(std::vector<std::string> arguments, const ProgramOptions& options) {
  const CaptureFile output;
  const CaptureFile error_output;
  Result<Process> process = Process::spawn({.arguments = std::move(arguments),
                                            .output_file = output.get_path(),
                                            .error_file = error_output.get_path(),
                                            .extra_descriptor = options.extra_descriptor});
  if (!process) return {.error_output = process.error().message};
  const bool has_exited = process->wait_for_exit(options.timeout);
  process->send_signal(SIGKILL);
  return {.exit_status = has_exited ? process->get_exit_status().value_or(-1) : -1,
          .output = output.read_content(),
          .error_output = error_output.read_content() + (has_exited ? "" : "(timed out)")};
}

std::string get_capfs_path() { return CAPFS_PROGRAM_PATH; }

std::vector<std::string> add_namespace_option(std::vector<std::string> arguments) {
  if (!fuse::is_in_initial_pid_namespace()) arguments.emplace_back("--allow-stale-end-of-file");
  return arguments;
}

ProgramResult run_capfs(std::vector<std::string> arguments, const ProgramOptions& options) {
  arguments.insert(arguments.begin(), get_capfs_path());
  return run_program(std::move(arguments), options);
}

bool wait_until(const std::function<bool()>& is_done, Duration timeout) {
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  while (!is_done()) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(20ms);
  }
  return true;
}

}  // namespace capfs
