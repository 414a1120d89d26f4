#include <sys/stat.h>

#include <set>

#include "cli/commands.h"
#include "cli/directory_walk.h"
#include "fuse/control.h"

namespace capfs {
namespace {

struct PolicyOptions {
  std::filesystem::path directory;
  bool sets_write_once = false;
  bool clears_write_once = false;
  std::optional<Duration> trash_retention;
  bool clears_trash = false;
};

Result<DirectoryPolicy> make_policy(const PolicyOptions& options) {
  constexpr std::chrono::days kMaxTrashRetention(3650);
  if ((options.sets_write_once && options.clears_write_once) ||
      (options.trash_retention && options.clears_trash)) {
    return make_error(ErrorCode::kInvalidArgument, "an option and its --no- form are both given");
  }
  DirectoryPolicy policy;
  if (options.sets_write_once || options.clears_write_once) {
    policy.is_write_once = options.sets_write_once;
  }
  if (options.trash_retention || options.clears_trash) {
    const Duration retention = options.trash_retention.value_or(0s);
    if (retention > kMaxTrashRetention) {
      return make_error(ErrorCode::kInvalidArgument, "--trash-retention is above {} days",
                        kMaxTrashRetention.count());
    }
    policy.trash_retention_seconds = std::chrono::ceil<std::chrono::seconds>(retention).count();
  }
  if (policy.is_write_once || policy.trash_retention_seconds) return policy;
  return make_error(
      ErrorCode::kInvalidArgument,
      "one of --write-once, --no-write-once, --trash-retention and --no-trash is required");
}

bool has_policy(const DirectoryPolicy& actual, const DirectoryPolicy& expected) {
  return (!expected.is_write_once || actual.is_write_once == expected.is_write_once) &&
         (!expected.trash_retention_seconds ||
          actual.trash_retention_seconds == expected.trash_retention_seconds);
}

// A move between two directories can hide a tree from a pass, so the command ends only after
// consecutive passes that have changed nothing.
Result<void> run_set(const PolicyOptions& options) {
  constexpr int kMaxPassCount = 12;
  constexpr int kUnchangedPassCount = 2;
  CAPFS_ASSIGN_OR_RETURN(const DirectoryPolicy policy, make_policy(options));
  std::set<ino_t> finished_inodes;
  std::set<std::string> error_messages;
  int pass_index = 0;
  int last_changing_index = 0;
  // A directory is listed after its change, so a new subdirectory either inherits or is listed.
  const auto change_directory = [&](const FileDescriptor& directory,
                                    const std::filesystem::path& path) -> Result<void> {
    struct stat status{};
    CAPFS_RETURN_IF_ERROR(check_system_call(fstat(directory.get(), &status), "stat", path));
    if (finished_inodes.contains(status.st_ino)) return {};
    bool is_inherited = false;
    if (pass_index > 0) {
      CAPFS_ASSIGN_OR_RETURN(const DirectoryPolicy actual, get_directory_policy(directory, path));
      is_inherited = has_policy(actual, policy);
    }
    if (!is_inherited) {
      CAPFS_RETURN_IF_ERROR(set_directory_policy(directory, path, policy));
      last_changing_index = pass_index;
    }
    finished_inodes.insert(status.st_ino);
    return {};
  };
  const auto report_error = [&](const Error& error) -> Result<void> {
    if (error_messages.insert(error.message).second)
      fmt::print(stderr, "capfs: {}\n", error.message);
    return {};
  };
  for (; pass_index <= last_changing_index + kUnchangedPassCount; ++pass_index) {
    if (pass_index == kMaxPassCount) {
      return make_error(ErrorCode::kBusy,
                        "directories without the policy kept arriving during {} passes",
                        kMaxPassCount);
    }
    CAPFS_RETURN_IF_ERROR(visit_directories(options.directory, {change_directory, report_error}));
  }
  if (error_messages.empty()) return {};
  return make_error(ErrorCode::kIoError, "subdirectories that could not be changed: {}",
                    error_messages.size());
}

Result<void> run_get(const PolicyOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const DirectoryPolicy policy, get_directory_policy(options.directory));
  fmt::print("write-once: {}\n", policy.is_write_once.value_or(false) ? "on" : "off");
  const std::chrono::seconds retention(policy.trash_retention_seconds.value_or(0));
  if (retention > 0s) fmt::print("trash-retention: {}\n", format_duration(retention));
  return {};
}

}  // namespace

void add_policy_commands(Command parent) {
  const OptionDescription directory{"DIR", "A directory on a mount", /*is_required=*/true};
  Command policy =
      parent.add_subcommand("policy", "Show or change a directory's inherited settings");
  Command set =
      policy.add_subcommand("set", "Change the policy of a directory and its subdirectories");
  PolicyOptions& options = set.set_action(run_set);
  set.add_path(directory, options.directory);
  set.add_flag({"--write-once", "Seal each new file when another mount opens it"},
               options.sets_write_once);
  set.add_flag({"--no-write-once", "Make new files mutable"}, options.clears_write_once);
  set.add_duration({"--trash-retention", "Keep removed and replaced entries for this long"},
                   options.trash_retention);
  set.add_flag({"--no-trash", "Keep only what `remove` and `expire` take"}, options.clears_trash);
  Command get = policy.add_subcommand("get", "Print the policy of a directory");
  get.add_path(directory, get.set_action(run_get).directory);
}

}  // namespace capfs
