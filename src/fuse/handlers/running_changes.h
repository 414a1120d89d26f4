#pragma once

#include <map>
#include <memory>

#include "fuse/handlers/mount_context.h"

namespace capfs::fuse {

// The running requests that change a node's attributes at its shard. No revoke tells a client of
// its own change, so its cache has the old attributes until the reply, although another mount may
// have seen the new ones.
class RunningChanges {
 public:
  explicit RunningChanges(const MountContext& context) : context_(context) {}

  // The change runs until the result is destroyed or `request` is answered, and the kernel caches
  // no attributes of `node` meanwhile. The caller of `request` must hold the node's inode lock, so
  // that no waiter holds it: a revoke that precedes the change may need that lock.
  [[nodiscard]] std::shared_ptr<void> begin_change(const Request& request, NodePointer node);
  bool has_change(NodeId node_id) const { return changes_.contains(node_id); }
  // Waits for the node's changes that have begun, and not for later ones.
  Task<> wait_for_changes(NodeId node_id);

 private:
  struct Change {
    const Request* request;  // Null after the end.
    Condition ended;
  };

  const MountContext& context_;
  std::multimap<NodeId, std::shared_ptr<Change>> changes_;
};

}  // namespace capfs::fuse
