#include "fuse/mount/mount_clone.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <mntent.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <fstream>
#include <limits>

#include "base/thread_start.h"
#include "fuse/caller/process_inspection.h"
#include "fuse/mount/mount_point.h"

namespace capfs::fuse {
namespace {

// FILEID_INO64_GEN: the high and the low word of the node id, then the generation.
constexpr int kFileHandleType = 0x81;
// A symbolic link that exists only in the kernel, and that no lookup of an application finds.
constexpr NodeId kPrivateSymlinkNodeId = std::numeric_limits<NodeId>::max();
constexpr const char* kMountTablePath = "/proc/self/mountinfo";

Result<FileDescriptor> clone_mount(const std::filesystem::path& mount_point) {
  FileDescriptor tree(
      open_tree(AT_FDCWD, mount_point.c_str(), OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC));
  if (!tree.is_open()) return make_system_error(errno, "open_tree");
  // A mount that propagated into the clone would cover one of its entries.
  mount_attr attributes{.propagation = MS_PRIVATE};
  if (mount_setattr(tree.get(), "", AT_EMPTY_PATH, &attributes, sizeof(attributes)) != 0) {
    return make_system_error(errno, "mount_setattr");
  }
  return tree;
}

// Returns "major:minor", or an empty string. Sends no request.
std::string read_device_number(const std::string& path) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, 0, &status) != 0) return "";
  return fmt::format("{}:{}", status.stx_dev_major, status.stx_dev_minor);
}

// Returns nullopt if the mount table cannot be read.
std::optional<bool> is_device_mounted(const std::string& table_path,
                                      const std::string& device_number) {
  std::ifstream table(table_path);
  for (std::string mount_id, parent_id, number; table >> mount_id >> parent_id >> number;) {
    if (number == device_number) return true;
    table.ignore(std::numeric_limits<std::streamsize>::max(), '\n');
  }
  return table.eof() ? std::optional(false) : std::nullopt;
}

struct Overlay {
  std::string path;
  std::string options;
};

// Returns the process's overlayfs mounts that name a layer below `mount_point`. The private copy of
// the mount that an overlay holds is in no mount table.
std::vector<Overlay> list_overlays(uint32_t process_id, const std::string& mount_point) {
  std::vector<Overlay> overlays;
  const std::unique_ptr<FILE, decltype(&endmntent)> table(
      setmntent(fmt::format("/proc/{}/mounts", process_id).c_str(), "re"), endmntent);
  mntent entry{};
  std::string line(64 * kKiB, '\0');
  while (table &&
         getmntent_r(table.get(), &entry, line.data(), static_cast<int>(line.size())) != nullptr) {
    if (std::string_view(entry.mnt_type) != "overlay") continue;
    const std::vector<std::string> words = absl::StrSplit(entry.mnt_opts, absl::ByAnyChar("=:,"));
    if (std::ranges::any_of(words, [&](const std::string& word) {
          return (word + "/").starts_with(mount_point + "/");
        })) {
      overlays.push_back(
          {fmt::format("/proc/{}/root{}", process_id, entry.mnt_dir), entry.mnt_opts});
    }
  }
  return overlays;
}

// True if the process has a path or a descriptor on the device.
bool can_reach_device(const std::string& device_number, uint32_t process_id) {
  const std::string directory = fmt::format("/proc/{}/", process_id);
  const auto is_on_device = [&](const std::string& name) {
    return read_device_number(directory + name) == device_number;
  };
  return is_on_device("cwd") || is_on_device("root") ||
         is_device_mounted(directory + "mountinfo", device_number).value_or(false) ||
         std::ranges::any_of(
             list_numbered_entries(directory + "fd").value_or(std::vector<uint32_t>()),
             [&](uint32_t number) { return is_on_device(fmt::format("fd/{}", number)); });
}

}  // namespace

std::set<uint64_t> list_working_directories(const std::string& device_number) {
  std::set<uint64_t> inode_numbers;
  for (const uint32_t process_id :
       list_numbered_entries("/proc").value_or(std::vector<uint32_t>())) {
    const std::string path = fmt::format("/proc/{}/cwd", process_id);
    struct statx status{};
    if (read_device_number(path) == device_number &&
        statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &status) == 0) {
      inode_numbers.insert(status.stx_ino);
    }
  }
  return inode_numbers;
}

FileDescriptor open_by_node_id(int mount_descriptor, NodeId node_id, int flags) {
  const std::array<uint32_t, 3> words{static_cast<uint32_t>(node_id >> 32),
                                      static_cast<uint32_t>(node_id), 0};
  alignas(file_handle) std::array<char, sizeof(file_handle) + sizeof(words)> storage{};
  auto* handle = reinterpret_cast<file_handle*>(storage.data());
  handle->handle_bytes = sizeof(words);
  handle->handle_type = kFileHandleType;
  std::memcpy(storage.data() + sizeof(file_handle), words.data(), sizeof(words));
  return FileDescriptor(open_by_handle_at(mount_descriptor, handle, flags | O_CLOEXEC));
}

MountClone::MountClone(int device, const std::filesystem::path& mount_point)
    : device_(device),
      close_event_(eventfd(0, EFD_CLOEXEC)),
      tree_(clone_mount(mount_point)),
      device_number_(tree_ ? read_device_number(get_descriptor_path(*tree_)) : ""),
      mount_point_(mount_point) {}

