#include "fuse/page_table_limit.h"

#include <absl/strings/ascii.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <fstream>
#include <sstream>

#include "base/units.h"

namespace capfs::fuse {
namespace {

// A thread unmaps about 10 GiB per second, and has a fifth of the lease for it.
constexpr uint64_t kMappedBytesPerThreadAndLeaseSecond = 400 * kMiB;
// No scan runs while it would take more processes than this to reach the limit.
constexpr uint64_t kMaxProcessCount = 2048;
constexpr Duration kMinPollInterval = 500ms;

uint64_t read_resident_file_bytes(const std::filesystem::path& process_path) {
  constexpr std::string_view kLabel = "RssFile:";
  std::ifstream status(process_path / "status");
  for (std::string line; std::getline(status, line);) {
    if (!line.starts_with(kLabel)) continue;
    uint64_t kibibytes = 0;
    std::istringstream(line.substr(kLabel.size())) >> kibibytes;
    return kibibytes * kKiB;
  }
  return 0;
}

InodeByteCounts read_mapping_sizes(const std::filesystem::path& process_path, dev_t device_number) {
  const std::string device_field =
      fmt::format(" {:02x}:{:02x} ", major(device_number), minor(device_number));
  InodeByteCounts sizes;
  std::ifstream mappings(process_path / "maps");
  for (std::string line; std::getline(mappings, line);) {
    // The path, which follows the first colon, can contain `device_field` too.
    if (line.find(device_field) >= line.find(':')) continue;
    uint64_t begin = 0;
    uint64_t end = 0;
    char separator = 0;
    std::string skipped_field;
    InodeId inode_id = 0;
    std::istringstream(line) >> std::hex >> begin >> separator >> end >> skipped_field >>
        skipped_field >> skipped_field >> std::dec >> inode_id;
    sizes[inode_id] += end - begin;
  }
  return sizes;
}

}  // namespace

InodeByteCounts estimate_mapped_bytes(const std::filesystem::path& procfs_path, dev_t device_number,
                                      const InodeByteCounts& cached_bytes,
                                      uint64_t min_resident_bytes) {
  std::vector<std::pair<std::filesystem::path, uint64_t>> processes;
  uint64_t total_resident_bytes = 0;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(procfs_path, error), end; !error && entry != end;
       entry.increment(error)) {
    if (!absl::ascii_isdigit(entry->path().filename().native().front())) continue;
    processes.emplace_back(entry->path(), read_resident_file_bytes(entry->path()));
    total_resident_bytes += processes.back().second;
  }
  InodeByteCounts mapped_bytes;
  if (total_resident_bytes < min_resident_bytes) return mapped_bytes;
  for (const auto& [process_path, resident_bytes] : processes) {
    InodeByteCounts sizes = read_mapping_sizes(process_path, device_number);
    std::erase_if(sizes, [&](const auto& file) { return !cached_bytes.contains(file.first); });
    uint64_t total_size = 0;
    for (auto& [inode_id, size] : sizes) {
      size = std::min(size, cached_bytes.at(inode_id));
      total_size += size;
    }
    if (total_size == 0) continue;
    const double resident_fraction =
        static_cast<double>(std::min(resident_bytes, total_size)) / static_cast<double>(total_size);
    for (const auto& [inode_id, size] : sizes) {
      mapped_bytes[inode_id] +=
          static_cast<uint64_t>(static_cast<double>(size) * resident_fraction);
    }
  }
  return mapped_bytes;
}

PageTableLimit::PageTableLimit(EventLoop& loop, PageCache& pages, dev_t device_number,
                               Duration lease_duration)
    : loop_(loop),
      pages_(pages),
      device_number_(device_number),
      max_mapped_bytes_(std::max<uint64_t>(lease_duration / 1ms, 100) *
                        kMappedBytesPerThreadAndLeaseSecond / 1000 * pages.get_thread_count()),
      poll_interval_(std::max(lease_duration / 20, kMinPollInterval)) {}

void PageTableLimit::start_polling() {
  if (tasks_.get_task_count() == 0) tasks_.spawn(poll_processes());
}

InodeByteCounts PageTableLimit::count_mappable_bytes() const {
  InodeByteCounts cached_bytes;
  for (const NodePointer& node : pages_.get_nodes_with_pages()) {
    // A mapping keeps its descriptor open.
    if (node->handles.readable_count > 0)
      cached_bytes[node->inode_id] += node->pages.answered_bytes;
  }
  return cached_bytes;
}

Task<> PageTableLimit::poll_processes() {
  const uint64_t min_cached_bytes = max_mapped_bytes_ / kMaxProcessCount;
  while (pages_.get_accounted_bytes() >= min_cached_bytes) {
    co_await sleep_for(loop_, poll_interval_);
    InodeByteCounts cached_bytes = count_mappable_bytes();
    uint64_t total_bytes = 0;
    for (const auto& [inode_id, byte_count] : cached_bytes) total_bytes += byte_count;
    if (total_bytes < min_cached_bytes) continue;
    auto scan = std::bind_front(estimate_mapped_bytes, std::filesystem::path("/proc"),
                                device_number_, std::move(cached_bytes),
                                max_mapped_bytes_ / PageCache::kWritablePageCostFactor);
    InodeByteCounts mapped_bytes = co_await run_offloaded(loop_, WorkKind::kDisk, std::move(scan));
    co_await evict_excess(std::move(mapped_bytes));
  }
}

Task<> PageTableLimit::evict_excess(InodeByteCounts mapped_bytes) {
  std::multimap<uint64_t, NodePointer> nodes_by_cost;
  for (const NodePointer& node : pages_.get_nodes_with_pages()) {
    if (const auto file = mapped_bytes.find(node->inode_id); file != mapped_bytes.end()) {
      nodes_by_cost.emplace(file->second * PageCache::get_cost_factor(*node), node);
    }
  }
  uint64_t total_cost = 0;
  std::vector<Task<>> evictions;
  for (const auto& [cost, node] : nodes_by_cost) {
    total_cost += cost;
    if (total_cost > max_mapped_bytes_) evictions.push_back(pages_.evict_pages(node));
  }
  if (!evictions.empty()) co_await wait_for_all(loop_, std::move(evictions));
}

}  // namespace capfs::fuse
