#include "cli/restart_supervisor.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <fstream>

#include "base/file_descriptor.h"
#include "base/log.h"
#include "base/thread_pool.h"
#include "cli/daemon_supervisor.h"

namespace capfs {
namespace {

using Clock = std::chrono::steady_clock;

// This many daemons in a row may end before they are stable.
constexpr int kMaxUnstableDaemonCount = 5;
constexpr Duration kMinStableLifetime = 60s;
// SIGKILL is no fault of the daemon, unless each start provokes it, as at a memory limit.
constexpr Duration kMinStableLifetimeBeforeKill = 1s;

bool is_process_running(pid_t process_id) {
  const FileDescriptor process(static_cast<int>(syscall(SYS_pidfd_open, process_id, 0)));
  pollfd exit_event{.fd = process.get(), .events = POLLIN};
  return process.is_open() && poll(&exit_event, 1, /*timeout=*/0) == 0;
}

// Does not sync: the file is meaningless after a power loss.
void write_pid_file(const std::filesystem::path& path, pid_t process_id) {
  if (path.empty()) return;
  const std::string temporary_path = path.native() + ".next";
  if (!(std::ofstream(temporary_path) << process_id << '\n'
                                      << std::flush) ||
      rename(temporary_path.c_str(), path.c_str()) != 0) {
    spdlog::warn("{}", check_system_call(-1, "write", path).error().message);
  }
}

class RestartSupervisor {
 public:
  RestartSupervisor(fuse::RestartState& state, const sigset_t& signals)
      : state_(state), signals_(signals) {}

  // Returns once the next daemon may start. Otherwise it exits.
  void wait_for_crash(pid_t daemon_id) {
    daemon_id_ = daemon_id;
    daemon_status_.reset();
    const Clock::time_point start_time = Clock::now();
    // A thread that waits for a held request delays the status, so the watchdog reports the crash.
    while (state_.handed_over_generation != state_.generation) {
      if (state_.is_cancelled || (daemon_status_ && !is_process_running(state_.watchdog_id))) {
        exit_after_daemon();
      }
      handle_next_signal();
    }
    reap_children();
    const bool is_fault =
        state_.has_daemon_faulted ||
        (daemon_status_ && (!WIFSIGNALED(*daemon_status_) || WTERMSIG(*daemon_status_) != SIGKILL));
    const bool was_stable =
        Clock::now() - start_time >= (is_fault ? kMinStableLifetime : kMinStableLifetimeBeforeKill);
    unstable_count_ = was_stable ? 0 : unstable_count_ + 1;
    if (unstable_count_ >= kMaxUnstableDaemonCount) {
      spdlog::error("not restarting the mount daemon after crash_count={} early crashes in a row",
                    unstable_count_);
      exit_after_daemon();
    }
    if (is_terminating_ || state_.is_cancelled) exit_after_daemon();
  }

  [[noreturn]] void exit_after_daemon() {
    state_.is_cancelled = true;
    // The connection and the locks must end with the daemon and its watchdog.
    close_range(STDERR_FILENO + 1, ~0U, 0);
    while (!daemon_status_) handle_next_signal();
    flush_log();
    exit_with_daemon_status(*daemon_status_);
  }

 private:
  void handle_next_signal() {
    // The watchdog is no child of this process while a thread of its daemon remains.
    const timespec timeout{.tv_sec = 1};
    const int signal_number = sigtimedwait(&signals_, nullptr, &timeout);
    if (signal_number > 0 && signal_number != SIGCHLD &&
        signal_number != fuse::kRestartStateSignal) {
      is_terminating_ = true;
      if (!daemon_status_) kill(daemon_id_, signal_number);
    }
    reap_children();
  }

  void reap_children() {
    int status = 0;
    for (pid_t child_id = 0; (child_id = waitpid(-1, &status, WNOHANG)) > 0;) {
      if (child_id == daemon_id_) daemon_status_ = status;
    }
  }

  fuse::RestartState& state_;
  const sigset_t signals_;
  pid_t daemon_id_ = 0;
  std::optional<int> daemon_status_;
  int unstable_count_ = 0;
  bool is_terminating_ = false;
};

}  // namespace

Result<void> supervise_restarts(fuse::RestartState& state, const std::filesystem::path& pid_file) {
  sigset_t signals;
  sigset_t old_signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGTERM, SIGINT, SIGHUP, SIGCHLD, fuse::kRestartStateSignal})
    sigaddset(&signals, signal_number);
  std::signal(SIGCHLD, SIG_DFL);
  pthread_sigmask(SIG_BLOCK, &signals, &old_signals);
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  std::array<char, 16> daemon_name{};
  prctl(PR_GET_NAME, daemon_name.data());
  RestartSupervisor supervisor(state, signals);
  while (true) {
    state.watchdog_id = 0;
    ++state.generation;
    const pid_t daemon_id = fork_without_log_thread();
    if (daemon_id == 0) break;
    if (daemon_id < 0) {
      const auto error = make_system_error(errno, "cannot fork the daemon");
      if (state.generation == 1) return error;
      spdlog::error("{}", error.value().message);
      supervisor.exit_after_daemon();
    }
    set_thread_name("capfs-restart");
    supervisor.wait_for_crash(daemon_id);
  }
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != state.supervisor_id) _exit(EXIT_FAILURE);
  set_thread_name(daemon_name.data());
  pthread_sigmask(SIG_SETMASK, &old_signals, nullptr);
  initialize_log();
  // Before the first reply, so that the caller of any completed request finds this daemon.
  write_pid_file(pid_file, getpid());
  return {};
}

}  // namespace capfs
