#include <sys/stat.h>

#include "base/text.h"
#include "cli/commands.h"
#include "fuse/control.h"

namespace capfs {
namespace {

struct PolicyOptions {
  std::filesystem::path directory;
  bool sets_write_once = false;
  bool clears_write_once = false;
};

// Appends the subdirectories of `directory` that are on the same mount to `paths`.
Result<void> append_subdirectories(const std::filesystem::path& directory,
                                   std::vector<std::filesystem::path>& paths) {
  const std::string operation = "list " + escape_bytes(directory.native());
  struct stat parent{};
  if (stat(directory.c_str(), &parent) != 0) return make_system_error(errno, operation);
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    std::error_code ignored_error;  // The entry was removed.
    if (struct stat child{}; entry->is_directory(ignored_error) &&
                             lstat(entry->path().c_str(), &child) == 0 && S_ISDIR(child.st_mode) &&
                             child.st_dev == parent.st_dev) {
      paths.push_back(entry->path());
    }
  }
  if (error) return make_system_error(error.value(), operation);
  return {};
}

Result<void> run_set(const PolicyOptions& options) {
  if (options.sets_write_once == options.clears_write_once) {
    return make_error(ErrorCode::kInvalidArgument,
                      "exactly one of --write-once and --no-write-once is required");
  }
  const DirectoryPolicy policy{.is_write_once = options.sets_write_once};
  // A directory is listed after its change, so a new subdirectory either inherits or is listed.
  CAPFS_RETURN_IF_ERROR(set_directory_policy(options.directory, policy));
  std::vector<std::filesystem::path> pending_paths;
  CAPFS_RETURN_IF_ERROR(append_subdirectories(options.directory, pending_paths));
  size_t error_count = 0;
  while (!pending_paths.empty()) {
    const std::filesystem::path path = std::move(pending_paths.back());
    pending_paths.pop_back();
    Result<void> result = set_directory_policy(path, policy);
    if (result) result = append_subdirectories(path, pending_paths);
    if (result || has_error(result, ErrorCode::kNotFound)) continue;
    fmt::print(stderr, "capfs: {}\n", result.error().message);
    ++error_count;
  }
  if (error_count == 0) return {};
  return make_error(ErrorCode::kIoError, "subdirectories that could not be changed: {}",
                    error_count);
}

Result<void> run_get(const PolicyOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const DirectoryPolicy policy, get_directory_policy(options.directory));
  fmt::print("write-once: {}\n", policy.is_write_once ? "on" : "off");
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
  Command get = policy.add_subcommand("get", "Print the policy of a directory");
  get.add_path(directory, get.set_action(run_get).directory);
}

}  // namespace capfs
