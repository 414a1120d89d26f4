#pragma once

#include <filesystem>
#include <optional>

#include "base/ids.h"
#include "base/result.h"

namespace capfs {

struct MountedPath {
  InodeId base_id = kRootInodeId;  // The directory that is mounted.
  std::string path;                // Normalized, below that directory.
};

// Returns nullopt unless `path` leads to a capfs mount. It looks up no name on that mount, except
// before "..", so it takes no capability and does not block if the mount's daemon is stopped.
Result<std::optional<MountedPath>> find_mounted_path(const std::filesystem::path& path);
// The same, but takes a path that leads to no mount as one from the root of the file system.
Result<MountedPath> resolve_cluster_path(const std::filesystem::path& path);

}  // namespace capfs
