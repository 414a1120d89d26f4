#include "fuse/caller/reader_barrier.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <filesystem>
#include <sstream>
#include <thread>

#include "base/result.h"
#include "fuse/caller/process_inspection.h"

namespace capfs::fuse {
namespace {

constexpr Duration kMinPollInterval = 50us;
constexpr Duration kMaxPollInterval = 5ms;
// A thread needs about a microsecond from the page to the size. One interval could be time that a
// hypervisor has taken from it, so it must run for two.
constexpr Duration kProgressCpuTime = 100us;
constexpr int kProgressIntervalCount = 2;

bool contains_text(std::string_view text, std::string_view part) {
  return text.find(part) != std::string_view::npos;
}

// True if it is cheaper to check the threads than to find out whether that is necessary.
bool has_many_descriptors(uint32_t process_id) {
  constexpr off_t kFreeDescriptorCount = 64;
  struct stat descriptors{};
  struct stat threads{};
  return stat(fmt::format("/proc/{}/fd", process_id).c_str(), &descriptors) == 0 &&
         descriptors.st_size > kFreeDescriptorCount &&
         stat(fmt::format("/proc/{}/task", process_id).c_str(), &threads) == 0 &&
         std::cmp_greater(descriptors.st_size - kFreeDescriptorCount, 2 * threads.st_nlink);
}

class RunnableThread {
 public:
  // Without `is_holder`, the thread most likely uses only other files.
  RunnableThread(uint32_t thread_id, bool is_holder)
      : thread_id_(thread_id),
        is_holder_(is_holder),
        cpu_time_(read_statistics().cpu_time),
        io_counters_(read_io_counters()) {}

  bool has_progressed() {
    if (is_thread_asleep(thread_id_)) return true;
    // The other evidence is the same until the thread has run.
    const Duration cpu_time = read_statistics().cpu_time;
    if (std::exchange(inspected_cpu_time_, cpu_time) == cpu_time && cpu_time > 0s) return false;
    if (read_io_counters() != io_counters_ || is_inspection_denied(thread_id_)) return true;
    const std::string status = read_thread_file(thread_id_, "status");
    if (status.empty() || contains_text(status, "\nState:\tZ")) return true;
    const std::string stack = read_thread_file(thread_id_, "stack");
    const Statistics statistics = read_statistics();
    // The stack is valid if the thread has had no core since the status was read.
    if (statistics.arrival_count <= count_context_switches(status) &&
        (is_holder_ ? is_outside_read(stack)
                    : !is_in_cached_read(stack) || is_in_local_read(stack))) {
      return true;
    }
    if (statistics.cpu_time - cpu_time_ >= kProgressCpuTime) {
      cpu_time_ = statistics.cpu_time;
      ++interval_count_;
    }
    return interval_count_ >= kProgressIntervalCount;
  }

 private:
  struct Statistics {
    Duration cpu_time;
    uint64_t arrival_count;
  };

  Statistics read_statistics() const {
    int64_t cpu_time_ns = 0;
    int64_t wait_time_ns = 0;
    uint64_t arrival_count = UINT64_MAX;
    std::istringstream(read_thread_file(thread_id_, "schedstat")) >> cpu_time_ns >> wait_time_ns >>
        arrival_count;
    return {Duration(cpu_time_ns), arrival_count};
  }

  // Returns the counts of bytes and calls, which change when a read or a write returns.
  std::string read_io_counters() const {
    const std::string text = read_thread_file(thread_id_, "io");
    return text.substr(0, text.find("read_bytes"));
  }

  // Adds the voluntary and the involuntary ones.
  static uint64_t count_context_switches(const std::string& status) {
    constexpr std::string_view kLabel = "voluntary_ctxt_switches:";
    uint64_t switch_count = 0;
    for (size_t index = status.find(kLabel); index != std::string::npos;
         index = status.find(kLabel, index + 1)) {
      switch_count += std::strtoull(status.c_str() + index + kLabel.size(), nullptr, 10);
    }
    return switch_count;
  }

  static bool is_in_cached_read(std::string_view stack) {
    return contains_text(stack, "filemap_read") || contains_text(stack, "filemap_splice_read") ||
           contains_text(stack, "filemap_fault") || contains_text(stack, "page_cache_ra");
  }

  // True if the thread is in the read function of a file system that reads no other file. A page
  // fault in its buffer may concern any file.
  static bool is_in_local_read(std::string_view stack) {
    constexpr std::array kFunctions{" ext4_file_read_iter+", " xfs_file_buffered_read+",
                                    " btrfs_file_read_iter+", " blkdev_read_iter+"};
    return !contains_text(stack, "_fault") &&
           std::ranges::any_of(kFunctions, std::bind_front(contains_text, stack));
  }

  // True if the kernel stack reaches an entry point and has no function of a read.
  static bool is_outside_read(std::string_view stack) {
    constexpr std::array kEntryPoints{" entry_SYSCALL", " ret_from_fork", " el0t_"};
    const bool is_interrupted_in_user_mode =
        contains_text(stack, " irqentry_exit") && std::ranges::count(stack, '\n') == 2;
    return !is_in_cached_read(stack) && !contains_text(stack, "_read") &&
           !contains_text(stack, "copy_file_range") &&
           (is_interrupted_in_user_mode ||
            std::ranges::any_of(kEntryPoints, std::bind_front(contains_text, stack)));
  }

