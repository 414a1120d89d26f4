#include "dev/process.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <deque>
#include <fstream>
#include <iterator>
#include <set>

#include "base/text.h"
#include "base/whole_file.h"

namespace capfs {
namespace {

constexpr size_t kLogTailLineCount = 8;

void add_file_actions(const SpawnOptions& options, posix_spawn_file_actions_t* actions) {
  constexpr int kAppendFlags = O_WRONLY | O_CREAT | O_APPEND;
  int first_closed_descriptor = kExtraDescriptorNumber;
  if (options.extra_descriptor >= 0) {
    ::posix_spawn_file_actions_adddup2(actions, options.extra_descriptor, kExtraDescriptorNumber);
    ++first_closed_descriptor;
  }
  ::posix_spawn_file_actions_addopen(actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  ::posix_spawn_file_actions_addopen(actions, STDOUT_FILENO, options.output_file.c_str(),
                                     kAppendFlags, 0644);
  if (options.error_file.empty()) {
    ::posix_spawn_file_actions_adddup2(actions, STDOUT_FILENO, STDERR_FILENO);
  } else {
    ::posix_spawn_file_actions_addopen(actions, STDERR_FILENO, options.error_file.c_str(),
                                       kAppendFlags, 0644);
  }
  ::posix_spawn_file_actions_addclosefrom_np(actions, first_closed_descriptor);
  if (options.is_detached) ::posix_spawn_file_actions_addchdir_np(actions, "/");
}

void set_attributes(const SpawnOptions& options, posix_spawnattr_t* attributes) {
  sigset_t signals;
  sigemptyset(&signals);
  ::posix_spawnattr_setsigmask(attributes, &signals);
  sigfillset(&signals);
  ::posix_spawnattr_setsigdefault(attributes, &signals);
  ::posix_spawnattr_setflags(attributes, POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF |
                                             (options.is_detached ? POSIX_SPAWN_SETSID : 0));
}

}  // namespace

Result<Process> Process::spawn(const SpawnOptions& options) {
  posix_spawn_file_actions_t actions;
  posix_spawnattr_t attributes;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawnattr_init(&attributes);
  const absl::Cleanup destroyer = [&] {
    ::posix_spawn_file_actions_destroy(&actions);
    ::posix_spawnattr_destroy(&attributes);
  };
  add_file_actions(options, &actions);
  set_attributes(options, &attributes);

  std::vector<char*> arguments;
  arguments.reserve(options.arguments.size() + 1);
  for (const std::string& argument : options.arguments) {
    arguments.push_back(const_cast<char*>(argument.c_str()));
  }
  arguments.push_back(nullptr);
  pid_t process_id = 0;
  const int error_number =
      ::posix_spawnp(&process_id, arguments[0], &actions, &attributes, arguments.data(), environ);
  if (error_number != 0) {
    return make_system_error(error_number, fmt::format("start {} with the output file {}",
                                                       escape_bytes(options.arguments[0]),
                                                       escape_bytes(options.output_file.native())));
  }
  return open(process_id);
}

Result<Process> Process::open(pid_t process_id) {
  FileDescriptor descriptor(static_cast<int>(::syscall(SYS_pidfd_open, process_id, 0)));
  if (descriptor.is_open()) return Process(process_id, std::move(descriptor));
  return make_system_error(errno, fmt::format("open process {}", process_id));
}

Result<std::string> Process::read_identity() const {
  // Counted from the field after the command name, which may contain spaces.
  constexpr size_t kStartTimeIndex = 19;
  CAPFS_ASSIGN_OR_RETURN(const std::string boot_id,
                         read_whole_file("/proc/sys/kernel/random/boot_id"));
  CAPFS_ASSIGN_OR_RETURN(const std::string status,
                         read_whole_file(fmt::format("/proc/{}/stat", process_id_)));
  const std::vector<std::string> fields =
      absl::StrSplit(status.substr(status.rfind(')') + 1), ' ', absl::SkipEmpty());
  if (fields.size() <= kStartTimeIndex) {
    return make_error(ErrorCode::kCorrupt, "/proc/{}/stat has no start time", process_id_);
  }
  return fmt::format("{}{}\n", boot_id, fields[kStartTimeIndex]);
}

void Process::send_signal(int signal_number) const {
  ::syscall(SYS_pidfd_send_signal, descriptor_.get(), signal_number, nullptr, 0);
}

std::vector<Process> Process::list_children() const {
  const auto read_child_ids = [this] {
    std::ifstream stream(fmt::format("/proc/{0}/task/{0}/children", process_id_));
    return std::set<pid_t>(std::istream_iterator<pid_t>(stream), {});
  };
  std::vector<Process> children;
  for (const pid_t child_id : read_child_ids()) {
    Result<Process> child = open(child_id);
    // Either ID may have been recycled before the open.
    if (child && read_child_ids().contains(child_id) && is_running()) {
      children.push_back(std::move(*child));
    }
  }
  return children;
}

bool Process::wait_for_exit(Duration timeout) const {
  return wait_until_readable(descriptor_, timeout);
}

std::optional<int> Process::get_exit_status() {
  siginfo_t event{};
  if (!exit_status_ && ::waitid(P_PIDFD, descriptor_.get(), &event, WEXITED | WNOHANG) == 0 &&
      event.si_pid != 0) {
    exit_status_ = event.si_status + (event.si_code == CLD_EXITED ? 0 : 128);
  }
  return exit_status_;
}

bool wait_until_readable(const FileDescriptor& descriptor, Duration timeout) {
  const auto timeout_ms = std::chrono::ceil<std::chrono::milliseconds>(
      std::clamp<Duration>(timeout, Duration::zero(), 24h));
  pollfd request{.fd = descriptor.get(), .events = POLLIN};
  return TEMP_FAILURE_RETRY(::poll(&request, 1, static_cast<int>(timeout_ms.count()))) > 0;
}

Result<Pipe> create_pipe() {
  std::array<int, 2> descriptors{};
  if (::pipe2(descriptors.data(), O_CLOEXEC) != 0) return make_system_error(errno, "create a pipe");
  return Pipe{FileDescriptor(descriptors[0]), FileDescriptor(descriptors[1])};
}

Result<std::string> get_program_path() {
  std::error_code error;
  const std::filesystem::path path = std::filesystem::read_symlink("/proc/self/exe", error);
  if (error) return make_system_error(error.value(), "read /proc/self/exe");
  return path.native();
}

std::string read_log_tail(const std::filesystem::path& log_file, uint64_t start_offset) {
  std::ifstream stream(log_file);
  stream.seekg(static_cast<std::streamoff>(start_offset));
  std::deque<std::string> lines;
  for (std::string line; std::getline(stream, line);) {
    if (lines.size() == kLogTailLineCount) lines.pop_front();
    lines.push_back("\n  " + line);
  }
  return fmt::format("{}", fmt::join(lines, ""));
}

}  // namespace capfs
