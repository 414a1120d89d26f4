#include "fuse/mount/own_cgroups.h"

#include <absl/strings/str_split.h>
#include <mntent.h>
#include <unistd.h>

#include <fstream>
#include <memory>
#include <optional>

namespace capfs::fuse {
namespace {

// Returns the path of this process in the hierarchy of `controller`, which is empty for version 2.
std::optional<std::string> find_own_cgroup(std::string_view controller) {
  std::ifstream memberships("/proc/self/cgroup");
  for (std::string line; std::getline(memberships, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() == 3 && fields[1] == controller) return fields[2];
  }
  return std::nullopt;
}

// A container may have only a part of the hierarchy mounted.
bool contains_own_process(const std::filesystem::path& directory) {
  std::ifstream processes(directory / kProcessListName);
  for (pid_t process_id = 0; processes >> process_id;) {
    if (process_id == getpid()) return true;
  }
  return false;
}

// Returns the directories of this process in the version 1 hierarchy of `controller`.
std::vector<std::filesystem::path> find_own_directories(const char* controller,
                                                        bool includes_version_2) {
  std::vector<std::filesystem::path> directories;
  const std::unique_ptr<FILE, decltype(&endmntent)> table(setmntent("/proc/self/mounts", "re"),
                                                          endmntent);
  while (const mntent* entry = table ? getmntent(table.get()) : nullptr) {
    const std::string_view type = entry->mnt_type;
    const bool has_controller = type == "cgroup" && hasmntopt(entry, controller) != nullptr;
    if (!has_controller && !(includes_version_2 && type == "cgroup2")) continue;
    const std::optional<std::string> path = find_own_cgroup(has_controller ? controller : "");
    if (!path) continue;
    // Without a cgroup namespace, a container has its own cgroup as the root of the mount.
    for (const std::string& directory :
         {entry->mnt_dir + *path, entry->mnt_dir + std::string("/")}) {
      if (!contains_own_process(directory)) continue;
      directories.emplace_back(directory);
      break;
    }
  }
  return directories;
}

}  // namespace

std::vector<std::filesystem::path> find_freezable_cgroups() {
  return find_own_directories("freezer", /*includes_version_2=*/true);
}

std::vector<std::filesystem::path> find_memory_cgroups() {
  return find_own_directories("memory", /*includes_version_2=*/false);
}

std::vector<std::filesystem::path> find_charged_cgroups() {
  return find_own_directories("memory", /*includes_version_2=*/true);
}

}  // namespace capfs::fuse
