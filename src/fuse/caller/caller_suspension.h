#pragma once

#include <sys/types.h>

#include <initializer_list>
#include <mutex>
#include <shared_mutex>
#include <vector>

#include "base/file_descriptor.h"
#include "base/ids.h"

namespace capfs::fuse {

// Uses ptrace() to keep a thread that waits for the daemon from returning to user mode, until it is
// destroyed. One thread must create, use and destroy it.
class CallerSuspension {
 public:
  // Attaches only to a thread that sleeps in one of `call_numbers`: the caller may have been
  // killed, and a stop would fail some calls of the next thread with its id. `trace_options`
  // are those of PTRACE_SEIZE.
  CallerSuspension(uint32_t thread_id, const std::vector<int64_t>& call_numbers,
                   long trace_options = 0);
  CallerSuspension(const CallerSuspension&) = delete;
  CallerSuspension& operator=(const CallerSuspension&) = delete;
  ~CallerSuspension();

  bool is_attached() const { return is_attached_; }
  // Blocks until the system call has ended. Returns false if the thread has exited, or cannot be
  // traced, for example because it has a tracer.
  bool wait_for_stop();
  // False on other architectures than x86-64.
  bool can_restart_call() const;
  // Waits for the end of the call, and makes the kernel repeat it if it has failed with one of
  // `error_numbers`. The first attempt must have had no effect.
  void restart_call(std::initializer_list<int> error_numbers);

 private:
  const std::shared_lock<std::shared_mutex> exit_lock_;
  const pid_t thread_id_;
  int64_t raw_call_number_ = 0;
  bool is_attached_ = false;
  bool is_stopped_ = false;
  long intercepted_signal_ = 0;
};

// Owns no lock while a CallerSuspension exists. Otherwise none begins while the result lives, so
// the daemon's exit harms no caller.
std::unique_lock<std::shared_mutex> try_exclude_suspensions();

// False if the thread has a tracer, may not be traced, or a seccomp filter denies the daemon the
// calls of this file.
bool can_suspend_caller(uint32_t thread_id);

// Duplicates a descriptor of another thread. The result is not open unless it refers to the inode.
FileDescriptor copy_caller_descriptor(uint32_t thread_id, int descriptor, InodeId inode_id);

}  // namespace capfs::fuse
