#pragma once

#include <filesystem>
#include <vector>

#include "cli/command_line.h"
#include "cli/process_runtime.h"
#include "dev/process.h"

namespace capfs {

// Worker processes on this machine, which join a coordinator like those of other machines. Destroy
// it after the coordinator has dismissed them.
class LocalWorkers {
 public:
  // `command` is a subcommand of `capfs bench`. `timeout` is for a worker to join, and to exit.
  LocalWorkers(std::string command, ClusterAccess access, Duration timeout)
      : command_(std::move(command)), access_(std::move(access)), timeout_(timeout) {}
  LocalWorkers(const LocalWorkers&) = delete;
  LocalWorkers& operator=(const LocalWorkers&) = delete;
  // Kills the workers that do not exit, and removes the directory.
  ~LocalWorkers();

  // Returns a directory below TMPDIR for the workers' files.
  Result<std::filesystem::path> ensure_directory();
  Result<void> start_worker(OptionValues options);
  Result<void> check_running() const;

 private:
  const std::string command_;
  const ClusterAccess access_;
  const Duration timeout_;
  std::filesystem::path directory_;
  std::vector<Process> processes_;
};

}  // namespace capfs
