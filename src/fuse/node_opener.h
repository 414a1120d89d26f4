#pragma once

#include <filesystem>
#include <mutex>
#include <unordered_map>

#include "base/file_descriptor.h"
#include "fuse/node_table.h"
#include "fuse/request.h"

namespace capfs::fuse {

// The handle of a descriptor that the daemon has opened on its own mount.
inline constexpr uint64_t kInternalHandle = 0;

// Lets a thread of the daemon open one node of its own mount. The requests that this causes are
// answered at once, without a capability, and their attributes never reach the kernel's cache.
class NodeOpener {
 public:
  NodeOpener(int device, std::filesystem::path mount_point, NodeTable& nodes)
      : device_(device), mount_point_(std::move(mount_point)), nodes_(nodes) {}

  // Blocks, and is thread-safe. Returns a read-only descriptor without direct_io, or none if the
  // mount point no longer leads to the node.
  FileDescriptor open_node(NodeId node_id);

  // Answers `request` and returns true if open_node() caused it. Call it on the event loop.
  bool answer_own_request(Request& request, const Node& node);

 private:
  struct Target {
    NodeId node_id = 0;
    bool has_reached_mount = false;
  };

  FileDescriptor open_target(uint32_t thread_id, NodeId node_id);
  void answer_lookup(Request& request, NodeId node_id);
  // Returns attributes for a reply, and makes the kernel discard them.
  struct stat make_discarded_status(const Node& node) const;

  const int device_;
  const std::filesystem::path mount_point_;
  NodeTable& nodes_;
  std::mutex mutex_;
  std::unordered_map<uint32_t, Target> targets_;  // By thread id. Guarded by `mutex_`.
};

}  // namespace capfs::fuse
