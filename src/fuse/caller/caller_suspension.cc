#include "fuse/caller/caller_suspension.h"

#include <fcntl.h>
#include <sys/ptrace.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/user.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstddef>

#include "fuse/caller/process_inspection.h"

namespace capfs::fuse {
namespace {

std::shared_mutex& get_exit_mutex() {
  static std::shared_mutex mutex;
  return mutex;
}

}  // namespace

std::unique_lock<std::shared_mutex> try_exclude_suspensions() {
  return {get_exit_mutex(), std::try_to_lock};
}

CallerSuspension::CallerSuspension(uint32_t thread_id, const std::vector<int64_t>& call_numbers,
                                   long trace_options)
    : exit_lock_(get_exit_mutex()), thread_id_(static_cast<pid_t>(thread_id)) {
  const std::optional<SystemCall> call = read_system_call(thread_id, /*timeout=*/60s);
  if (!call || std::ranges::count(call_numbers, call->number) == 0) return;
  raw_call_number_ = call->raw_number;
  is_attached_ = ptrace(PTRACE_SEIZE, thread_id_, nullptr, trace_options) == 0;
  if (is_attached_) ptrace(PTRACE_INTERRUPT, thread_id_, nullptr, nullptr);
}

CallerSuspension::~CallerSuspension() {
  // A killed thread cannot be detached, and its parent sees the exit only after its tracer.
  while (wait_for_stop() && ptrace(PTRACE_DETACH, thread_id_, nullptr, intercepted_signal_) != 0) {
    is_stopped_ = false;
  }
}

bool CallerSuspension::wait_for_stop() {
  if (!is_attached_ || is_stopped_) return is_stopped_;
  int status = 0;
  is_stopped_ = TEMP_FAILURE_RETRY(waitpid(thread_id_, &status, __WALL | __WNOTHREAD)) > 0 &&
                WIFSTOPPED(status);
  is_attached_ = is_stopped_;
  constexpr int kEventShift = 16;
  if (is_stopped_ && status >> kEventShift == 0) intercepted_signal_ = WSTOPSIG(status);
  return is_stopped_;
}

#ifdef __x86_64__
bool CallerSuspension::can_restart_call() const { return is_attached_; }

// The kernel examines the result when the thread continues.
void CallerSuspension::restart_call(std::initializer_list<int> error_numbers) {
  constexpr int64_t kRestartResult = -513;  // -ERESTARTNOINTR
  user_regs_struct registers{};
  if (wait_for_stop() && ptrace(PTRACE_GETREGS, thread_id_, nullptr, &registers) == 0 &&
      std::cmp_equal(registers.orig_rax, raw_call_number_) &&
      std::ranges::count(error_numbers, -static_cast<int64_t>(registers.rax)) > 0) {
    ptrace(PTRACE_POKEUSER, thread_id_, offsetof(user_regs_struct, rax), kRestartResult);
  }
}
#else
bool CallerSuspension::can_restart_call() const { return false; }
void CallerSuspension::restart_call(std::initializer_list<int>) {}
#endif

bool can_suspend_caller(uint32_t thread_id) {
  static const bool kHasSystemCalls = ptrace(PTRACE_INTERRUPT, 0, nullptr, nullptr) != 0 &&
                                      errno == ESRCH && syscall(SYS_pidfd_getfd, -1, 0, 0) < 0 &&
                                      errno == EBADF;
  return kHasSystemCalls && !is_tracing_denied(thread_id) &&
         read_thread_file(thread_id, "status").find("\nTracerPid:\t0\n") != std::string::npos;
}

FileDescriptor copy_caller_descriptor(uint32_t thread_id, int descriptor, InodeId inode_id) {
  constexpr int kThreadFlag = O_EXCL;  // PIDFD_THREAD, which Debian 12's headers lack.
  const FileDescriptor thread(static_cast<int>(syscall(SYS_pidfd_open, thread_id, kThreadFlag)));
  FileDescriptor file(static_cast<int>(syscall(SYS_pidfd_getfd, thread.get(), descriptor, 0)));
  struct statx status{};
  if (statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_INO, &status) != 0 ||
      status.stx_ino != inode_id) {
    return {};
  }
  return file;
}

}  // namespace capfs::fuse
