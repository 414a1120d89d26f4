#include "fuse/caller/process_inspection.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/capability.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include <algorithm>
#include <bit>
#include <memory>
#include <sstream>
#include <thread>

#include "base/file_descriptor.h"
#include "base/units.h"
#include "base/whole_file.h"

namespace capfs::fuse {
namespace {

constexpr Duration kPollInterval = 50us;

#ifdef __x86_64__
// /proc does not name the ABI, but the 64-bit calls with these numbers neither read, write,
// truncate nor rename a file.
void convert_32_bit_call(SystemCall& call) {
  constexpr auto kNumbers = std::to_array<std::pair<int64_t, int64_t>>({{3, SYS_read},
                                                                        {4, SYS_write},
                                                                        {38, SYS_rename},
                                                                        {92, SYS_truncate},
                                                                        {93, SYS_ftruncate},
                                                                        {145, SYS_readv},
                                                                        {146, SYS_writev},
                                                                        {180, SYS_pread64},
                                                                        {181, SYS_pwrite64},
                                                                        {193, SYS_truncate},
                                                                        {194, SYS_ftruncate},
                                                                        {248, SYS_io_submit},
                                                                        {302, SYS_renameat},
                                                                        {333, SYS_preadv},
                                                                        {334, SYS_pwritev},
                                                                        {353, SYS_renameat2},
                                                                        {377, SYS_copy_file_range},
                                                                        {378, SYS_preadv2},
                                                                        {379, SYS_pwritev2}});
  for (const auto& [raw_number, number] : kNumbers) {
    if (call.raw_number != raw_number) continue;
    call.number = number;
    for (uint64_t& argument : call.arguments) argument &= UINT32_MAX;
    // An offset takes two registers.
    if (number != SYS_copy_file_range && number != SYS_renameat && number != SYS_renameat2)
      call.arguments[3] |= call.arguments[4] << 32;
  }
}
#else
void convert_32_bit_call(SystemCall& /*call*/) {}
#endif

}  // namespace

FileDescriptor open_process_file(const std::string& path, int access_mode) {
  while (true) {
    FileDescriptor file(open(path.c_str(), access_mode | O_CLOEXEC));
    if (file.is_open() || (errno != EMFILE && errno != ENFILE && errno != ENOMEM)) return file;
    std::this_thread::sleep_for(1ms);
  }
}

std::string read_thread_file(uint32_t thread_id, std::string_view name) {
  const FileDescriptor file =
      open_process_file(fmt::format("/proc/{0}/task/{0}/{1}", thread_id, name));
  std::string text(8 * kKiB, '\0');
  text.resize(std::max<ssize_t>(read(file.get(), text.data(), text.size()), 0));
  return text;
}

std::optional<std::vector<uint32_t>> list_numbered_entries(const std::string& path) {
  const std::unique_ptr<DIR, decltype(&closedir)> directory(
      fdopendir(open_process_file(path).release()), closedir);
  if (!directory) return std::nullopt;
  std::vector<uint32_t> numbers;
  while (const dirent* entry = readdir(directory.get())) {
    if (std::isdigit(entry->d_name[0]) != 0) numbers.push_back(std::stoul(entry->d_name));
  }
  return numbers;
}

bool has_process_capability(int capability) {
  static const auto kSets = [] {
    __user_cap_header_struct header{.version = _LINUX_CAPABILITY_VERSION_3};
    std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
    syscall(SYS_capget, &header, sets.data());
    return sets;
  }();
  return (kSets.at(CAP_TO_INDEX(capability)).effective & CAP_TO_MASK(capability)) != 0;
}

bool can_inspect_thread(uint32_t thread_id, uint32_t user_id) {
  // A new PID namespace keeps its parent's /proc until that is mounted again.
  static const bool kHasOwnProcessIds = [] {
    std::error_code error;
    return std::filesystem::read_symlink("/proc/self", error) == std::to_string(getpid());
  }();
  return thread_id != 0 && kHasOwnProcessIds &&
         (has_process_capability(CAP_SYS_PTRACE) || user_id == geteuid());
}

std::optional<SystemCall> read_system_call(uint32_t thread_id, Duration timeout) {
  if (!can_inspect_thread(thread_id, geteuid())) return std::nullopt;
  // The thread sends its request before it sleeps.
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  std::string text = read_thread_file(thread_id, "syscall");
  while (text.starts_with("running") && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kPollInterval);
    text = read_thread_file(thread_id, "syscall");
  }
  std::istringstream fields(text);
  SystemCall call;
  fields >> call.number >> std::hex;
  for (uint64_t& argument : call.arguments) fields >> argument;
  // A worker of io_uring has the registers of its creator, but no stack pointer.
  uint64_t stack_pointer = 0;
  if (!(fields >> stack_pointer) || stack_pointer == 0) return std::nullopt;
  // io_uring also runs requests at the end of unrelated calls. A running thread has no stack.
  std::string stack = read_thread_file(thread_id, "stack");
  while (stack.empty() && can_read_stack(thread_id) &&
         !read_thread_file(thread_id, "syscall").empty()) {
    if (std::chrono::steady_clock::now() >= deadline) return std::nullopt;
    std::this_thread::sleep_for(kPollInterval);
    stack = read_thread_file(thread_id, "stack");
  }
  if (stack.find(" task_work_run+") != std::string::npos) return std::nullopt;
  call.raw_number = call.number;
  convert_32_bit_call(call);
  return call;
}

