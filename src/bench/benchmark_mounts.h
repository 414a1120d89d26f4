#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "dev/daemon_directory.h"

namespace capfs {

// Fails unless `path` is a directory.
Result<void> check_directory(const std::filesystem::path& path);

// Returns the mounts of the running clients, if `cluster_file` is that of a `capfs dev` cluster.
std::vector<std::filesystem::path> find_dev_mounts(const std::filesystem::path& cluster_file);

// A directory below TMPDIR for a benchmark's logs and additional clients. The destructor stops
// those clients and removes the directory with their caches.
class TemporaryMounts {
 public:
  TemporaryMounts() = default;
  TemporaryMounts(const TemporaryMounts&) = delete;
  TemporaryMounts& operator=(const TemporaryMounts&) = delete;
  ~TemporaryMounts();

  // Returns the mount points once they work. `mount_count` may be 0. Call at most once.
  Result<std::vector<std::filesystem::path>> start_mounts(const std::filesystem::path& cluster_file,
                                                          const OptionValues& client_options,
                                                          size_t mount_count);
  const std::filesystem::path& get_directory() const { return directory_; }

 private:
  std::filesystem::path directory_;
  std::optional<DaemonDirectory> daemons_;
};

}  // namespace capfs
