#include "cli/mount_reload.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>

#include "base/config_file.h"
#include "base/file_descriptor.h"
#include "base/text.h"
#include "rpc/credentials_watcher.h"

namespace capfs {

void reload_mount_access(MountProcessOptions& options, ClusterConfig& config) {
  if (Result<Credentials> credentials = read_renewal(options.credentials)) {
    options.credentials = *std::move(credentials);
  } else {
    spdlog::warn("keeping the certificate of the mount's start: {}", credentials.error().message);
  }
  Result<ClusterConfig> new_config = read_cluster_config(options.cluster_file);
  if (new_config && new_config->cluster_id == config.cluster_id) {
    config = *std::move(new_config);
    return;
  }
  spdlog::warn("keeping the configuration of the mount's start: {}",
               new_config ? escape_bytes(options.cluster_file.native()) + " has another cluster_id"
                          : new_config.error().message);
}

bool can_reload_mount_access(const MountProcessOptions& options) {
  constexpr int kTimeoutMilliseconds = 2000;
  const pid_t child_id = fork();
  if (child_id == 0) {
    close_range(0, ~0U, 0);
    for (const char* path : {options.cluster_file.c_str(), options.credentials.file.c_str()}) {
      char byte = 0;
      std::ignore = read(open(path, O_RDONLY), &byte, 1);
    }
    _exit(EXIT_SUCCESS);
  }
  if (child_id < 0) return false;
  const FileDescriptor child(static_cast<int>(syscall(SYS_pidfd_open, child_id, 0)));
  pollfd exit_event{.fd = child.get(), .events = POLLIN};
  const bool has_exited = poll(&exit_event, 1, kTimeoutMilliseconds) > 0;
  if (!has_exited) {
    spdlog::warn(
        "keeping the configuration and the certificate of the mount's start: their files "
        "were not read within timeout_ms={}",
        kTimeoutMilliseconds);
    kill(child_id, SIGKILL);
  }
  // A child that waits for the mount may exit only after this daemon has started to serve.
  waitpid(child_id, nullptr, has_exited ? 0 : WNOHANG);
  return has_exited;
}

}  // namespace capfs
