#include "fuse/mount/mount_table.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <set>

#include "fuse/caller/process_inspection.h"

namespace capfs::fuse {
namespace {

// `line` has the format of proc_pid_mountinfo(5).
std::optional<MountEntry> parse_mount_entry(uint32_t process_id, const std::string& line) {
  constexpr size_t kFixedFieldCount = 6;
  const std::vector<std::string> fields = absl::StrSplit(line, ' ');
  if (fields.size() < kFixedFieldCount) return std::nullopt;
  const auto separator = std::find(fields.begin() + kFixedFieldCount, fields.end(), "-");
  const std::optional<dev_t> device_number = parse_device_number(fields[2]);
  if (!device_number || fields.end() - separator < 3) return std::nullopt;
  MountEntry entry{.process_id = process_id, .device_number = *device_number, .type = separator[1]};
  if (!absl::SimpleAtoi(fields[0], &entry.mount_id) ||
      !absl::CUnescape(fields[4], &entry.mount_point) ||
      !absl::CUnescape(separator[2], &entry.source)) {
    return std::nullopt;
  }
  return entry;
}

// Processes with the same result have the same table.
std::string read_table_identity(uint32_t process_id) {
  const auto read_link = [process_id](const char* name) {
    std::error_code ignored_error;
    return std::filesystem::read_symlink(fmt::format("/proc/{}/{}", process_id, name),
                                         ignored_error);
  };
  return read_link("ns/mnt").native() + read_link("root").native();
}

}  // namespace

std::vector<MountEntry> list_visible_mounts() {
  std::vector<uint32_t> process_ids =
      list_numbered_entries("/proc").value_or(std::vector<uint32_t>());
  process_ids.insert(process_ids.begin(), getpid());
  std::set<std::string> table_identities;
  std::set<uint64_t> mount_ids;
  std::vector<MountEntry> entries;
  for (const uint32_t process_id : process_ids) {
    std::string identity = read_table_identity(process_id);
    if (table_identities.contains(identity)) continue;
    std::ifstream table(fmt::format("/proc/{}/mountinfo", process_id));
    // A process that has exited leaves its table to the next one.
    if (table) table_identities.insert(std::move(identity));
    for (std::string line; std::getline(table, line);) {
      std::optional<MountEntry> entry = parse_mount_entry(process_id, line);
      if (entry && mount_ids.insert(entry->mount_id).second) entries.push_back(std::move(*entry));
    }
  }
  return entries;
}

std::optional<dev_t> parse_device_number(const std::string& text) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(text, ':');
  uint32_t major_number = 0;
  uint32_t minor_number = 0;
  if (!absl::SimpleAtoi(parts.first, &major_number) ||
      !absl::SimpleAtoi(parts.second, &minor_number)) {
    return std::nullopt;
  }
  return makedev(major_number, minor_number);
}

}  // namespace capfs::fuse
