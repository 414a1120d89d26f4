#pragma once

#include <filesystem>
#include <optional>

#include "cli/mount_process.h"
#include "cli/process_runtime.h"

namespace capfs {

struct LoadWorkerOptions {
  ClusterAccess access;
  std::optional<Address> coordinator_address;
  // Either a mount, which is one client, or a directory for the caches of `client_count` clients
  // in this process.
  std::filesystem::path mount_point;
  std::filesystem::path cache_directory;
  uint32_t client_count = 1;
  MountProcessOptions client_options;
  Duration join_timeout = 10min;
};

// Runs the steps of a coordinator until it has finished.
Result<void> run_load_worker(const LoadWorkerOptions& options);

}  // namespace capfs
