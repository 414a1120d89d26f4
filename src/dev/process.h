#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "base/units.h"

namespace capfs {

// The descriptor number that SpawnOptions::extra_descriptor has in the child.
inline constexpr int kExtraDescriptorNumber = 3;

// The child inherits no other descriptor, and has the default signal mask and handlers.
struct SpawnOptions {
  // The first is the program, which is searched in PATH.
  std::vector<std::string> arguments;
  // Receives stdout and stderr, appended.
  std::filesystem::path output_file = "/dev/null";
  // If not empty, receives stderr instead.
  std::filesystem::path error_file;
  int extra_descriptor = -1;
  // Runs in a new session, with "/" as its working directory.
  bool is_detached = false;
};

// Refers to one process, and never to a later one with the same process ID. The destructor has no
// effect on the process.
class Process {
 public:
  static Result<Process> spawn(const SpawnOptions& options);
  static Result<Process> open(pid_t process_id);

  pid_t get_id() const { return process_id_; }
  // Returns the boot ID and the start time, which differ for a recycled process ID.
  Result<std::string> read_identity() const;
  // Has no effect if the process has exited.
  void send_signal(int signal_number) const;
  // Returns the children of its main thread.
  std::vector<Process> list_children() const;
  // Returns false if `timeout` expires first.
  bool wait_for_exit(Duration timeout) const;
  bool is_running() const { return !wait_for_exit(0s); }
  // For a child that has exited: reaps it and returns its exit status, or 128 plus the number of
  // the signal that ended it. Otherwise returns nullopt.
  std::optional<int> get_exit_status();

 private:
  Process(pid_t process_id, FileDescriptor descriptor)
      : process_id_(process_id), descriptor_(std::move(descriptor)) {}

  pid_t process_id_;
  FileDescriptor descriptor_;
  std::optional<int> exit_status_;
};

// Returns false if `timeout` expires before `descriptor` is readable or closed.
bool wait_until_readable(const FileDescriptor& descriptor, Duration timeout);

struct Pipe {
  FileDescriptor read_end;
  FileDescriptor write_end;
};

Result<Pipe> create_pipe();

// Returns the path of the running program.
Result<std::string> get_program_path();

// Returns the last lines of a log that follow `start_offset`, indented, each after a newline.
std::string read_log_tail(const std::filesystem::path& log_file, uint64_t start_offset = 0);

}  // namespace capfs