void MountClone::start_thread(std::function<void()> on_unmounted) {
  thread_ = start_thread_with_retries([this, on_unmounted = std::move(on_unmounted)] {
    const Result<void> result = open_root();
    is_opening_ = false;
    if (result) open_private_symlink();
    if (!result) {
      spdlog::warn(
          "the kernel caches no directory entries, because the daemon cannot access its own mount "
          "(this requires CAP_SYS_ADMIN and CAP_DAC_READ_SEARCH): {}",
          result.error().format());
    } else if (wait_for_unmount()) {
      on_unmounted();
      pollfd event{.fd = close_event_.get(), .events = POLLIN};
      while (poll(&event, 1, -1) <= 0) {
      }
    }
    set_root(nullptr);
    symlink_ = {};
    tree_ = FileDescriptor();
  });
}

Result<void> MountClone::open_root() {
  if (!tree_) return tl::unexpected(tree_.error());
  opening_thread_id_ = gettid();
  FileDescriptor root(openat(tree_->get(), ".", O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  opening_thread_id_ = 0;
  if (!root.is_open()) return make_system_error(errno, "cannot open the root directory");
  if (!open_by_node_id(root.get(), FUSE_ROOT_ID, O_PATH).is_open()) {
    return make_system_error(errno, "open_by_handle_at");
  }
  set_root(std::make_shared<FileDescriptor>(std::move(root)));
  return {};
}

void MountClone::open_private_symlink() {
  opening_thread_id_ = gettid();
  symlink_ =
      FileDescriptor(openat(tree_->get(), ".capfs-symlink", O_PATH | O_NOFOLLOW | O_CLOEXEC));
  opening_thread_id_ = 0;
}

bool MountClone::wait_for_unmount() {
  const FileDescriptor table(open(kMountTablePath, O_RDONLY | O_CLOEXEC));
  while (is_device_mounted(kMountTablePath, device_number_).value_or(true)) {
    std::array<pollfd, 2> events{
        {{.fd = close_event_.get(), .events = POLLIN}, {.fd = table.get(), .events = POLLPRI}}};
    if (poll(events.data(), events.size(), -1) > 0 && events[0].revents != 0) return false;
  }
  return wait_for_processes();
}

bool MountClone::can_reach_mount(uint32_t process_id) {
  if (std::cmp_equal(process_id, getpid())) return false;
  return can_reach_device(device_number_, process_id) ||
         std::ranges::any_of(list_overlays(process_id, mount_point_),
                             [this](const Overlay& overlay) {
                               return is_overlay_layer(overlay.path, overlay.options);
                             });
}

// The options may name an earlier mount on the same path, or that of another namespace. Only an
// overlay on this mount passes the lookup of a new name on to this daemon.
bool MountClone::is_overlay_layer(const std::string& path, const std::string& options) {
  // The lookup makes the overlay busy, and its own unmount often follows that of the layer at once.
  constexpr Duration kProbeDelay = 1s;
  if (confirmed_overlay_options_.contains(options)) return true;
  const auto now = std::chrono::steady_clock::now();
  if (!first_probe_time_) first_probe_time_ = now + kProbeDelay;
  if (now < *first_probe_time_) return true;
  has_received_probe_ = false;
  probing_thread_id_ = gettid();
  std::ignore =
      access(fmt::format("{}/.capfs-probe-{}", path, now.time_since_epoch().count()).c_str(), F_OK);
  probing_thread_id_ = 0;
  if (has_received_probe_) confirmed_overlay_options_.insert(options);
  return has_received_probe_;
}

bool MountClone::wait_for_processes() {
  constexpr int kPollIntervalMilliseconds = 100;
  // In the /proc of another PID namespace, the daemon would wait for itself.
  if (!can_inspect_thread(getpid(), geteuid())) return true;
  // A process may have passed its reference on, so only a whole scan without a wait ends this.
  for (bool has_waited = true; std::exchange(has_waited, false);) {
    for (const uint32_t process_id :
         list_numbered_entries("/proc").value_or(std::vector<uint32_t>())) {
      while (is_connected(device_) && can_reach_mount(process_id)) {
        pollfd event{.fd = close_event_.get(), .events = POLLIN};
        if (poll(&event, 1, kPollIntervalMilliseconds) > 0) return false;
        has_waited = true;
      }
    }
  }
  return true;
}

void MountClone::request_close() { eventfd_write(close_event_.get(), 1); }

void MountClone::stop_thread() {
  request_close();
  if (thread_.joinable()) thread_.join();
}

// The servers may not have answered yet, so the kernel discards these attributes.
bool MountClone::answer_own_request(Request& request) const {
  const fuse_in_header& header = request.get_header();
  if (header.pid != 0 && header.pid == probing_thread_id_) has_received_probe_ = true;
  if (header.pid == 0 || header.pid != opening_thread_id_) return false;
  if (header.opcode == FUSE_GETATTR) {
    invalidate_node_attributes(device_, FUSE_ROOT_ID);
    struct stat status{};
    status.st_mode = S_IFDIR;
    request.reply(fuse_reply_attr, &status, 0.0);
  } else if (header.opcode == FUSE_OPENDIR) {
    const fuse_file_info file{.fh = kInternalHandle};
    request.reply(fuse_reply_open, &file);
  } else if (header.opcode == FUSE_LOOKUP) {
    fuse_entry_param entry{.ino = kPrivateSymlinkNodeId};
    entry.attr.st_mode = S_IFLNK | ACCESSPERMS;
    entry.attr.st_nlink = 1;
    request.reply(fuse_reply_entry, &entry);
  }
  return request.is_answered();
}

FileDescriptor MountClone::open_node(NodeId node_id, int flags) const {
  const Root root = get_root();
  return open_by_node_id(root ? root->get() : -1, node_id, flags);
}

MountClone::Root MountClone::get_root() const {
  const MutexLock lock(mutex_);
  return root_;
}

// The previous root is closed after the unlock, because that may wait for the event loop.
void MountClone::set_root(Root root) {
  const MutexLock lock(mutex_);
  root_.swap(root);
}

}  // namespace capfs::fuse
