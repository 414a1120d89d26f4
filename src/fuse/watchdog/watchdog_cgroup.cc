#include "fuse/watchdog/watchdog_cgroup.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <mntent.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <memory>
#include <optional>

#include "base/file_descriptor.h"
#include "base/text.h"

namespace capfs::fuse {
namespace {

// Shared by the mounts whose cgroups have the same parent.
constexpr std::string_view kCgroupName = "capfs-watchdogs";
constexpr const char* kProcessListName = "cgroup.procs";
// Another mount may remove the empty cgroup just after its creation.
constexpr int kMaxAttemptCount = 3;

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

Result<void> move_process(pid_t process_id, const std::filesystem::path& directory) {
  if (mkdir(directory.c_str(), 0755) != 0 && errno != EEXIST) {
    return check_system_call(-1, "create", directory);
  }
  const std::filesystem::path path = directory / kProcessListName;
  const FileDescriptor list(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  CAPFS_RETURN_IF_ERROR(check_system_call(list.get(), "open", path));
  const std::string text = std::to_string(process_id);
  return check_system_call(write(list.get(), text.data(), text.size()), "write", path);
}

}  // namespace

std::vector<std::filesystem::path> find_freezable_cgroups() {
  std::vector<std::filesystem::path> directories;
  const std::unique_ptr<FILE, decltype(&endmntent)> table(setmntent("/proc/self/mounts", "re"),
                                                          endmntent);
  while (const mntent* entry = table ? getmntent(table.get()) : nullptr) {
    const std::string_view type = entry->mnt_type;
    const bool is_freezer = type == "cgroup" && hasmntopt(entry, "freezer") != nullptr;
    if (type != "cgroup2" && !is_freezer) continue;
    const std::optional<std::string> path = find_own_cgroup(is_freezer ? "freezer" : "");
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

Result<void> check_watchdog_can_leave_cgroup() {
  for (const std::filesystem::path& directory : find_freezable_cgroups()) {
    // The root of the whole hierarchy cannot be frozen, and has neither file.
    const auto has_file = [&](const char* name) {
      return access((directory / name).c_str(), F_OK) == 0;
    };
    if (!has_file("cgroup.freeze") && !has_file("freezer.state")) continue;
    const std::filesystem::path parent = directory.parent_path();
    if (directory.has_filename() && eaccess(parent.c_str(), W_OK) == 0 &&
        eaccess((parent / kProcessListName).c_str(), W_OK) == 0) {
      continue;
    }
    return make_error(ErrorCode::kNotPermitted,
                      "the watchdog cannot leave the cgroup \"{}\", which has no writable parent; "
                      "if that cgroup is frozen or killed, mappings serve old bytes: to accept "
                      "that, add --keep-watchdog-in-cgroup",
                      escape_bytes(directory.native()));
  }
  return {};
}

WatchdogCgroups::WatchdogCgroups(pid_t watchdog_id) {
  for (const std::filesystem::path& daemon_directory : find_freezable_cgroups()) {
    // The path of a hierarchy's root ends in a slash.
    if (!daemon_directory.has_filename()) continue;
    const auto& directory = directories_.emplace_back(daemon_directory.parent_path() / kCgroupName);
    Result<void> result = move_process(watchdog_id, directory);
    for (int attempt_count = 1; !result && attempt_count < kMaxAttemptCount; ++attempt_count) {
      result = move_process(watchdog_id, directory);
    }
    if (result) {
      spdlog::info("the watchdog runs in the cgroup \"{}\"", escape_bytes(directory.native()));
    } else {
      spdlog::warn("the watchdog stays in the daemon's cgroup: {}", result.error().message);
    }
  }
}

WatchdogCgroups::~WatchdogCgroups() {
  for (const std::filesystem::path& directory : directories_) rmdir(directory.c_str());
}

}  // namespace capfs::fuse
