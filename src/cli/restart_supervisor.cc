#include "cli/restart_supervisor.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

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

class RestartSupervisor {
 public:
  RestartSupervisor(fuse::RestartState& state, const sigset_t& signals)
      : state_(state), signals_(signals) {}

  // Returns once the next daemon may start. Otherwise it exits. Returns false if a crashed daemon's
  // successor has ended before it started its watchdog, so the earlier one still holds the mount.
  bool wait_for_crash(pid_t daemon_id, uint64_t generation) {
    daemon_id_ = daemon_id;
    daemon_status_.reset();
    const Clock::time_point start_time = Clock::now();
    // A thread that waits for a held request delays the status, so the watchdog reports the crash.
    while (state_.handed_over_generation < generation) {
      if (pid_t watchdog_id = state_.watchdog_id;
          daemon_status_ && watchdog_id <= 0 && state_.drained_generation + 1 < generation &&
          state_.watchdog_id.compare_exchange_strong(watchdog_id, 0)) {
        admit_restart(start_time);
        return false;
      }
      const bool has_ended =
          state_.is_cancelled || (daemon_status_ && !is_process_running(state_.watchdog_id));
      // After a handover, the watchdog's ID can be that of a successor.
      if (has_ended && state_.handed_over_generation < generation) cancel_restarts_and_exit();
      if (!has_ended) handle_next_signal();
    }
    // The state now belongs to the process that has taken over.
    if (state_.drained_generation >= generation) exit_with_daemon();
    admit_restart(start_time);
    return true;
  }

  // Exits unless another daemon may follow the one that was started at `start_time`.
  void admit_restart(Clock::time_point start_time) {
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
      cancel_restarts_and_exit();
    }
    if (is_terminating_ || state_.is_cancelled) cancel_restarts_and_exit();
  }

  [[noreturn]] void cancel_restarts_and_exit() {
    state_.is_cancelled = true;
    exit_with_daemon();
  }

 private:
  [[noreturn]] void exit_with_daemon() {
    // The connection and the locks must end with the daemon and its watchdog.
    close_range(STDERR_FILENO + 1, ~0U, 0);
    while (!daemon_status_) handle_next_signal();
    flush_log();
    exit_with_daemon_status(*daemon_status_);
  }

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

Result<void> supervise_restarts(fuse::RestartState& state, const std::function<void()>& on_forked) {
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
  state.supervisor_id = getpid();
  RestartSupervisor supervisor(state, signals);
  for (uint64_t generation = ++state.generation;;) {
    state.watchdog_id = 0;
    const pid_t daemon_id = fork_without_log_thread();
    if (daemon_id == 0) break;
    if (daemon_id < 0) {
      const auto error = make_system_error(errno, "cannot fork the daemon");
      if (generation == 1) return error;
      spdlog::error("{}", error.value().message);
      supervisor.cancel_restarts_and_exit();
    }
    set_thread_name("capfs-restart");
    on_forked();
    if (!supervisor.wait_for_crash(daemon_id, generation)) continue;
    ++state.crash_count;
    generation = ++state.generation;
  }
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != state.supervisor_id) _exit(EXIT_FAILURE);
  set_thread_name(daemon_name.data());
  pthread_sigmask(SIG_SETMASK, &old_signals, nullptr);
  initialize_log();
  return {};
}

}  // namespace capfs
