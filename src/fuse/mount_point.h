#pragma once

#include <filesystem>

#include "base/result.h"

namespace capfs::fuse {

// Checks that FUSE is available and that `path` is a directory with nothing mounted on it, after
// it has removed a capfs mount whose daemon is dead. Returns the canonical path.
Result<std::filesystem::path> prepare_mount_point(const std::filesystem::path& path);

}  // namespace capfs::fuse
