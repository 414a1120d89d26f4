#pragma once

// What the daemon reads from /proc about the users of its mount, because FUSE does not tell. Each
// function may block.

#include <fcntl.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "base/units.h"

namespace capfs::fuse {

struct SystemCall {
  bool is_32_bit() const { return raw_number != number; }

  int64_t number = 0;
  std::array<uint64_t, 6> arguments{};
  // Differs from `number` for a 32-bit call.
  int64_t raw_number = 0;
};

// True if the daemon has the capability with the number `capability`, such as CAP_SYS_PTRACE.
bool has_process_capability(int capability);

// False if the functions below cannot see a thread that runs as `user_id`.
bool can_inspect_thread(uint32_t thread_id, uint32_t user_id);

// Returns the system call of a thread that waits for the daemon. Returns nullopt if the thread is
// not visible, works for the kernel or io_uring, or does not sleep within `timeout`. A 32-bit read,
// write, copy, truncation or rename is converted, so close(), stat() and chown() are not
// recognized.
std::optional<SystemCall> read_system_call(uint32_t thread_id, Duration timeout);

// Differs from gettid() if /proc belongs to an ancestor of the PID namespace.
uint32_t get_own_procfs_thread_id();
// True if the process of the thread has more than one.
bool has_other_threads(uint32_t thread_id);
// False for a zombie.
bool is_thread_alive(uint32_t thread_id);
// True if the thread is off the run queue. One that is preempted just before it sleeps is not.
bool is_thread_asleep(uint32_t thread_id);

// The kernel updates it whenever a thread of the process leaves its core.
std::optional<Duration> read_process_cpu_time(uint32_t process_id);
// False for a hidden thread, and without CAP_SYS_ADMIN.
bool can_read_stack(uint32_t thread_id);
// Returns the kernel stack of a thread that sleeps during the whole call, and otherwise nothing.
std::string read_stable_stack(uint32_t thread_id);
// Repeats read_stable_stack() until it succeeds, the thread exits or `timeout` has passed.
std::string wait_for_stable_stack(uint32_t thread_id, Duration timeout);
// Returns the kernel stack of a thread that waits for the daemon, once it sleeps. Returns nothing
// unless can_read_stack().
std::string read_request_stack(uint32_t thread_id);
// Kernel versions and compilers add prefixes and suffixes to a function's name. "+" ends a name.
bool has_stack_frame(std::string_view stack, std::string_view name_part);
// The wait channel of such a thread always looks like that of a runnable one.
bool is_inspection_denied(uint32_t thread_id);
// True if the thread's system call, stack and memory are hidden. Yama and other security modules
// can deny that alone.
bool is_tracing_denied(uint32_t thread_id);
// False if that holds even for a child process.
bool can_trace_child_process();

enum class MappingKind : uint8_t { kAny, kSharedWritable };
// Only a hint: /proc/TID/maps is not a snapshot, and the device is not compared.
bool has_mapping(uint32_t thread_id, uint64_t inode_number, MappingKind kind);

// Returns false unless all `size` bytes at the thread's `address` are readable. It may fault.
bool read_caller_memory(uint32_t thread_id, uint64_t address, void* destination, size_t size);
// Returns no element after a failure.
template <typename Element>
std::vector<Element> read_caller_array(uint32_t thread_id, uint64_t address, size_t count) {
  std::vector<Element> elements(count);
  if (!read_caller_memory(thread_id, address, elements.data(), count * sizeof(Element))) return {};
  return elements;
}
// The same for pointers or sizes.
std::vector<uint64_t> read_caller_words(uint32_t thread_id, bool is_32_bit, uint64_t address,
                                        size_t count);

std::optional<uint64_t> read_descriptor_position(uint32_t thread_id, int descriptor);
// Waits while descriptors or memory are exhausted, which must not look like the exit of a thread.
FileDescriptor open_process_file(const std::string& path, int access_mode = O_RDONLY);
// Returns the first 8 KiB of the file, or nothing if the thread has exited or is not visible.
std::string read_thread_file(uint32_t thread_id, std::string_view name);
// Returns the entries of `path` that are numbers, or nullopt if it cannot be read.
std::optional<std::vector<uint32_t>> list_numbered_entries(const std::string& path);

}  // namespace capfs::fuse
