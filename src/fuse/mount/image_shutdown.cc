#include "fuse/mount/image_shutdown.h"

#include <fcntl.h>
#include <linux/loop.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <algorithm>
#include <set>

#include "base/text.h"
#include "base/thread_start.h"
#include "base/whole_file.h"
#include "fuse/mount/mount_point.h"
#include "fuse/mount/mount_table.h"

namespace capfs::fuse {
namespace {

constexpr const char* kBackingFileAttribute = "loop/backing_file";

// A directory in sysfs.
using BlockDevice = std::filesystem::path;

std::string read_attribute(const BlockDevice& device, const char* name) {
  std::string value = read_whole_file(device / name).value_or("");
  if (value.ends_with('\n')) value.pop_back();
  return value;
}

// Returns the entries of `directory` that have the attribute `name`.
std::vector<BlockDevice> list_devices(const std::filesystem::path& directory, const char* name) {
  std::vector<BlockDevice> devices;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    if (access((entry->path() / name).c_str(), F_OK) == 0) devices.push_back(entry->path());
  }
  return devices;
}

Result<FileDescriptor> open_device(const BlockDevice& device) {
  return open_block_device(parse_device_number(read_attribute(device, "dev")).value_or(0));
}

// Btrfs reports anonymous device numbers, and another one for each subvolume.
bool is_btrfs(const MountEntry& mount) { return mount.type == "btrfs"; }

// Returns no descriptor if another mount covers `mount`, or has replaced it.
FileDescriptor open_mount_root(const MountEntry& mount) {
  const auto is_on_mount = [&](const FileDescriptor& directory) {
    struct statx status{};
    return statx(directory.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_MNT_ID, &status) ==
               0 &&
           status.stx_mnt_id == mount.mount_id &&
           (is_btrfs(mount) ||
            makedev(status.stx_dev_major, status.stx_dev_minor) == mount.device_number);
  };
  const FileDescriptor location =
      open_mount_point(fmt::format("/proc/{}/root{}", mount.process_id, mount.mount_point));
  if (!is_on_mount(location)) return {};
  // /proc/self/fd does not list the descriptors of this thread.
  FileDescriptor root(openat(location.get(), ".", O_RDONLY | O_CLOEXEC));
  return is_on_mount(root) ? std::move(root) : FileDescriptor();
}

// Applies to all mounts of the superblock. Fails while a file is open for writing.
bool remount_read_only(const FileDescriptor& root) {
  const FileDescriptor context(fspick(root.get(), "", FSPICK_EMPTY_PATH | FSPICK_CLOEXEC));
  return fsconfig(context.get(), FSCONFIG_SET_FLAG, "ro", nullptr, 0) == 0 &&
         fsconfig(context.get(), FSCONFIG_CMD_RECONFIGURE, nullptr, nullptr, 0) == 0;
}

// Freezes the file system, which saves each write that has returned, and fails all later calls.
bool shut_down_file_system(const FileDescriptor& root) {
  constexpr auto kShutdownCommand = _IOR('X', 125, uint32_t);  // FS_IOC_SHUTDOWN
  uint32_t flags = 0;                                          // FS_SHUTDOWN_FLAGS_DEFAULT
  return ioctl(root.get(), kShutdownCommand, &flags) == 0;
}

class ImageShutdown {
 public:
  // After a lazy unmount, sysfs has the path of a backing file from the mount's `root`.
  void find_detached_files(const FileDescriptor& root) {
    for (const BlockDevice& device : loop_devices_) {
      std::string path = read_attribute(device, kBackingFileAttribute);
      if (faccessat(root.get(), ("." + path).c_str(), F_OK, AT_SYMLINK_NOFOLLOW) == 0) {
        detached_paths_.insert(std::move(path));
      }
    }
  }

