#pragma once

#include <sys/sysmacros.h>
#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "base/file_descriptor.h"

namespace capfs::fuse {

// The kernel's side of one mount: its entry in the mount table and its FUSE device. See
// journal/mount-life-cycle.md.
class KernelMount {
 public:
  struct Options {
    std::filesystem::path mount_point;  // From prepare_mount_point().
    bool is_read_only = false;
    // Accepts a writable mount on which syncfs() succeeds without a request.
    bool allows_ineffective_syncfs = false;
  };

  // Mounts, after it has made the directory below inaccessible. Fails if the kernel lacks a
  // required feature. The process must have one thread.
  static Result<std::unique_ptr<KernelMount>> create(const Options& options);
  // Takes the mount of another process, which must be on `mount_point` and have `device_number`.
  static Result<std::unique_ptr<KernelMount>> adopt(const std::filesystem::path& mount_point,
                                                    dev_t device_number, std::string init_request,
                                                    FileDescriptor mount_namespace,
                                                    FileDescriptor device);
  // Unmounts if is_attached(). The descriptor from release_device() must be closed.
  ~KernelMount();

  // Passes ownership of the FUSE descriptor, from which get_init_request() has been read.
  int release_device() { return device_.release(); }
  const std::string& get_init_request() const { return init_request_; }

  // The rest is thread-safe and sends no request.
  const std::filesystem::path& get_mount_point() const { return options_.mount_point; }
  // The `st_dev` of the files.
  dev_t get_device_number() const { return device_number_; }
  // Whether the kernel sends FUSE_SYNCFS. Only such a mount is on a block device.
  bool has_syncfs() const { return major(device_number_) != 0; }
  // Each process that has the FUSE descriptor must keep this one open too. See `mount_namespace_`.
  int get_namespace_descriptor() const { return mount_namespace_.get(); }
  // Returns no descriptor unless the mount point leads to this mount.
  FileDescriptor open_root() const;
  bool is_attached() const { return open_root().is_open(); }
  // True if the kernel is known to have destroyed the superblock, and so all of its caches. Always
  // false for a mount on a block device, which gets FUSE_DESTROY instead.
  bool is_superblock_destroyed() const;

 private:
  explicit KernelMount(Options options) : options_(std::move(options)) {}

  Result<void> mount_file_system();
  Result<void> mount_through_libfuse();
  // Returns can_forward_syncfs().
  Result<bool> receive_init_request(const FileDescriptor& device);
  Result<void> record_identity(const FileDescriptor& root);

  const Options options_;
  // The last process of a mount namespace unmounts it before the kernel releases its descriptors,
  // and would wait for its own reply to FUSE_DESTROY. This reference defers that until after them.
  FileDescriptor mount_namespace_;
  FileDescriptor device_;
  std::string init_request_;
  dev_t device_number_ = 0;
  std::optional<uint64_t> mount_id_;       // Never reused, unlike the device number.
  std::filesystem::path sysfs_directory_;  // Empty, or it lives as long as the superblock.
};

}  // namespace capfs::fuse
