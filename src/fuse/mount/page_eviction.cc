#include "fuse/mount/page_eviction.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include <fstream>
#include <iterator>
#include <sstream>
#include <vector>

#include "base/file_descriptor.h"
#include "base/units.h"

namespace capfs::fuse {
namespace {

std::vector<int> list_numeric_names(const std::filesystem::path& directory) {
  std::vector<int> numbers;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (int number = 0; absl::SimpleAtoi(entry->path().filename().native(), &number)) {
      numbers.push_back(number);
    }
  }
  return numbers;
}

// MADV_PAGEOUT skips the pages in another core's LRU batch. POSIX_FADV_DONTNEED drains all batches
// when it cannot evict a page, such as the mapped header of this program.
void drain_lru_batches() {
  const FileDescriptor program(open("/proc/self/exe", O_RDONLY | O_CLOEXEC));
  posix_fadvise(program.get(), 0, 2 * kMiB, POSIX_FADV_DONTNEED);
}

void evict_mapped_pages(pid_t process_id, const FileDescriptor& process, dev_t device_number) {
  const std::string expected_device =
      fmt::format("{:02x}:{:02x}", major(device_number), minor(device_number));
  std::ifstream mappings(fmt::format("/proc/{}/maps", process_id));
  for (std::string line; std::getline(mappings, line);) {
    uint64_t begin = 0;
    uint64_t end = 0;
    char separator = 0;
    std::string skipped_field;
    std::string device;
    std::istringstream(line) >> std::hex >> begin >> separator >> end >> skipped_field >>
        skipped_field >> device;
    if (device != expected_device) continue;
    // One call covers less than 2 GiB.
    for (; begin < end; begin += kGiB) {
      const std::array<uint64_t, 2> range{begin, std::min<uint64_t>(end - begin, kGiB)};
      syscall(SYS_process_madvise, process.get(), range.data(), 1, MADV_PAGEOUT, 0);
    }
  }
}

// Calls `visit` with a copy of each descriptor whose file has `file_type` and is on the device.
void visit_open_files(pid_t process_id, const FileDescriptor& process, dev_t device_number,
                      mode_t file_type, const std::function<void(FileDescriptor)>& visit) {
  const auto is_selected = [&](int directory, const std::string& path) {
    struct statx status{};
    return statx(directory, path.c_str(), AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &status) == 0 &&
           makedev(status.stx_dev_major, status.stx_dev_minor) == device_number &&
           (status.stx_mode & S_IFMT) == file_type;
  };
  for (const int number : list_numeric_names(fmt::format("/proc/{}/fd", process_id))) {
    if (!is_selected(AT_FDCWD, fmt::format("/proc/{}/fd/{}", process_id, number))) continue;
    FileDescriptor file(static_cast<int>(syscall(SYS_pidfd_getfd, process.get(), number, 0)));
    if (is_selected(file.get(), "")) visit(std::move(file));
  }
}

FileDescriptor open_local_process(pid_t process_id) {
  return FileDescriptor(static_cast<int>(syscall(SYS_pidfd_open, process_id, 0)));
}

// Returns the numbers on the line of the file at `path` that starts with `label`.
std::vector<pid_t> read_process_ids(const std::string& path, std::string_view label) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (!line.starts_with(label)) continue;
    std::istringstream numbers(line.substr(label.size()));
    return {std::istream_iterator<pid_t>(numbers), std::istream_iterator<pid_t>()};
  }
  return {};
}

// /proc may belong to an ancestor of this process's PID namespace, and then has other IDs.
pid_t get_procfs_id(const FileDescriptor& process) {
  const auto ids = read_process_ids(fmt::format("/proc/self/fdinfo/{}", process.get()), "Pid:");
  return ids.empty() ? -1 : ids.front();
}

// Returns no descriptor for a process outside this process's PID namespace.
FileDescriptor open_process(pid_t procfs_id) {
  for (const pid_t process_id :
       read_process_ids(fmt::format("/proc/{}/status", procfs_id), "NSpid:")) {
    if (FileDescriptor process = open_local_process(process_id);
        get_procfs_id(process) == procfs_id) {
      return process;
    }
  }
  return {};
}

}  // namespace

int map_and_unmap(int descriptor) {
  void* address = mmap(nullptr, 1, PROT_READ, MAP_PRIVATE, descriptor, 0);
  return address == MAP_FAILED ? -1 : munmap(address, 1);
}

FileDescriptor find_open_symlink(pid_t process_id, dev_t device_number) {
  FileDescriptor link;
  const FileDescriptor process = open_local_process(process_id);
  visit_open_files(get_procfs_id(process), process, device_number, S_IFLNK,
                   [&](FileDescriptor file) { link = std::move(file); });
  return link;
}

void evict_cached_pages(dev_t device_number) {
  drain_lru_batches();
  for (const pid_t process_id : list_numeric_names("/proc")) {
    const FileDescriptor process = open_process(process_id);
    if (!process.is_open()) continue;
    evict_mapped_pages(process_id, process, device_number);
    visit_open_files(process_id, process, device_number, S_IFREG, [](const FileDescriptor& file) {
      map_and_unmap(file.get());
      posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
    });
  }
}

}  // namespace capfs::fuse
