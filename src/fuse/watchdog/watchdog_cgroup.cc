#include "fuse/watchdog/watchdog_cgroup.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/file_descriptor.h"
#include "base/text.h"

namespace capfs::fuse {
namespace {

// Shared by the mounts whose cgroups have the same parent.
constexpr std::string_view kCgroupName = "capfs-watchdogs";
// Another mount may remove the empty cgroup just after its creation.
constexpr int kMaxAttemptCount = 3;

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