  // `device_number` is the `st_dev` of the backing files.
  void stop_loop_devices(dev_t device_number) {
    for (const BlockDevice& device : loop_devices_) {
      // LOOP_GET_STATUS64 asks the file system of the backing file, which may be a stalled one.
      const std::string path = read_attribute(device, kBackingFileAttribute);
      if (!is_below_mount(device_number, path) && !detached_paths_.contains(path)) continue;
      const Result<FileDescriptor> descriptor = open_device(device);
      if (!descriptor) spdlog::warn("{}: {}", device.native(), descriptor.error().message);
      loop_info64 status{};
      if (descriptor && ioctl(descriptor->get(), LOOP_GET_STATUS64, &status) == 0 &&
          status.lo_device == device_number) {
        spdlog::info("saving the writes to the image \"{}\"", escape_bytes(path));
        stop_device(device);
      }
    }
  }

  bool has_loop_devices() const { return !loop_devices_.empty(); }
  const Result<void>& get_result() const { return result_; }

 private:
  static std::vector<BlockDevice> list_writable_loop_devices() {
    std::vector<BlockDevice> devices = list_devices("/sys/block", "loop");
    std::erase_if(devices, [](const BlockDevice& device) {
      return read_attribute(device, "ro") == "1" || read_attribute(device, "size") == "0";
    });
    return devices;
  }

  bool is_below_mount(dev_t device_number, const std::string& path) const {
    return std::ranges::any_of(mounts_, [&](const MountEntry& mount) {
      return mount.device_number == device_number && path.starts_with(mount.mount_point);
    });
  }

  // Stops the upper layers first, because they write to the lower ones.
  void stop_device(const BlockDevice& device) {
    for (const BlockDevice& partition : list_devices(device, "partition")) stop_device(partition);
    flush_holders(device);
    const std::optional<dev_t> device_number = parse_device_number(read_attribute(device, "dev"));
    for (const MountEntry& mount : mounts_) {
      const bool is_on_device = is_btrfs(mount) ? mount.source == "/dev" / device.filename()
                                                : mount.device_number == device_number;
      if (is_on_device && stop_file_system(mount)) break;
    }
    flush_device(device);
  }

  bool stop_file_system(const MountEntry& mount) {
    const FileDescriptor root = open_mount_root(mount);
    if (!root.is_open()) return false;
    stop_loop_devices(mount.device_number);
    record_result(check_system_call(syncfs(root.get()), "syncfs", mount.mount_point));
    if (!remount_read_only(root) && !shut_down_file_system(root)) {
      spdlog::warn("the file system on \"{}\" stays writable, and its later writes are lost",
                   escape_bytes(mount.mount_point));
    }
    return true;
  }

  // A holder, such as a RAID device, may continue on its other members. So it is only flushed.
  void flush_holders(const BlockDevice& device) {
    for (const BlockDevice& holder : list_devices(device / "holders", "dev")) {
      flush_holders(holder);
      flush_device(holder);
    }
  }

  // BLKFLSBUF also syncs a file system on `device` that no visible path leads to.
  void flush_device(const BlockDevice& device) {
    const Result<FileDescriptor> descriptor = open_device(device);
    if (!descriptor) return record_result(tl::unexpected(descriptor.error()));
    record_result(check_system_call(ioctl(descriptor->get(), BLKFLSBUF, 0), "BLKFLSBUF", device));
    record_result(check_system_call(fsync(descriptor->get()), "fsync", device));
  }

  void record_result(const Result<void>& result) {
    if (result || !result_) return;
    result_ = make_error(ErrorCode::kLostWrite, "writes to a loop-mounted image may be lost: {}",
                         result.error().message);
  }

  const std::vector<BlockDevice> loop_devices_ = list_writable_loop_devices();
  const std::vector<MountEntry> mounts_ =
      has_loop_devices() ? list_visible_mounts() : std::vector<MountEntry>();
  std::set<std::string> detached_paths_;
  Result<void> result_;
};

}  // namespace

Result<void> shut_down_images(const KernelMount& mount, const MountClone& clone) {
  ImageShutdown shutdown;
  if (!shutdown.has_loop_devices()) return {};
  if (!mount.is_attached()) shutdown.find_detached_files(clone.open_node(FUSE_ROOT_ID, O_PATH));
  start_thread_with_retries([&] {
    // A thread that waits for a loop device cannot be killed. If it had the FUSE descriptor, the
    // connection of a killed daemon would stay open, and that wait would never end.
    close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE);
    shutdown.stop_loop_devices(mount.get_device_number());
  }).join();
  return shutdown.get_result();
}

}  // namespace capfs::fuse
