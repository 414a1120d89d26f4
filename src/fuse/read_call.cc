#include "fuse/read_call.h"

#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/user.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <cstddef>
#include <sstream>

#include "fuse/process_inspection.h"

namespace capfs::fuse {
namespace {

bool is_plain_read(const SystemCall& call) {
  constexpr std::array kNumbers{SYS_read, SYS_pread64, SYS_readv, SYS_preadv, SYS_preadv2};
  return std::ranges::count(kNumbers, call.number) > 0;
}

// Returns the offset at `address` or, if that is 0, the position of `descriptor`.
std::optional<uint64_t> read_offset(uint32_t thread_id, uint64_t descriptor, uint64_t address = 0) {
  uint64_t offset = 0;
  if (address != 0) {
    const iovec local{&offset, sizeof(offset)};
    const iovec remote{std::bit_cast<void*>(address), sizeof(offset)};
    const ssize_t size = process_vm_readv(static_cast<pid_t>(thread_id), &local, 1, &remote, 1, 0);
    return size == sizeof(offset) ? std::optional(offset) : std::nullopt;
  }
  std::istringstream fields(
      read_thread_file(thread_id, "fdinfo/" + std::to_string(static_cast<int>(descriptor))));
  std::string label;
  return fields >> label >> offset ? std::optional(offset) : std::nullopt;
}

std::optional<uint64_t> find_source_offset(uint32_t thread_id, const SystemCall& call) {
  const auto& arguments = call.arguments;
  switch (call.number) {
    case SYS_read:
    case SYS_readv:
      return read_offset(thread_id, arguments[0]);
    case SYS_pread64:
    case SYS_preadv:
    case SYS_preadv2:
      return arguments[3] == UINT64_MAX ? read_offset(thread_id, arguments[0]) : arguments[3];
    case SYS_sendfile:
      return read_offset(thread_id, arguments[1], arguments[2]);
    case SYS_splice:
    case SYS_copy_file_range:
      return read_offset(thread_id, arguments[0], arguments[1]);
    default:
      return std::nullopt;
  }
}

// The thread must be in a ptrace stop. The kernel examines the result when the thread continues.
void replace_denial_with_restart([[maybe_unused]] pid_t thread_id) {
#ifdef __x86_64__
  constexpr int64_t kRestartResult = -513;  // -ERESTARTNOINTR
  user_regs_struct registers{};
  if (ptrace(PTRACE_GETREGS, thread_id, nullptr, &registers) != 0) return;
  const auto result = static_cast<int64_t>(registers.rax);
  if (registers.orig_rax == SYS_copy_file_range && (result == -EBUSY || result == -EPERM)) {
    ptrace(PTRACE_POKEUSER, thread_id, offsetof(user_regs_struct, rax), kRestartResult);
  }
#endif
}

}  // namespace

bool is_in_plain_read(uint32_t thread_id) {
  const std::optional<SystemCall> call = read_system_call(thread_id, /*timeout=*/200us);
  return call && is_plain_read(*call);
}

ReadCall inspect_read_call(uint32_t thread_id) {
  using enum ReadCall::Kind;
  if (!can_inspect_thread(thread_id, geteuid())) return {thread_id, kHidden, std::nullopt};
  const std::optional<SystemCall> call = read_system_call(thread_id, /*timeout=*/60s);
  if (!call) return {thread_id, kOther, std::nullopt};
  const ReadCall::Kind kind = call->number == SYS_copy_file_range ? kCopy : kOther;
  return {thread_id, is_plain_read(*call) ? kPlain : kind, find_source_offset(thread_id, *call)};
}

void restart_copy(uint32_t thread_id, absl::FunctionRef<void()> deny_call) {
  const auto tracee_id = static_cast<pid_t>(thread_id);
  const bool is_attached = ptrace(PTRACE_SEIZE, tracee_id, nullptr, nullptr) == 0;
  // The thread keeps waiting for the answer, and stops before it returns to user space.
  if (is_attached) ptrace(PTRACE_INTERRUPT, tracee_id, nullptr, nullptr);
  deny_call();
  int status = 0;
  if (!is_attached || TEMP_FAILURE_RETRY(waitpid(tracee_id, &status, __WALL)) < 0 ||
      !WIFSTOPPED(status)) {
    return;
  }
  replace_denial_with_restart(tracee_id);
  const int64_t pending_signal = (status >> 16) == PTRACE_EVENT_STOP ? 0 : WSTOPSIG(status);
  // If the thread was killed meanwhile, its parent learns of that only after the tracer has.
  if (ptrace(PTRACE_DETACH, tracee_id, nullptr, pending_signal) != 0) {
    TEMP_FAILURE_RETRY(waitpid(tracee_id, &status, __WALL));
  }
}

}  // namespace capfs::fuse
