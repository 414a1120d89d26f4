#include "fuse/mount/detached_mount.h"

#include <fcntl.h>
#include <linux/loop.h>
#include <linux/major.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <fstream>
#include <map>

namespace capfs::fuse {
namespace {

// An option with an empty value is a flag.
Result<FileDescriptor> create_mount(const char* type,
                                    const std::map<std::string, std::string>& options,
                                    unsigned attributes) {
  const FileDescriptor context(fsopen(type, FSOPEN_CLOEXEC));
  CAPFS_RETURN_IF_ERROR(check_system_call(context.get(), "fsopen", type));
  for (const auto& [key, value] : options) {
    const int status =
        value.empty() ? fsconfig(context.get(), FSCONFIG_SET_FLAG, key.c_str(), nullptr, 0)
                      : fsconfig(context.get(), FSCONFIG_SET_STRING, key.c_str(), value.c_str(), 0);
    CAPFS_RETURN_IF_ERROR(check_system_call(status, "fsconfig", key));
  }
  CAPFS_RETURN_IF_ERROR(check_system_call(
      fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0), "create", type));
  FileDescriptor root(fsmount(context.get(), FSMOUNT_CLOEXEC, attributes));
  CAPFS_RETURN_IF_ERROR(check_system_call(root.get(), "fsmount", type));
  return root;
}

Result<DetachedMount> create_connected_mount(const char* type, const char* name,
                                             bool is_read_only) {
  DetachedMount mount{.device = FileDescriptor(open("/dev/fuse", O_RDWR | O_CLOEXEC))};
  CAPFS_RETURN_IF_ERROR(check_system_call(mount.device.get(), "open", "/dev/fuse"));
  std::map<std::string, std::string> options{
      {"source", name},
      {"subtype", name},
      {"fd", std::to_string(mount.device.get())},
      {"rootmode", fmt::format("{:o}", S_IFDIR)},
      {"user_id", std::to_string(geteuid())},
      {"group_id", std::to_string(getegid())},
      {"default_permissions", ""},
      {"allow_other", ""},
      {is_read_only ? "ro" : "rw", ""},
  };
  // With smaller blocks, the kernel zeroes the part of a page that is past its old i_size, and a
  // READ for the other part does not show that.
  if (std::string_view(type) == "fuseblk") options["blksize"] = std::to_string(getpagesize());
  const unsigned attributes = MOUNT_ATTR_NOSUID | MOUNT_ATTR_NODEV | MOUNT_ATTR_NOATIME |
                              (is_read_only ? MOUNT_ATTR_RDONLY : 0);
  CAPFS_ASSIGN_OR_RETURN(mount.root, create_mount(type, options, attributes));
  return mount;
}

// The minor number differs from `index` if the loop driver reserves numbers for partitions.
dev_t get_loop_device_number(int index) {
  std::ifstream numbers(fmt::format("/sys/block/loop{}/dev", index));
  int minor_number = 0;
  return makedev(LOOP_MAJOR, numbers.ignore(4, ':') >> minor_number ? minor_number : index);
}

// Creates the node `name` in `directory`, because a container's /dev gets no new devices.
FileDescriptor open_new_node(const FileDescriptor& directory, const char* name, dev_t device_number,
                             int flags) {
  unlinkat(directory.get(), name, 0);
  if (mknodat(directory.get(), name, S_IFBLK | S_IRWXU, device_number) != 0) return {};
  return FileDescriptor(openat(directory.get(), name, flags | O_CLOEXEC));
}

// Leaves the node `name` in `directory`.
Result<FileDescriptor> create_loop_device(const FileDescriptor& directory, const char* name) {
  constexpr int kMaxAttemptCount = 1000;
  const std::filesystem::path control_path = "/dev/loop-control";
  const FileDescriptor control(open(control_path.c_str(), O_RDWR | O_CLOEXEC));
  CAPFS_RETURN_IF_ERROR(check_system_call(control.get(), "open", control_path));
  const FileDescriptor empty_file(memfd_create(name, MFD_CLOEXEC));
  const loop_config config{.fd = static_cast<uint32_t>(empty_file.get()),
                           .info = {.lo_flags = LO_FLAGS_AUTOCLEAR}};
  for (int attempt_count = 1;; ++attempt_count) {
    const int index = ioctl(control.get(), LOOP_CTL_GET_FREE);
    if (index < 0) return make_system_error(errno, "cannot allocate a loop device");
    FileDescriptor device = open_new_node(directory, name, get_loop_device_number(index), O_RDWR);
    if (device.is_open() && ioctl(device.get(), LOOP_CONFIGURE, &config) == 0) return device;
    // Another process may have taken the device first.
    if (errno != EBUSY || attempt_count == kMaxAttemptCount) {
      return make_system_error(errno, "cannot configure a loop device");
    }
  }
}

}  // namespace

Result<DetachedMount> create_fuse_mount(const char* name, bool is_read_only) {
  return create_connected_mount("fuse", name, is_read_only);
}

Result<DetachedMount> create_fuseblk_mount(const char* name, bool is_read_only) {
  CAPFS_ASSIGN_OR_RETURN(const FileDescriptor directory, create_mount("tmpfs", {}, 0));
  CAPFS_ASSIGN_OR_RETURN(const FileDescriptor loop_device, create_loop_device(directory, name));
  // The source is the relative path `name`, so that the mount table matches /etc/fstab.
  const FileDescriptor working_directory(open("/proc/self/cwd", O_PATH | O_CLOEXEC));
  CAPFS_RETURN_IF_ERROR(check_system_call(fchdir(directory.get()), "fchdir", "tmpfs"));
  Result<DetachedMount> mount = create_connected_mount("fuseblk", name, is_read_only);
  CAPFS_RETURN_IF_ERROR(check_system_call(fchdir(working_directory.get()), "fchdir", "."));
  return mount;
}

Result<FileDescriptor> open_block_device(dev_t device_number) {
  CAPFS_ASSIGN_OR_RETURN(const FileDescriptor directory, create_mount("tmpfs", {}, 0));
  FileDescriptor device = open_new_node(directory, "device", device_number, O_RDONLY);
  if (device.is_open()) return device;
  return make_system_error(errno, fmt::format("cannot open the block device {}:{}",
                                              major(device_number), minor(device_number)));
}

Result<void> attach_mount(const DetachedMount& mount, const std::filesystem::path& path) {
  return check_system_call(
      move_mount(mount.root.get(), "", AT_FDCWD, path.c_str(), MOVE_MOUNT_F_EMPTY_PATH), "mount",
      path);
}

}  // namespace capfs::fuse