uint32_t get_own_procfs_thread_id() {
  thread_local const uint32_t kThreadId = [] {
    std::error_code error;
    const auto path = std::filesystem::read_symlink("/proc/thread-self", error);
    return std::strtoul(path.filename().c_str(), nullptr, 10);
  }();
  return kThreadId;
}

bool has_other_threads(uint32_t thread_id) {
  // The directory has two links, and one for each thread.
  struct stat status{};
  return stat(fmt::format("/proc/{}/task", thread_id).c_str(), &status) == 0 && status.st_nlink > 3;
}

bool is_thread_alive(uint32_t thread_id) {
  const std::string status = read_thread_file(thread_id, "status");
  return !status.empty() && status.find("\nState:\tZ") == std::string::npos;
}

bool is_thread_asleep(uint32_t thread_id) {
  const std::string wait_channel = read_thread_file(thread_id, "wchan");
  return !wait_channel.empty() && wait_channel != "0";
}

std::optional<Duration> read_process_cpu_time(uint32_t process_id) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(static_cast<pid_t>(process_id), &clock) != 0 ||
      clock_gettime(clock, &time) != 0) {
    return std::nullopt;
  }
  return (1s * time.tv_sec) + Duration(time.tv_nsec);
}

bool can_read_stack(uint32_t thread_id) {
  static const bool kHasStacks = !read_thread_file(get_own_procfs_thread_id(), "stack").empty();
  return kHasStacks && can_inspect_thread(thread_id, geteuid()) && !is_tracing_denied(thread_id);
}

std::string read_stable_stack(uint32_t thread_id) {
  const std::string statistics = read_thread_file(thread_id, "schedstat");
  if (!is_thread_asleep(thread_id)) return {};
  std::string stack = read_thread_file(thread_id, "stack");
  if (read_thread_file(thread_id, "schedstat") != statistics) return {};
  return stack;
}

std::string wait_for_stable_stack(uint32_t thread_id, Duration timeout) {
  if (!can_read_stack(thread_id)) return {};
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  do {
    std::string stack = read_stable_stack(thread_id);
    if (!stack.empty()) return stack;
    std::this_thread::sleep_for(kPollInterval);
  } while (std::chrono::steady_clock::now() < deadline && is_thread_alive(thread_id));
  return {};
}

std::string read_request_stack(uint32_t thread_id) {
  // The thread sends its request before it sleeps.
  std::string stack = wait_for_stable_stack(thread_id, /*timeout=*/60s);
  if (has_stack_frame(stack, "fuse_") || has_stack_frame(stack, "request_wait_answer"))
    return stack;
  // It sleeps elsewhere, so the watchdog or a signal has ended the request.
  return {};
}

bool has_stack_frame(std::string_view stack, std::string_view name_part) {
  return stack.find(name_part) != std::string_view::npos;
}

bool is_inspection_denied(uint32_t thread_id) {
  std::error_code error;
  std::ignore = std::filesystem::read_symlink(fmt::format("/proc/{}/cwd", thread_id), error);
  return error == std::errc::permission_denied || error == std::errc::operation_not_permitted;
}

bool is_tracing_denied(uint32_t thread_id) {
  // This is the cheapest file that requires the permission to attach.
  const FileDescriptor file = open_process_file(fmt::format("/proc/{}/personality", thread_id));
  char character = 0;
  return (!file.is_open() || read(file.get(), &character, 1) < 0) &&
         (errno == EPERM || errno == EACCES);
}

bool can_trace_child_process() {
  const pid_t child_id = fork();
  if (child_id == 0) _exit(0);
  // A zombie has the same permissions.
  const bool is_denied = child_id > 0 && is_tracing_denied(child_id);
  if (child_id > 0) TEMP_FAILURE_RETRY(waitpid(child_id, nullptr, 0));
  return !is_denied;
}

bool read_caller_memory(uint32_t thread_id, uint64_t address, void* destination, size_t size) {
  const iovec local{destination, size};
  const iovec remote{std::bit_cast<void*>(address), size};
  return std::cmp_equal(process_vm_readv(static_cast<pid_t>(thread_id), &local, 1, &remote, 1, 0),
                        size);
}

std::vector<uint64_t> read_caller_words(uint32_t thread_id, bool is_32_bit, uint64_t address,
                                        size_t count) {
  if (!is_32_bit) return read_caller_array<uint64_t>(thread_id, address, count);
  const std::vector words = read_caller_array<uint32_t>(thread_id, address, count);
  return {words.begin(), words.end()};
}

std::optional<uint64_t> read_descriptor_position(uint32_t thread_id, int descriptor) {
  std::istringstream fields(read_thread_file(thread_id, fmt::format("fdinfo/{}", descriptor)));
  std::string label;
  uint64_t position = 0;
  return fields >> label >> position ? std::optional(position) : std::nullopt;
}

// Each line is "BEGIN-END rw-s OFFSET DEVICE INODE PATH".
bool has_mapping(uint32_t thread_id, uint64_t inode_number, MappingKind kind) {
  constexpr size_t kMaxMapsBytes = 16 * kMiB;
  const std::string maps =
      read_whole_file(fmt::format("/proc/{}/maps", thread_id), kMaxMapsBytes).value_or("");
  const std::string inode_field = fmt::format(" {} ", inode_number);
  for (size_t index = maps.find(inode_field); index != std::string::npos;
       index = maps.find(inode_field, index + 1)) {
    const std::string mode = maps.substr(maps.find(' ', maps.rfind('\n', index) + 1) + 1, 4);
    if (kind == MappingKind::kAny || (mode.ends_with('s') && mode[1] == 'w')) return true;
  }
  return false;
}

}  // namespace capfs::fuse
