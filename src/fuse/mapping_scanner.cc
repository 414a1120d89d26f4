#include "fuse/mapping_scanner.h"

#include <sys/stat.h>

#include <algorithm>
#include <set>

#include "base/whole_file.h"
#include "fuse/process_inspection.h"

namespace capfs::fuse {
namespace {

constexpr size_t kMaxMapsBytes = 16 * kMiB;
constexpr int kMaxRoundCount = 16;

// Returns nullopt after an unexpected error.
std::optional<std::string> read_maps(uint32_t thread_id, const char* name = "/maps") {
  const std::string directory = fmt::format("/proc/{}", thread_id);
  Result<std::string> maps = read_whole_file(directory + name, kMaxMapsBytes);
  if (maps) return *std::move(maps);
  if (access(directory.c_str(), F_OK) != 0 || is_inspection_denied(thread_id)) return "";
  return std::nullopt;
}

// The lookup of any range takes the lock of the address space. Reading `maps` does not.
void wait_for_running_mmap(uint32_t process_id) {
  struct stat status{};
  lstat(fmt::format("/proc/{}/map_files/0-1", process_id).c_str(), &status);
}

// Returns the index of each line "BEGIN-END rw-s OFFSET DEVICE INODE PATH" of a shared mapping.
std::vector<size_t> find_shared_mappings(const std::string& maps, InodeId inode_id) {
  const std::string inode_field = fmt::format(" {} ", inode_id);
  std::vector<size_t> line_indexes;
  for (size_t index = maps.find(inode_field); index != std::string::npos;
       index = maps.find(inode_field, index + 1)) {
    const size_t line_index = maps.rfind('\n', index) + 1;
    const size_t sharing_index = maps.find(' ', line_index) + 4;
    if (sharing_index < index && maps[sharing_index] == 's') line_indexes.push_back(line_index);
  }
  return line_indexes;
}

bool has_shared_line(const std::string& maps, InodeId inode_id, bool needs_write_permission) {
  return std::ranges::any_of(find_shared_mappings(maps, inode_id), [&](size_t index) {
    return !needs_write_permission || maps[maps.find(' ', index) + 2] == 'w';
  });
}

bool has_writable_line(uint32_t thread_id, const std::string& maps, InodeId inode_id) {
  if (!has_shared_line(maps, inode_id, /*needs_write_permission=*/false)) return false;
  if (has_shared_line(maps, inode_id, /*needs_write_permission=*/true)) return true;
  // Only the mapping of a writable descriptor has the flag "sh". This file is slow to read.
  const std::optional<std::string> details = read_maps(thread_id, "/smaps");
  return !details ||
         std::ranges::any_of(find_shared_mappings(*details, inode_id), [&](size_t index) {
           const size_t flags_index = details->find("\nVmFlags:", index);
           return flags_index == std::string::npos ||
                  details->find(" sh", flags_index) < details->find('\n', flags_index + 1);
         });
}

}  // namespace

bool MappingScanner::has_shared_mapping(uint32_t thread_id, InodeId inode_id,
                                        bool needs_write_permission) {
  return has_shared_line(read_maps(thread_id).value_or(""), inode_id, needs_write_permission);
}

bool MappingScanner::scan_process(uint32_t process_id, InodeId inode_id, bool is_holder) {
  const std::optional<Duration> cpu_time = read_process_cpu_time(process_id);
  if (is_holder) {
    wait_for_running_mmap(process_id);
  } else {
    const MutexLock lock(mutex_);
    const auto entry = unmapped_cpu_times_.find(process_id);
    if (entry != unmapped_cpu_times_.end() && entry->second == cpu_time) return false;
  }
  uint32_t thread_id = process_id;
  std::optional<std::string> maps = read_maps(thread_id);
  if (maps == "") {
    // The main thread may have exited before the others.
    auto thread_ids = list_numbered_entries(fmt::format("/proc/{}/task", process_id));
    for (; maps == "" && thread_ids && thread_ids->size() > 1; thread_ids->pop_back()) {
      thread_id = thread_ids->back();
      maps = read_maps(thread_id);
    }
  }
  if (!maps) return true;
  if (cpu_time && maps->find("-s ") == std::string::npos &&
      maps->find("xs ") == std::string::npos) {
    const MutexLock lock(mutex_);
    unmapped_cpu_times_[process_id] = *cpu_time;
  }
  return has_writable_line(thread_id, *maps, inode_id);
}

bool MappingScanner::may_have_writable_mapping(InodeId inode_id,
                                               const std::vector<uint32_t>& holder_ids,
                                               std::atomic<uint64_t>& progress_count) {
  for (const uint32_t process_id : holder_ids) {
    if (scan_process(process_id, inode_id, /*is_holder=*/true)) return true;
    ++progress_count;
  }
  std::set<uint32_t> scanned_ids(holder_ids.begin(), holder_ids.end());
  scanned_ids.insert(getpid());
  // A new process may have inherited the mapping from one that has exited since.
  for (int round_count = 0; round_count < kMaxRoundCount; ++round_count) {
    const auto process_ids = list_numbered_entries("/proc");
    if (!process_ids) break;
    const size_t old_count = scanned_ids.size();
    for (const uint32_t process_id : *process_ids) {
      if (scanned_ids.insert(process_id).second &&
          scan_process(process_id, inode_id, /*is_holder=*/false))
        return true;
      ++progress_count;
    }
    if (scanned_ids.size() > old_count) continue;
    const MutexLock lock(mutex_);
    std::erase_if(unmapped_cpu_times_,
                  [&](const auto& entry) { return !scanned_ids.contains(entry.first); });
    return false;
  }
  return true;
}

}  // namespace capfs::fuse
