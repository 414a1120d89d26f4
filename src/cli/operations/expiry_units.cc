#include "cli/operations/expiry_units.h"

#include <sys/stat.h>

#include <algorithm>

#include "protocol/file_time.h"
#include "protocol/trash.h"

namespace capfs {

ExpiryKey make_expiry_key(const ScannedEntry& entry, int64_t min_use_time_ns) {
  const proto::Attributes& inode = entry.attributes;
  const bool counts_reads =
      std::max(inode.use_time_ns(), entry.use_time_bound_ns) >= min_use_time_ns;
  const proto::FileTime known_time =
      counts_reads ? get_last_use_time(inode) : get_last_change_time(inode);
  const proto::FileTime time =
      counts_reads ? std::max(known_time, make_file_time(entry.use_time_bound_ns), is_earlier)
                   : known_time;
  return {time.seconds(), time.nanoseconds(), known_time.seconds(), inode.inode_id()};
}

void ExpiryUnits::add_entry(const ScannedEntry& entry) {
  const ExpiryKey key = make_expiry_key(entry, min_use_time_ns_);
  const uint64_t bytes = entry.attributes.allocated_bytes() / count_visible_links(entry.attributes);
  stored_bytes_ += bytes;
  if (unit_depth_ == 0) {
    if (!S_ISDIR(entry.attributes.mode())) file_sizes_.emplace_back(key, bytes);
    return;
  }
  const std::string path = entry.directory_path + "/" + entry.name + "/";
  size_t end = 0;
  for (uint32_t depth = 0; depth < unit_depth_; ++depth) {
    end = path.find('/', end + 1);
    if (end == std::string::npos) return;
  }
  ExpiryUnit& unit = units_[path.substr(0, end)];
  if (end == path.size() - 1) unit.root = entry;
  unit.key = std::max(unit.key, key);
  unit.stored_bytes += bytes;
}

ExpiryKey ExpiryUnits::find_size_cutoff(uint64_t max_bytes) const {
  std::vector<std::pair<ExpiryKey, uint64_t>> sizes = file_sizes_;
  for (const auto& [path, unit] : units_) sizes.emplace_back(unit.key, unit.stored_bytes);
  std::ranges::sort(sizes);
  ExpiryKey cutoff;
  uint64_t remaining_bytes = stored_bytes_;
  for (const auto& [key, bytes] : sizes) {
    if (remaining_bytes <= max_bytes) break;
    remaining_bytes -= bytes;
    cutoff = key;
    ++cutoff.inode_id;
  }
  return cutoff;
}

std::vector<ExpiryUnit> ExpiryUnits::list_units_below(const ExpiryKey& cutoff) const {
  std::vector<ExpiryUnit> units;
  for (const auto& [path, unit] : units_) {
    if (unit.key < cutoff) units.push_back(unit);
  }
  std::ranges::sort(units, {}, &ExpiryUnit::key);
  return units;
}

}  // namespace capfs
