#include "fuse/process_inspection.h"

#include <dirent.h>
#include <fcntl.h>
#include <linux/capability.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <functional>
#include <memory>
#include <sstream>
#include <thread>
#include <vector>

#include "base/file_descriptor.h"
#include "base/units.h"

namespace capfs::fuse {
namespace {

constexpr Duration kPollInterval = 50us;
constexpr Duration kMaxPollInterval = 5ms;
// A thread needs about a microsecond from the page to the size. One interval could be time that a
// hypervisor has taken from it, so it must run for two.
constexpr Duration kProgressCpuTime = 100us;
constexpr int kProgressIntervalCount = 2;

// Returns the first bytes of the file, or none if the thread has exited or is not visible.
std::string read_thread_file(uint32_t thread_id, std::string_view name) {
  const std::string path = fmt::format("/proc/{0}/task/{0}/{1}", thread_id, name);
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::string text(256, '\0');
  text.resize(std::max<ssize_t>(read(file.get(), text.data(), text.size()), 0));
  return text;
}

// Returns the entries of `path` that are numbers, or nullopt if it cannot be read.
std::optional<std::vector<uint32_t>> list_numbers(const std::string& path) {
  const std::unique_ptr<DIR, decltype(&closedir)> directory(opendir(path.c_str()), closedir);
  if (!directory) return std::nullopt;
  std::vector<uint32_t> numbers;
  while (const dirent* entry = readdir(directory.get())) {
    if (std::isdigit(entry->d_name[0]) != 0) numbers.push_back(std::stoul(entry->d_name));
  }
  return numbers;
}

using FileFilter = std::function<bool(const struct statx&)>;

bool may_read_file(uint32_t process_id, const FileFilter& is_selected) {
  const auto descriptors = list_numbers(fmt::format("/proc/{}/fd", process_id));
  if (!descriptors) return false;
  // A thread of the kernel, such as that of a loop device, needs no descriptor.
  if (descriptors->empty()) return has_process_capability(CAP_SYS_PTRACE);
  return std::ranges::any_of(*descriptors, [&](uint32_t descriptor) {
    const std::string path = fmt::format("/proc/{}/fd/{}", process_id, descriptor);
    struct statx status{};
    if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &status) != 0) return false;
    if (S_ISREG(status.stx_mode)) return is_selected(status);
    std::error_code error;
    return (status.stx_mode & S_IFMT) == 0 &&
           std::filesystem::read_symlink(path, error) == "anon_inode:[io_uring]";
  });
}

class RunnableThread {
 public:
  explicit RunnableThread(uint32_t thread_id) : thread_id_(thread_id), cpu_time_(read_cpu_time()) {}

  bool has_progressed() {
    if (is_thread_asleep(thread_id_)) return true;
    const std::string status = read_thread_file(thread_id_, "status");
    if (status.empty() || status.find("\nState:\tZ") != std::string::npos) return true;
    if (const Duration cpu_time = read_cpu_time(); cpu_time - cpu_time_ >= kProgressCpuTime) {
      cpu_time_ = cpu_time;
      ++interval_count_;
    }
    return interval_count_ >= kProgressIntervalCount;
  }

 private:
  Duration read_cpu_time() const {
    return Duration(std::strtoll(read_thread_file(thread_id_, "schedstat").c_str(), nullptr, 10));
  }

  uint32_t thread_id_;
  Duration cpu_time_;
  int interval_count_ = 0;
};

void wait_for_readers(const FileFilter& is_selected, const std::atomic<bool>& is_cancelled) {
  const std::vector<uint32_t> no_numbers;
  std::vector<RunnableThread> threads;
  for (const uint32_t process_id : list_numbers("/proc").value_or(no_numbers)) {
    if (std::cmp_equal(process_id, getpid()) || !may_read_file(process_id, is_selected)) continue;
    for (const uint32_t thread_id :
         list_numbers(fmt::format("/proc/{}/task", process_id)).value_or(no_numbers)) {
      if (!is_thread_asleep(thread_id)) threads.emplace_back(thread_id);
    }
  }
  for (Duration interval = kPollInterval; !is_cancelled;
       interval = std::min(interval * 3 / 2, kMaxPollInterval)) {
    std::erase_if(threads, [](RunnableThread& thread) { return thread.has_progressed(); });
    if (threads.empty()) return;
    std::this_thread::sleep_for(interval);
  }
}

}  // namespace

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

bool is_thread_asleep(uint32_t thread_id) {
  const std::string wait_channel = read_thread_file(thread_id, "wchan");
  return !wait_channel.empty() && wait_channel != "0";
}

void wait_for_page_readers(InodeId inode_id, const std::atomic<bool>& is_cancelled) {
  // overlayfs reports another device, and may change the high bits of the inode number.
  const auto has_inode_number = [inode_id](const struct statx& file) {
    return static_cast<uint32_t>(file.stx_ino) == static_cast<uint32_t>(inode_id);
  };
  wait_for_readers(has_inode_number, is_cancelled);
}

void wait_for_all_page_readers(dev_t device_number) {
  // The devices of overlayfs have the major number 0.
  const auto may_be_on_device = [device_number](const struct statx& file) {
    return file.stx_dev_major == 0 ||
           makedev(file.stx_dev_major, file.stx_dev_minor) == device_number;
  };
  wait_for_readers(may_be_on_device, /*is_cancelled=*/false);
}

}  // namespace capfs::fuse
