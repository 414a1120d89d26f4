#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/file_descriptor.h"
#include "base/text.h"
#include "cli/commands.h"
#include "cli/tree_cloner.h"

namespace capfs {
namespace {

using Path = std::filesystem::path;

constexpr int kMaxAttemptCount = 3;

struct CloneOptions {
  Path source;
  Path destination;
};

Result<Path> resolve_path(const Path& path) {
  std::error_code error;
  Path resolved_path = std::filesystem::canonical(path, error);
  if (!error) return resolved_path;
  return make_system_error(error.value(),
                           fmt::format("cannot resolve \"{}\"", escape_bytes(path.native())));
}

Result<Path> resolve_new_path(Path path) {
  if (struct stat status{}; lstat(path.c_str(), &status) == 0) {
    return make_error(ErrorCode::kAlreadyExists, "\"{}\" already exists",
                      escape_bytes(path.native()));
  }
  if (!path.has_filename()) path = path.parent_path();
  if (path.empty()) return make_error(ErrorCode::kInvalidArgument, "DESTINATION is empty");
  CAPFS_ASSIGN_OR_RETURN(const Path parent,
                         resolve_path(path.has_parent_path() ? path.parent_path() : "."));
  return parent / path.filename();
}

Result<void> check_locations(const Path& source, const Path& parent) {
  struct stat source_status{};
  struct stat parent_status{};
  CAPFS_RETURN_IF_ERROR(check_system_call(stat(source.c_str(), &source_status), "stat", source));
  CAPFS_RETURN_IF_ERROR(check_system_call(stat(parent.c_str(), &parent_status), "stat", parent));
  if (source_status.st_dev != parent_status.st_dev) {
    return make_error(ErrorCode::kInvalidArgument,
                      "SOURCE and DESTINATION are on different mounts");
  }
  if (std::ranges::mismatch(source, parent).in1 == source.end()) {
    return make_error(ErrorCode::kInvalidArgument, "DESTINATION is below SOURCE");
  }
  return {};
}

Result<void> run_clone(const CloneOptions& options) {
  CAPFS_ASSIGN_OR_RETURN(const Path source, resolve_path(options.source));
  CAPFS_ASSIGN_OR_RETURN(const Path destination, resolve_new_path(options.destination));
  CAPFS_RETURN_IF_ERROR(check_locations(source, destination.parent_path()));
  // A rename of an ancestor must not lead a part of the walk to another tree.
  const Path parent = source.parent_path();
  CAPFS_RETURN_IF_ERROR(check_system_call(chdir(parent.c_str()), "chdir", parent));
  for (int attempt_count = 0; attempt_count < kMaxAttemptCount; ++attempt_count) {
    TreeCloner cloner(source.filename(), destination);
    const Result<void> result = cloner.build_clone();
    // A change can also be the cause of a failure.
    if (cloner.has_source_changed()) continue;
    CAPFS_RETURN_IF_ERROR(result);
    return cloner.publish_clone();
  }
  return make_error(ErrorCode::kBusy, "\"{}\" has changed during each of {} attempts",
                    escape_bytes(source.native()), kMaxAttemptCount);
}

}  // namespace

void add_clone_command(Command parent) {
  Command clone = parent.add_subcommand("clone", "Copy a file or a tree without moving its data");
  CloneOptions& options = clone.set_action(run_clone);
  clone.add_path({"SOURCE", "A file or a directory on a mount", /*is_required=*/true},
                 options.source);
  clone.add_path({"DESTINATION", "A new name on the same mount", /*is_required=*/true},
                 options.destination);
}

}  // namespace capfs
