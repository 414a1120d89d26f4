#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cli/command_line.h"
#include "dev/process.h"

namespace capfs {

// With this client option, the started process supervises the daemon, which writes the PID file.
inline constexpr const char* kRestartOption = "--restart";

enum class DaemonKind : uint8_t { kMetadata, kData, kClient };

struct DaemonId {
  // Parses the result of get_name().
  static std::optional<DaemonId> parse_name(const std::string& name);
  // Returns "metadata-K", "data-K" or "client-K".
  std::string get_name() const;
  auto operator<=>(const DaemonId&) const = default;

  DaemonKind kind;
  uint32_t index;
};

// Returns the IDs with the indices 0 to `count` - 1.
std::vector<DaemonId> make_daemon_ids(DaemonKind kind, size_t count);

// The arguments that differ between clusters.
struct DaemonArguments {
  std::filesystem::path cluster_file;
  OptionValues data_server_options;
  OptionValues client_options;
  // The host on which the daemons serve their metrics. If it is empty, they serve none.
  std::string metrics_host;
};

// Starts and stops the detached daemons of one directory:
//
//   run/NAME.pid        the daemon's process ID
//   run/NAME.identity   distinguishes the daemon from a later process with the same ID
//   state/NAME/  log/NAME.log  mnt/K
//
// Several processes may use one directory at once. Daemons outlive this object.
class DaemonDirectory {
 public:
  // `directory` must be canonical, and the paths in `arguments` absolute.
  explicit DaemonDirectory(std::filesystem::path directory, DaemonArguments arguments = {})
      : directory_(std::move(directory)), arguments_(std::move(arguments)) {}

  std::filesystem::path get_mount_point(uint32_t client_index) const;
  // Returns the daemons that were started and not stopped, running or not, and the clients that
  // have a mount point.
  std::vector<DaemonId> list_daemons() const;
  // Returns nullopt unless the daemon is running.
  std::optional<Process> find_process(DaemonId id) const;

  // Starts the daemons that are not running, and continues the suspended ones. Returns when each
  // server listens, each client has mounted, and `check_ready`, if set, succeeds. Fails with the
  // end of its log if a daemon exits, and with the last error of `check_ready` after a timeout.
  Result<void> start_daemons(const std::vector<DaemonId>& ids,
                             const std::function<Result<void>()>& check_ready = nullptr);
  // Like start_daemons(), and waits until the mounts answer requests.
  Result<void> start_working_mounts(const std::vector<DaemonId>& client_ids);

  // Replaces a running client by a takeover, after whose failure that client continues.
  Result<void> replace_client(DaemonId id);

  // Stops the clients and removes their mounts, then stops the servers. A client is killed if it
  // has not flushed and exited within `flush_timeout`, or once `can_flush`, if set, returns false.
  // Continues after an error, and returns the first.
  Result<void> stop_daemons(const std::vector<DaemonId>& ids, Duration flush_timeout,
                            const std::function<bool()>& can_flush = nullptr);
  // Stops the daemons that this object started.
  Result<void> stop_started_daemons(Duration flush_timeout);

 private:
  struct StartedDaemon {
    Process process;
    uint64_t log_offset = 0;
    // Of a server that has not reported yet that it listens.
    FileDescriptor ready_pipe;
  };
  using ProcessMap = std::map<DaemonId, Process>;

  std::filesystem::path get_path(const char* subdirectory, DaemonId id, const char* suffix) const;
  Result<FileDescriptor> lock_directory() const;
  Result<std::string> read_identity(const Process& process) const;
  bool is_supervised(DaemonId id) const;
  Result<void> write_run_files(DaemonId id, const Process& process) const;
  Result<std::vector<std::string>> build_arguments(DaemonId id) const;
  Result<void> spawn_unless_running(DaemonId id);
  Result<StartedDaemon> spawn_daemon(
      DaemonId id, Pipe ready_pipe,
      const std::vector<std::string>& additional_arguments = {}) const;
  Result<void> run_takeover(DaemonId id);
  Result<void> check_exit(DaemonId id);
  Result<void> check_started(const std::vector<DaemonId>& ids);
  // Returns the running ones.
  ProcessMap resume_daemons(const std::vector<DaemonId>& ids) const;
  Result<void> remove_daemons(const std::vector<DaemonId>& ids, const ProcessMap& processes);

  std::filesystem::path directory_;
  DaemonArguments arguments_;
  std::map<DaemonId, StartedDaemon> started_daemons_;
};

}  // namespace capfs
