#pragma once

#include <functional>
#include <map>
#include <memory>

#include "fuse/entries/dentry_kernel.h"

namespace capfs::fuse {

// The nodes whose link count the kernel may still decrement. Owned by the event loop.
//
// The kernel does that when the caller of unlink() or rename() processes the reply. If another
// reply has already installed the new count, a file with one name left reaches 0, and link() then
// fails with ENOENT without a request. See journal/hard-links.md.
class PendingUnlinks {
 public:
  // Destroy it just before the reply.
  using Scope = std::shared_ptr<void>;

  explicit PendingUnlinks(DentryKernel& kernel) : kernel_(kernel) {}

  // `handler` gets each node with the directory of one pending unlink, and with 0 once it has none.
  // It may be null.
  void set_record_handler(std::function<void(NodeId, NodeId)> handler) {
    record_handler_ = std::move(handler);
  }

  // Call before a request removes a name of `node_id` from `parent_id`.
  Scope begin_unlink(NodeId node_id, NodeId parent_id);
  // Call before a reply with a link count above 0. If it returns true, the kernel must discard that
  // count or get a higher one. It also starts to wait for the end of the caller's system call.
  bool check_node(NodeId node_id);
  void forget_node(NodeId node_id);

 private:
  struct Unlink {
    NodeId parent_id = 0;
    bool is_answered = false;
    bool is_awaited = false;
  };

  Task<> wait_for_caller(NodeId node_id, std::shared_ptr<Unlink> unlink);

  DentryKernel& kernel_;
  std::function<void(NodeId, NodeId)> record_handler_;
  // By node and directory, whose lock the caller holds. A node can have several, because a caller
  // whose lookup has returned a placeholder does not hold the node's lock.
  std::map<NodeId, std::map<NodeId, std::shared_ptr<Unlink>>> unlinks_;
  TaskScope tasks_;
};

}  // namespace capfs::fuse