  uint32_t thread_id_;
  bool is_holder_;
  Duration cpu_time_;
  std::string io_counters_;
  std::optional<Duration> inspected_cpu_time_;
  int interval_count_ = 0;
};

}  // namespace

ReaderBarrier::ProcessState ReaderBarrier::inspect_process(uint32_t process_id) {
  ProcessState process{.cpu_time = read_process_cpu_time(process_id)};
  if (is_inspection_denied(process_id)) return process;
  process.may_read_any_file = has_many_descriptors(process_id);
  if (process.may_read_any_file) return process;
  process.may_hide_descriptor = has_other_threads(process_id) || !is_thread_asleep(process_id);
  const auto descriptors = list_numbered_entries(fmt::format("/proc/{}/fd", process_id));
  if (!descriptors) return process;
  // A thread of the kernel, such as that of a loop device, needs no descriptor. Only the reply to a
  // request can give it a page before it runs again.
  if (descriptors->empty()) {
    const std::string wait_channel = read_thread_file(process_id, "wchan");
    process.may_read_any_file = wait_channel == "0" || contains_text(wait_channel, "request") ||
                                contains_text(wait_channel, "fuse");
  }
  for (const uint32_t descriptor : *descriptors) {
    const std::string path = fmt::format("/proc/{}/fd/{}", process_id, descriptor);
    struct statx status{};
    if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &status) != 0) continue;
    std::error_code error;
    if (S_ISREG(status.stx_mode)) {
      process.open_files.push_back(
          {makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino});
    } else if ((status.stx_mode & S_IFMT) == 0 &&
               std::filesystem::read_symlink(path, error) == "anon_inode:[io_uring]") {
      process.may_read_any_file = true;
    }
  }
  return process;
}

void ReaderBarrier::scan_processes() {
  ++scan_count_;
  std::map<uint32_t, ProcessState> old_processes = std::exchange(processes_, {});
  for (const uint32_t process_id :
       list_numbered_entries("/proc").value_or(std::vector<uint32_t>())) {
    if (std::cmp_equal(process_id, getpid())) continue;
    ProcessState& process = processes_[process_id] = std::move(old_processes[process_id]);
    if (!process.cpu_time || process.cpu_time != read_process_cpu_time(process_id)) {
      process = inspect_process(process_id);
    }
  }
}

ReaderBarrier::Candidates ReaderBarrier::find_reading_processes(const FileFilter& is_selected) {
  const uint64_t old_scan_count = scan_count_;
  const MutexLock lock(mutex_);
  if (scan_count_ == old_scan_count) scan_processes();
  Candidates candidates;
  for (const auto& [process_id, process] : processes_) {
    if (process.may_read_any_file || std::ranges::any_of(process.open_files, is_selected)) {
      candidates.holder_ids.push_back(process_id);
    } else if (process.may_hide_descriptor) {
      candidates.other_ids.push_back(process_id);
    }
  }
  return candidates;
}

bool ReaderBarrier::wait_for_readers(const FileFilter& is_selected,
                                     const std::set<uint32_t>& opener_ids,
                                     std::optional<Duration> timeout) {
  const auto start_time = std::chrono::steady_clock::now();
  const Candidates candidates = find_reading_processes(is_selected);
  std::vector<RunnableThread> threads;
  // The directory of any thread lists all threads of its process.
  std::set<uint32_t> checked_ids;
  const auto add_threads = [&](uint32_t process_id, bool is_holder) {
    if (checked_ids.contains(process_id)) return;
    const auto thread_ids = list_numbered_entries(fmt::format("/proc/{}/task", process_id));
    for (const uint32_t thread_id : thread_ids.value_or(std::vector<uint32_t>())) {
      if (checked_ids.insert(thread_id).second && !is_thread_asleep(thread_id))
        threads.emplace_back(thread_id, is_holder);
    }
  };
  for (const uint32_t thread_id : opener_ids) add_threads(thread_id, /*is_holder=*/true);
  for (const uint32_t process_id : candidates.holder_ids)
    add_threads(process_id, /*is_holder=*/true);
  for (const uint32_t process_id : candidates.other_ids)
    add_threads(process_id, /*is_holder=*/false);
  for (Duration interval = kMinPollInterval; !is_cancelled_;
       interval = std::min(interval * 5 / 4, kMaxPollInterval)) {
    std::erase_if(threads, [](RunnableThread& thread) { return thread.has_progressed(); });
    if (threads.empty()) return true;
    if (timeout && std::chrono::steady_clock::now() - start_time >= *timeout) break;
    std::this_thread::sleep_for(interval);
  }
  return false;
}

void ReaderBarrier::wait_for_file(InodeId inode_id, const std::set<uint32_t>& opener_ids) {
  // overlayfs reports another device, and may change the high bits of the inode number.
  wait_for_readers(
      [inode_id](const FileIdentity& file) {
        return static_cast<uint32_t>(file.inode_number) == static_cast<uint32_t>(inode_id);
      },
      opener_ids);
}

bool ReaderBarrier::wait_for_file_system(dev_t device_number, std::optional<Duration> timeout) {
  // The devices of overlayfs have the major number 0.
  const auto is_selected = [device_number](const FileIdentity& file) {
    return major(file.device_number) == 0 || file.device_number == device_number;
  };
  return wait_for_readers(is_selected, /*opener_ids=*/{}, timeout);
}

}  // namespace capfs::fuse
