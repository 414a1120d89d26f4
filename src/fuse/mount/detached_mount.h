#pragma once

// Mounts that are not yet part of the directory tree. Closing the descriptor of one unmounts it,
// unless it has been attached. All functions require CAP_SYS_ADMIN.

#include <filesystem>

#include "base/file_descriptor.h"

namespace capfs::fuse {

struct DetachedMount {
  FileDescriptor root;
  FileDescriptor device;  // Its FUSE connection, with INIT queued.
};

// The type is "fuse.`name`".
Result<DetachedMount> create_fuse_mount(const char* name, bool is_read_only);
// The type is "fuseblk.`name`", on an empty loop device that is released with the mount. Changes
// the working directory during the call.
Result<DetachedMount> create_fuseblk_mount(const char* name, bool is_read_only);

// Opens it read-only, through a node in a detached tmpfs.
Result<FileDescriptor> open_block_device(dev_t device_number);

// Places `mount` on top of whatever is mounted on `path`, and sends no request to that.
Result<void> attach_mount(const DetachedMount& mount, const std::filesystem::path& path);

}  // namespace capfs::fuse
