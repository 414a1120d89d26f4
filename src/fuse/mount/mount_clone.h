#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <thread>

#include "base/file_descriptor.h"
#include "base/mutex.h"
#include "fuse/channel/request.h"

namespace capfs::fuse {

// Returns the inode numbers of the visible processes' working directories on the device. Blocks.
std::set<uint64_t> list_working_directories(const std::string& device_number);

// The handle of a descriptor that the daemon has opened on its own file system.
inline constexpr uint64_t kInternalHandle = 0;

// The daemon's access to its own file system: a private copy of the mount that is attached nowhere.
// Its descriptors do not make the mount point busy, and work while another mount covers it. They do
// keep the connection open after an unmount. Thread-safe.
class MountClone {
 public:
  // Sends no request.
  MountClone(int device, const std::filesystem::path& mount_point);
  ~MountClone() { stop_thread(); }

  // Opens the clone on another thread, which needs CAP_SYS_ADMIN and CAP_DAC_READ_SEARCH. That
  // thread runs `on_unmounted` when the daemon's mount namespace has no mount of the file system
  // left, and no visible process can reach it. The owner must then close the nodes' descriptors and
  // call request_close().
  void start_thread(std::function<void()> on_unmounted);
  void request_close();
  // Closes the clone. Blocks, and sends requests.
  void stop_thread();

  // Answers `request` and returns true if the opening of the clone caused it.
  bool answer_own_request(Request& request) const;

  // True until the clone is open or has failed to open.
  bool is_opening() const { return is_opening_; }
  bool is_open() const { return get_root() != nullptr; }
  // Returns no descriptor if the clone is closed or the kernel has evicted the node. With O_PATH in
  // `flags` it takes no inode lock. Blocks: do not call it on the event loop.
  FileDescriptor open_node(NodeId node_id, int flags) const;

  // "major:minor", or empty if the clone has failed.
  const std::string& get_device_number() const { return device_number_; }

 private:
  using Root = std::shared_ptr<const FileDescriptor>;

  Root get_root() const;
  void set_root(Root root);
  Result<void> open_root();
  void open_private_symlink();
  // These return false if request_close() was called first.
  bool wait_for_unmount();
  bool wait_for_processes();
  bool can_reach_mount(uint32_t process_id);
  bool is_overlay_layer(const std::string& path, const std::string& options);

  const int device_;
  const FileDescriptor close_event_;
  // An O_PATH descriptor, which open_by_handle_at() does not accept. Owned by the thread.
  Result<FileDescriptor> tree_;
  const std::string device_number_;
  const std::string mount_point_;
  // For is_overlay_layer(). The first two are owned by the thread.
  std::set<std::string> confirmed_overlay_options_;
  std::optional<std::chrono::steady_clock::time_point> first_probe_time_;
  std::atomic<uint32_t> probing_thread_id_ = 0;
  mutable std::atomic<bool> has_received_probe_ = false;
  // For close_gate_after_abort(). Owned by the thread.
  FileDescriptor symlink_;
  std::atomic<uint32_t> opening_thread_id_ = 0;
  std::atomic<bool> is_opening_ = true;
  mutable Mutex mutex_;
  Root root_ ABSL_GUARDED_BY(mutex_);
  std::thread thread_;
};

// Opens a node of the FUSE mount of `mount_descriptor`. Requires CAP_DAC_READ_SEARCH.
FileDescriptor open_by_node_id(int mount_descriptor, NodeId node_id, int flags);

}  // namespace capfs::fuse
