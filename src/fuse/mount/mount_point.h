#pragma once

#include <filesystem>
#include <string>

#include "base/file_descriptor.h"
#include "fuse/mount/detached_mount.h"

namespace capfs::fuse {

// The source and the subtype in the mount table.
inline constexpr const char* kMountName = "capfs";

// Each `path` is canonical. Only an unmount can wait for a daemon, which answers FUSE_DESTROY.

// Whether the topmost file system on `path` is capfs, working or not.
bool has_capfs_mount(const std::filesystem::path& path);

// A guard is a FUSE mount without a connection, on which every call fails with ENOTCONN. It lies
// below a capfs mount and outlives it, so that no job reaches the local directory.
bool has_guard_mount(const std::filesystem::path& path);
Result<DetachedMount> create_guard_mount();

// Returns an O_PATH descriptor, which identifies the topmost mount even if it is replaced later.
FileDescriptor open_mount_point(const std::filesystem::path& path);
std::string get_descriptor_path(const FileDescriptor& descriptor);

// Unmounts `root`, from open_mount_point(`path`), lazily, through fusermount3 if the caller lacks
// the privilege. With `should_abort`, a privileged caller also fails every waiting and later
// request of the mount.
Result<void> detach_mount(const FileDescriptor& root, const std::filesystem::path& path,
                          bool should_abort = false);

// Fails every request of the mount on `path` and leaves it mounted. Returns false if its device is
// not `device_number`, or the caller lacks the privilege.
bool abort_mount(const std::filesystem::path& path, dev_t device_number);

// Returns the canonical form of any `path`. Unlike realpath(), it sends no request to a file system
// that is mounted there.
Result<std::filesystem::path> resolve_mount_point(const std::filesystem::path& path);

// Checks that FUSE is available and that `path` is a directory with at most an autofs mount and a
// guard on it, after it has removed a capfs mount whose daemon is dead. Returns the canonical path.
Result<std::filesystem::path> prepare_mount_point(const std::filesystem::path& path);

}  // namespace capfs::fuse
