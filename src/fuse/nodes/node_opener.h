#pragma once

#include <filesystem>
#include <unordered_map>

#include "base/file_descriptor.h"
#include "base/mutex.h"
#include "fuse/channel/request.h"
#include "fuse/mount/mount_clone.h"
#include "fuse/nodes/node_table.h"

namespace capfs::fuse {

// Lets a thread of the daemon use one node of its own mount. The requests that this causes are
// answered at once, without a capability, and their attributes never reach the kernel's cache.
class NodeOpener {
 public:
  // Runs on the event loop, and may answer or take the request.
  using RequestHook = absl::AnyInvocable<void(Request&)>;

  // Marks the calling thread's requests as the daemon's own until it is destroyed.
  class ThreadScope {
   public:
    // `hook` gets the first request for `node_id` with `hooked_opcode`.
    ThreadScope(NodeOpener& opener, NodeId node_id, uint32_t hooked_opcode = 0,
                RequestHook hook = nullptr);
    ThreadScope(const ThreadScope&) = delete;
    ThreadScope& operator=(const ThreadScope&) = delete;
    ~ThreadScope();

    // Blocks. `flags` is O_PATH, or O_RDONLY for a descriptor without direct_io. Fails with
    // kStaleInode if the kernel has no inode for the node.
    Result<FileDescriptor> open_node(int flags) const;

   private:
    Result<FileDescriptor> open_through_mount_point(int flags) const;
    Result<FileDescriptor> check_descriptor(FileDescriptor file) const;

    NodeOpener& opener_;
    const NodeId node_id_;
    const uint32_t thread_id_;
  };

  NodeOpener(int device, std::filesystem::path mount_point, const MountClone& clone,
             NodeTable& nodes)
      : device_(device), mount_point_(std::move(mount_point)), clone_(clone), nodes_(nodes) {}

  // False if nodes are opened through the mount point, which can fail permanently.
  bool has_clone() const { return clone_.is_open(); }
  // Answers `request` and returns true if it is from a ThreadScope. Call it on the event loop.
  bool answer_own_request(Request& request, Node& node);
  // Returns attributes for a reply, and makes the kernel discard them.
  struct stat make_discarded_status(const Node& node) const;

 private:
  struct Target {
    NodeId node_id = 0;
    uint32_t hooked_opcode = 0;
    RequestHook hook;
    bool has_reached_mount = false;
  };

  void answer_lookup(Request& request, NodeId node_id);

  const int device_;
  const std::filesystem::path mount_point_;
  const MountClone& clone_;
  NodeTable& nodes_;
  Mutex mutex_;
  std::unordered_map<uint32_t, Target> targets_ ABSL_GUARDED_BY(mutex_);  // By thread id.
};

}  // namespace capfs::fuse
