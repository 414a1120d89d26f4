#include "cli/mount_reload.h"

#include <spdlog/spdlog.h>

#include "base/config_file.h"
#include "base/text.h"
#include "fuse/mount/mount_point.h"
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
  const std::string prefix =
      fuse::resolve_mount_point(options.mount_point).value_or(options.mount_point) / "";
  return std::ranges::none_of(std::array{options.cluster_file, options.credentials.file},
                              [&prefix](const std::filesystem::path& path) {
                                std::error_code ignored_error;
                                return canonical(path, ignored_error).native().starts_with(prefix);
                              });
}

}  // namespace capfs
