#include "bench/benchmark_mounts.h"

#include <cstdlib>

#include "base/text.h"
#include "cli/process_runtime.h"
#include "dev/dev_settings.h"
#include "dev/mount_point.h"

namespace capfs {
namespace {

// The clients hold nothing but benchmark data.
constexpr Duration kFlushTimeout = 10s;

}  // namespace

Result<void> check_directory(const std::filesystem::path& path) {
  std::error_code error;
  if (std::filesystem::is_directory(path, error)) return {};
  return make_system_error(error ? error.value() : ENOTDIR, escape_bytes(path.native()));
}

std::vector<std::filesystem::path> find_dev_mounts(const std::filesystem::path& cluster_file) {
  std::error_code error;
  const std::filesystem::path directory =
      std::filesystem::canonical(cluster_file, error).parent_path();
  std::vector<std::filesystem::path> mount_points;
  if (error || !is_dev_directory(directory)) return mount_points;
  const DaemonDirectory daemons(directory);
  for (const DaemonId id : daemons.list_daemons()) {
    if (id.kind == DaemonKind::kClient && daemons.find_process(id) &&
        fuse::has_capfs_mount(daemons.get_mount_point(id.index))) {
      mount_points.push_back(daemons.get_mount_point(id.index));
    }
  }
  return mount_points;
}

TemporaryMounts::~TemporaryMounts() {
  if (!daemons_) return;
  if (const Result<void> result = daemons_->stop_started_daemons(kFlushTimeout); !result) {
    // Removing the directory would descend into a remaining mount.
    fmt::print(stderr, "capfs: {} remains: {}\n", escape_bytes(directory_.native()),
               result.error().message);
    return;
  }
  std::error_code ignored_error;
  std::filesystem::remove_all(directory_, ignored_error);
}

Result<std::vector<std::filesystem::path>> TemporaryMounts::start_mounts(
    const std::filesystem::path& cluster_file, const OptionValues& client_options,
    size_t mount_count) {
  CAPFS_ASSIGN_OR_RETURN(directory_, create_temporary_directory());
  daemons_.emplace(directory_,
                   DaemonArguments{.cluster_file = std::filesystem::absolute(cluster_file),
                                   .client_options = client_options});

  const std::vector<DaemonId> ids = make_daemon_ids(DaemonKind::kClient, mount_count);
  CAPFS_RETURN_IF_ERROR(daemons_->start_working_mounts(ids));
  std::vector<std::filesystem::path> mount_points;
  mount_points.reserve(ids.size());
  for (const DaemonId id : ids) mount_points.push_back(daemons_->get_mount_point(id.index));
  return mount_points;
}

}  // namespace capfs
