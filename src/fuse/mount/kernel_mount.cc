#include "fuse/mount/kernel_mount.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include "base/text.h"
#include "fuse/channel/device.h"
#include "fuse/channel/libfuse.h"
#include "fuse/mount/detached_mount.h"
#include "fuse/mount/kernel_features.h"
#include "fuse/mount/mount_point.h"

namespace capfs::fuse {
namespace {

std::optional<struct statx> read_mount_status(const FileDescriptor& root) {
  constexpr unsigned kUniqueMountIdMask = 0x4000;  // STATX_MNT_ID_UNIQUE
  struct statx status{};
  if (statx(root.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, kUniqueMountIdMask, &status) != 0) {
    return std::nullopt;
  }
  return status;
}

}  // namespace

Result<std::unique_ptr<KernelMount>> KernelMount::create(const Options& options) {
  std::unique_ptr<KernelMount> mount(new KernelMount(options));
  constexpr const char* kNamespacePath = "/proc/self/ns/mnt";
  mount->mount_namespace_ = FileDescriptor(open(kNamespacePath, O_RDONLY | O_CLOEXEC));
  CAPFS_RETURN_IF_ERROR(check_system_call(mount->mount_namespace_.get(), "open", kNamespacePath));
  CAPFS_RETURN_IF_ERROR(mount->mount_file_system());
  return mount;
}

Result<std::unique_ptr<KernelMount>> KernelMount::adopt(const std::filesystem::path& mount_point,
                                                        dev_t device_number,
                                                        std::string init_request,
                                                        FileDescriptor mount_namespace,
                                                        FileDescriptor device) {
  std::unique_ptr<KernelMount> mount(new KernelMount({.mount_point = mount_point}));
  mount->mount_namespace_ = std::move(mount_namespace);
  mount->device_ = std::move(device);
  mount->init_request_ = std::move(init_request);
  CAPFS_RETURN_IF_ERROR(mount->record_identity(open_mount_point(mount_point)));
  if (mount->device_number_ == device_number) return mount;
  mount->mount_id_.reset();
  return make_error(ErrorCode::kNotFound, "\"{}\" no longer leads to the mount",
                    escape_bytes(mount_point.native()));
}

KernelMount::~KernelMount() {
  // First, because nobody would answer FUSE_DESTROY.
  device_ = {};
  const FileDescriptor root = open_root();
  if (!root.is_open()) return;
  const Result<void> result = detach_mount(root, options_.mount_point);
  if (!result && is_attached()) spdlog::warn("{}", result.error().message);
}

Result<void> KernelMount::mount_file_system() {
  // The mount table is in the order of creation, and its readers take the last entry as the top.
  const Result<DetachedMount> guard = create_guard_mount();
  Result<DetachedMount> mount = create_fuseblk_mount(kMountName, options_.is_read_only);
  if (mount) {
    CAPFS_ASSIGN_OR_RETURN(const bool has_syncfs, receive_init_request(mount->device));
    if (!has_syncfs) mount = make_error(ErrorCode::kNotSupported, "the kernel is too old");
  }
  if (!mount) {
    if (!options_.is_read_only) {
      const std::string message = fmt::format(
          "syncfs() cannot save buffered writes without FUSE_SYNCFS, which requires Linux 6.18, "
          "root and a loop device ({})",
          mount.error().message);
      if (!options_.allows_ineffective_syncfs) {
        return make_error(
            ErrorCode::kNotSupported,
            "{}; add --read-only, or --allow-ineffective-syncfs if no job relies on it", message);
      }
      spdlog::warn("{}", message);
    }
    mount = create_fuse_mount(kMountName, options_.is_read_only);
    if (!mount) return mount_through_libfuse();
    CAPFS_RETURN_IF_ERROR(receive_init_request(mount->device));
  }
  CAPFS_RETURN_IF_ERROR(record_identity(mount->root));
  if (!has_guard_mount(options_.mount_point)) {
    if (!guard) return tl::unexpected(guard.error());
    CAPFS_RETURN_IF_ERROR(attach_mount(*guard, options_.mount_point));
  }
  device_ = std::move(mount->device);
  return attach_mount(*mount, options_.mount_point);
}

Result<void> KernelMount::mount_through_libfuse() {
  const std::filesystem::path& path = options_.mount_point;
  // fusermount3 cannot mount on a guard, and requires write access to the directory.
  const FileDescriptor directory = open_mount_point(path);
  const std::string directory_path = get_descriptor_path(directory);
  if (access(path.c_str(), X_OK) != 0) chmod(directory_path.c_str(), S_IRWXU);
  const std::unique_ptr<fuse_session, decltype(&fuse_session_destroy)> session(
      create_libfuse_session(
          {}, nullptr,
          fmt::format("fsname={0},subtype={0},default_permissions,noatime,{1}{2}", kMountName,
                      options_.is_read_only ? "ro" : "rw", geteuid() == 0 ? ",allow_other" : "")),
      fuse_session_destroy);
  if (!session || fuse_session_mount(session.get(), path.c_str()) != 0) {
    return make_error(ErrorCode::kIoError,
                      "cannot mount on \"{}\": the message of libfuse above names the cause; "
                      "mounting requires CAP_SYS_ADMIN or fusermount3",
                      escape_bytes(path.native()));
  }
  if (const auto result = check_system_call(chmod(directory_path.c_str(), 0), "chmod", path);
      !result) {
    spdlog::warn("the directory below the mount stays writable: {}", result.error().message);
  }
  device_ = FileDescriptor(fcntl(fuse_session_fd(session.get()), F_DUPFD_CLOEXEC, 0));
  CAPFS_RETURN_IF_ERROR(record_identity(open_mount_point(path)));
  CAPFS_RETURN_IF_ERROR(receive_init_request(device_));
  return {};
}

Result<bool> KernelMount::receive_init_request(const FileDescriptor& device) {
  CAPFS_ASSIGN_OR_RETURN(init_request_, read_init_request(device));
  const auto& offer = get_arguments<fuse_init_in>(init_request_);
  CAPFS_RETURN_IF_ERROR(check_kernel_features(offer));
  return can_forward_syncfs(offer);
}

Result<void> KernelMount::record_identity(const FileDescriptor& root) {
  const std::optional<struct statx> status = read_mount_status(root);
  if (!status) return check_system_call(-1, "statx", options_.mount_point);
  mount_id_ = status->stx_mnt_id;
  device_number_ = makedev(status->stx_dev_major, status->stx_dev_minor);
  const std::string path = fmt::format("/sys/class/bdi/0:{}", status->stx_dev_minor);
  if (status->stx_dev_major == 0 && access(path.c_str(), F_OK) == 0) sysfs_directory_ = path;
  return {};
}

FileDescriptor KernelMount::open_root() const {
  FileDescriptor root = open_mount_point(options_.mount_point);
  const std::optional<struct statx> status = read_mount_status(root);
  if (!status || status->stx_mnt_id != mount_id_) return {};
  return root;
}

bool KernelMount::is_superblock_destroyed() const {
  return !sysfs_directory_.empty() && access(sysfs_directory_.c_str(), F_OK) != 0;
}

}  // namespace capfs::fuse
