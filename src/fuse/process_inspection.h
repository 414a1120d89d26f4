#pragma once

// What the daemon reads from /proc about the users of its mount, because FUSE does not tell. Each
// function may block.

#include <sys/types.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <optional>

#include "base/ids.h"
#include "base/units.h"

namespace capfs::fuse {

struct SystemCall {
  int64_t number = 0;
  std::array<uint64_t, 6> arguments{};
};

// True if the daemon has the capability with the number `capability`, such as CAP_SYS_PTRACE.
bool has_process_capability(int capability);

// False if the functions below cannot see a thread that runs as `user_id`.
bool can_inspect_thread(uint32_t thread_id, uint32_t user_id);

// Returns the system call of a thread that waits for the daemon. Returns nullopt if the thread is
// not visible, is a worker of the kernel, or does not sleep within `timeout`.
std::optional<SystemCall> read_system_call(uint32_t thread_id, Duration timeout);

// Differs from gettid() if /proc belongs to an ancestor of the PID namespace.
uint32_t get_own_procfs_thread_id();
// True if the thread is off the run queue. One that is preempted just before it sleeps is not.
bool is_thread_asleep(uint32_t thread_id);

// read() and splice() take a reference to a cached page and then load i_size, without a lock or a
// sleep in between. This returns when no thread can still be between those steps: each runnable
// thread of each process that has the file open has slept, exited, or run far longer than the
// steps take. It also returns once `is_cancelled`.
void wait_for_page_readers(InodeId inode_id, const std::atomic<bool>& is_cancelled);
// The same for all files of a file system.
void wait_for_all_page_readers(dev_t device_number);

}  // namespace capfs::fuse
