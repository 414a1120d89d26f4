#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace capfs {

struct ProgramResult {
  // Fails, with the output, unless the exit status is 0.
  Result<void> check_success() const;

  // 128 plus the signal number after a signal, and -1 if the program did not start or timed out.
  int exit_status = -1;
  std::string output;
  std::string error_output;
};

struct ProgramOptions {
  Duration timeout = 300s;
  int extra_descriptor = -1;  // See SpawnOptions.
};

// Runs `arguments[0]`, which is searched in PATH, without a shell. Kills it after the timeout.
ProgramResult run_program(std::vector<std::string> arguments, const ProgramOptions& options = {});

// Returns the path of the built `capfs`.
std::string get_capfs_path();
// Appends the option that a command which mounts needs if the tests run in a child PID namespace.
std::vector<std::string> add_namespace_option(std::vector<std::string> arguments);
ProgramResult run_capfs(std::vector<std::string> arguments, const ProgramOptions& options = {});

// Polls `is_done`. Returns false if `timeout` expires first.
bool wait_until(const std::function<bool()>& is_done, Duration timeout = 60s);

}  // namespace capfs
