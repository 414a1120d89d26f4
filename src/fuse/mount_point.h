#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace capfs::fuse {

inline constexpr std::string_view kMountType = "fuse.capfs";

// Returns the type of the topmost file system on the canonical `path`. Never blocks on a daemon.
std::optional<std::string> find_mount_type(const std::filesystem::path& path);

// Unmounts lazily, through fusermount3 if the caller lacks the privilege. With `should_abort`, a
// privileged caller also fails every waiting and later request of the mount.
Result<void> detach_mount(const std::filesystem::path& path, bool should_abort = false);

// Checks that FUSE is available and that `path` is a directory with nothing mounted on it, after
// it has removed a capfs mount whose daemon is dead. Returns the canonical path.
Result<std::filesystem::path> prepare_mount_point(const std::filesystem::path& path);

}  // namespace capfs::fuse
