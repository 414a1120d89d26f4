#include <fcntl.h>
#include <fmt/ranges.h>

#include "base/file_descriptor.h"
#include "base/text.h"
#include "base/whole_file.h"
#include "cli/access_calls.h"
#include "cli/commands.h"
#include "cli/common_options.h"
#include "cli/monitoring/metrics_server.h"
#include "cli/mounted_files.h"
#include "fuse/control.h"
#include "fuse/mount/mount_point.h"
#include "protocol/client_name.h"
#include "protocol/entry_name.h"

namespace capfs {
namespace {

struct MountOptions {
  ClusterAccess access;
  MountProcessOptions process_options;
  std::string subdirectory;
  std::filesystem::path result_file;
};

// Its threads have ended when it returns, as run_mount_process() requires.
Result<InodeId> find_mount_root(const MountOptions& options, const AccessScope& scope) {
  constexpr Duration kResolutionTimeout = 60s;
  CAPFS_ASSIGN_OR_RETURN(
      const std::string path,
      normalize_path(options.subdirectory.empty() ? scope.subtree : options.subdirectory));
  // A takeover first proves that the cluster accepts the new configuration and credentials.
  const bool should_take_over = options.process_options.should_take_over;
  if (path.empty() && scope.subtree.empty() && !should_take_over) return kRootInodeId;
  CAPFS_ASSIGN_OR_RETURN(const auto caller, RpcCaller::create(options.access, Role::kWorker));
  return resolve_directory(
      *caller, path,
      should_take_over ? options.process_options.takeover_timeout : kResolutionTimeout);
}

// A working directory on the mount would keep that busy for as long as the daemon runs.
Result<void> leave_working_directory(MountOptions& options) {
  MountProcessOptions& process_options = options.process_options;
  for (std::filesystem::path* path :
       {&options.access.cluster_file, &options.access.credentials_file, &options.result_file,
        &process_options.cache_directory, &process_options.mount_point,
        &process_options.pid_file}) {
    if (path->empty() || path->is_absolute()) continue;
    std::error_code error;
    std::filesystem::path absolute_path = std::filesystem::current_path(error);
    if (error) return make_system_error(error.value(), "cannot find the working directory");
    // The working directory has no symbolic link, so each leading ".." can be resolved lexically.
    auto component = path->begin();
    for (; component != path->end() && (*component == "." || *component == ".."); ++component) {
      if (*component == "..") absolute_path = absolute_path.parent_path();
    }
    for (; component != path->end(); ++component) absolute_path /= *component;
    *path = absolute_path;
  }
  return check_system_call(chdir("/"), "enter", "/");
}

// The new daemon uses these paths before it serves. It would wait for itself if one led through
// the mount, by ".." or a symbolic link. The later use of a path reports the errors.
void resolve_daemon_paths(MountProcessOptions& options) {
  const auto resolve_path = [](const std::filesystem::path& path) {
    std::error_code error;
    std::filesystem::path resolved_path = std::filesystem::weakly_canonical(path, error);
    return error ? path : resolved_path;
  };
  options.cache_directory = resolve_path(options.cache_directory);
  options.mount_point =
      fuse::resolve_mount_point(options.mount_point).value_or(options.mount_point);
  if (!options.pid_file.empty()) {
    options.pid_file = resolve_path(options.pid_file.parent_path()) / options.pid_file.filename();
  }
}

Result<void> run_mount(const MountOptions& command_options) {
  MountOptions options = command_options;
  if (options.process_options.should_take_over) {
    CAPFS_RETURN_IF_ERROR(leave_working_directory(options));
    resolve_daemon_paths(options.process_options);
  }
  MountProcessOptions process_options = options.process_options;
  CAPFS_RETURN_IF_ERROR(check_client_name(process_options.client_options.client_name));
  process_options.cluster_file = options.access.cluster_file;
  {
    CAPFS_ASSIGN_OR_RETURN(const std::unique_ptr<ProcessRuntime> runtime,
                           ProcessRuntime::create(options.access, Role::kWorker, kWorkerName));
    process_options.credentials = runtime->get_credentials();
  }
  CAPFS_ASSIGN_OR_RETURN(process_options.client_options.root_inode_id,
                         find_mount_root(options, process_options.credentials.identity.scope));
  std::string& client_name = process_options.client_options.client_name;
  if (client_name.empty()) client_name = get_host_name();
  Result<void> result = run_mount_process(process_options);
  if (options.result_file.empty()) return result;
  const Result<void> report =
      write_whole_file(options.result_file, result ? "" : result.error().message + "\n", 0644);
  return result ? report : result;
}

struct RecoverOptions {
  std::filesystem::path path;
  bool is_recursive = false;
  bool accepts_zeros = false;
};

std::string describe_loss(const std::filesystem::path& path, const RecoveryResult& result) {
  if (path.filename() == kLostCreatesName) return "its directory may have lost new files";
  std::vector<std::string> ranges;
  for (const proto::ByteRange& range : result.lost_ranges.serialize()) {
    ranges.push_back(range.end() == kUnboundedEnd
                         ? fmt::format("{} and later", range.begin())
                         : fmt::format("{} to {}", range.begin(), range.end() - 1));
  }
  return fmt::format("kept {} bytes, and may have lost writes at offsets {}", result.saved_size,
                     fmt::join(ranges, ", "));
}

// recover_file() needs a writable descriptor, which a running program does not permit, and a
// write-once file only if it is incomplete.
bool is_complete_unwritable_file(const std::filesystem::path& path) {
  if (std::error_code ignored_error; !std::filesystem::is_regular_file(path, ignored_error))
    return false;
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  if (file.is_open()) return false;
  // An open for reading would seal the file.
  if (errno == EPERM) return get_directory_policy(path.parent_path() / ".").has_value();
  return errno == ETXTBSY && flush_file(path).has_value();
}

Result<void> run_recover(const RecoverOptions& options) {
  std::error_code ignored_error;  // recover_file() reports it.
  if (!options.is_recursive && std::filesystem::is_directory(options.path, ignored_error)) {
    return make_error(ErrorCode::kIsDirectory, "{} is a directory; add --recursive",
                      escape_bytes(options.path.native()));
  }
  size_t recovered_count = 0;
  CAPFS_RETURN_IF_ERROR(visit_mounted_files(
      options.path, "recovered", [&](const std::filesystem::path& path) -> Result<void> {
        if (is_complete_unwritable_file(path)) return {};
        CAPFS_ASSIGN_OR_RETURN(const RecoveryResult result,
                               recover_file(path, /*requires_synced_size=*/!options.accepts_zeros));
        if (result.lost_ranges.empty()) return {};
        if (result.is_refused) {
          return make_error(ErrorCode::kLostWrite,
                            "{} stays incomplete: its size of {} bytes was saved, but lost ranges "
                            "within it would read as zeros. Remove it, or add --accept-zeros",
                            escape_bytes(path.native()), result.saved_size);
        }
        fmt::print("{} {}: {}\n", result.is_removed ? "Removed" : "Recovered",
                   escape_bytes(path.native()), describe_loss(path, result));
        ++recovered_count;
        return {};
      }));
  if (recovered_count == 0) fmt::print("No incomplete file was found.\n");
  return {};
}

Result<void> run_flush(const std::filesystem::path& path) {
  return visit_mounted_files(path, "flushed", flush_file);
}

Result<void> print_metrics(const std::filesystem::path& path) {
  CAPFS_ASSIGN_OR_RETURN(const std::string text, read_mount_metrics(path));
  fmt::print("{}", text);
  return {};
}

}  // namespace

void add_mount_commands(Command parent) {
  Command mount = parent.add_subcommand("mount", "Mount the file system, in the foreground");
  MountOptions& mount_options = mount.set_action(run_mount);
  MountProcessOptions& process_options = mount_options.process_options;
  mount.add_path({"MOUNT_POINT", "An existing directory", /*is_required=*/true},
                 process_options.mount_point);
  add_cluster_options(mount, mount_options.access);
  mount.add_path({"--cache-directory", "Created if it is missing", /*is_required=*/true},
                 process_options.cache_directory);
  mount.add_text({"--name", "The client's name in the servers' logs; default: the host name"},
                 process_options.client_options.client_name);
  mount.add_text({"--subdirectory", "The directory to mount; default: the certificate's subtree"},
                 mount_options.subdirectory);
  mount.add_flag({"--read-only", "Mount read-only, as a read-only certificate always does"},
                 process_options.is_read_only);
  mount.add_address({"--peer-listen", "For other workers; default: a free port"},
                    process_options.peer_listen_address);
  mount.add_path({"--result-file", "Receives the error at the exit, or becomes empty"},
                 mount_options.result_file);
  mount.add_flag({"--restart", "Replace a crashed daemon, and keep the mount and its descriptors"},
                 process_options.should_restart);
  mount.add_path({"--pid-file", "Receives the process ID of each daemon"},
                 process_options.pid_file);
  mount.add_path({"--lock-file", "Locked until the last daemon of the mount has exited"},
                 process_options.lock_file);
  mount.add_flag({"--takeover", "Replace the running daemon, and keep its descriptors and locks"},
                 process_options.should_take_over);
  mount.add_duration({"--takeover-timeout", "Time for the running daemon to save its writes"},
                     process_options.takeover_timeout);
  add_metrics_option(mount, process_options.metrics_listen_address);
  add_client_options(mount, process_options);

  Command recover =
      parent.add_subcommand("recover", "Accept the last committed version of incomplete files");
  RecoverOptions& recover_options = recover.set_action(run_recover);
  recover.add_path({"PATH", "A file or directory on a mount", /*is_required=*/true},
                   recover_options.path);
  recover.add_flag({"--recursive", "Recover every file below the directory PATH"},
                   recover_options.is_recursive);
  recover.add_flag({"--accept-zeros", "Keep the committed size, with zeros in place of lost bytes"},
                   recover_options.accepts_zeros);

  Command flush = parent.add_subcommand("flush", "Commit every buffered write below a path");
  flush.add_path({"PATH", "A file or directory on a mount", /*is_required=*/true},
                 flush.set_action(run_flush));

  add_warm_command(parent);
  add_cache_commands(parent);
  add_policy_commands(parent);
  add_clone_command(parent);

  Command metrics = parent.add_subcommand("metrics", "Print the metrics of a mount's client");
  metrics.add_path({"PATH", "A file or directory on the mount", /*is_required=*/true},
                   metrics.set_action(print_metrics));
}

}  // namespace capfs
