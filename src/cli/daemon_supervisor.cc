#include "cli/daemon_supervisor.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/log.h"
#include "base/thread_pool.h"
#include "fuse/mount/kernel_features.h"

namespace capfs {
namespace {

// The watchdog of an aborted connection stays until the last descriptor is closed.
void wait_for_orphans() {
  constexpr Duration kTimeout = 60s;
  constexpr Duration kPollInterval = 10ms;
  for (Duration elapsed{0}; elapsed < kTimeout && waitpid(-1, nullptr, WNOHANG) >= 0;
       elapsed += kPollInterval) {
    std::this_thread::sleep_for(kPollInterval);
  }
}

[[noreturn]] void run_supervisor(pid_t daemon_id, const sigset_t& signals) {
  set_thread_name("capfs-init");
  while (true) {
    int signal_number = 0;
    sigwait(&signals, &signal_number);
    if (signal_number != SIGCHLD) kill(daemon_id, signal_number);
    int status = 0;
    for (pid_t child_id = 0; (child_id = waitpid(-1, &status, WNOHANG)) > 0;) {
      if (child_id == daemon_id) exit_with_daemon_status(status);
    }
  }
}

}  // namespace

void exit_with_daemon_status(int status) {
  constexpr int kSignalStatusBase = 128;
  if (WIFEXITED(status)) _exit(WEXITSTATUS(status));
  wait_for_orphans();
  _exit(kSignalStatusBase + WTERMSIG(status));
}

Result<void> supervise_daemon_in_container() {
  if (fuse::is_in_initial_pid_namespace() || (getpid() != 1 && getppid() != 1)) return {};
  sigset_t signals;
  sigset_t old_signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGTERM, SIGINT, SIGHUP, SIGCHLD})
    sigaddset(&signals, signal_number);
  std::signal(SIGCHLD, SIG_DFL);
  pthread_sigmask(SIG_BLOCK, &signals, &old_signals);
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  const pid_t daemon_id = fork_without_log_thread();
  if (daemon_id < 0) return make_system_error(errno, "cannot fork the daemon");
  if (daemon_id > 0) run_supervisor(daemon_id, signals);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  pthread_sigmask(SIG_SETMASK, &old_signals, nullptr);
  initialize_log();
  return {};
}

}  // namespace capfs
