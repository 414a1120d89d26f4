#pragma once

#include <map>
#include <set>
#include <string>
#include <unordered_map>

#include "base/ids.h"
#include "fuse/entries/dentry_kernel.h"

namespace capfs::fuse {

struct EntryTarget;

// A rename whose two lookups give the same node returns 0 without a request. That must not happen
// if another client moves the source to the destination between them. The caller holds the
// exclusive lock of the source's directory across both lookups. So a lookup may return a node only
// after a lock barrier on each directory in which the node may have lost another name. Owned by the
// event loop.
class RenameBarrier {
 public:
  // The end of one barrier. Unlike a Promise, it can have several waiters.
  struct Completion {
    Task<> wait_for(Duration timeout) {
      if (!is_complete) co_await completed.wait_for(timeout);
    }

    Condition completed;
    bool is_complete = false;
  };
  using CompletionPointer = std::shared_ptr<Completion>;

  // `wait_for_renames` resumes when each rename that has a dentry of the directory node has ended.
  // It must suspend.
  RenameBarrier(EventLoop& loop, std::function<Task<>(NodeId, InodeId)> wait_for_renames)
      : loop_(loop), wait_for_renames_(std::move(wait_for_renames)) {}

  // A node that has, or has just lost, a name in a directory node.
  struct Link {
    InodeId inode_id = 0;
    NodeId parent_node_id = 0;
    InodeId directory_id = 0;
  };
  // `handler` gets each link that may need a barrier, and again, with false, once it needs none. It
  // may be null.
  void set_record_handler(std::function<void(const Link&, bool)> handler) {
    record_handler_ = std::move(handler);
  }
  // For a link of an earlier daemon, whose reply a running rename may have.
  void restore_link(const Link& link) {
    add_lost_name({link.inode_id, link.parent_node_id}, link.inode_id, {link.directory_id, ""});
  }

  // Call before each LOOKUP reply with a node. `has_name_bit` means that kName covers `name`.
  void record_name(InodeId directory_id, const std::string& name, const EntryTarget& target,
                   bool has_name_bit);
  // Call when the names under kName of the IDs from `first_id` to `last_id` may change.
  void observe_name_loss(InodeId first_id, InodeId last_id);
  // Call while an unanswered request, which follows its caller's lookups, has the directory's
  // exclusive lock. That is a barrier too.
  void observe_exclusive_lock(NodeId parent_node_id);
  // Starts the barriers for the lost names of an inode ID or name ID, so that the first lookup of
  // the new name need not wait.
  void start_barriers(InodeId revoked_id);

  // Returns a started barrier that must end before the LOOKUP of `name` may return `target`, whose
  // `node_id` is ignored, or null.
  CompletionPointer find_pending_barrier(const std::string& name, const EntryTarget& target);

  // Call when the kernel has forgotten a node, and whether that was the last one of the inode.
  void forget_node(NodeId node_id, InodeId inode_id, bool is_last_node);

 private:
  // An inode, and the node of a directory in which it has names.
  using LinkKey = std::pair<InodeId, NodeId>;
  struct CoveredName {
    InodeId directory_id = 0;
    std::string name;  // Empty if there are several.
  };
  struct LostName {
    std::string name;  // Empty if there are several.
    InodeId name_id = 0;
    uint64_t barrier_id = 0;
  };
  struct Barrier {
    CompletionPointer completion;
    InodeId directory_id = 0;
    std::set<InodeId> inode_ids{};
    bool is_started = false;
  };
  // The directory node, and an ID that ascends with the time.
  using BarrierKey = std::pair<NodeId, uint64_t>;

  void lose_covered_names(InodeId first_id, InodeId last_id);
  void add_lost_name(LinkKey link, InodeId name_id, CoveredName name);
  void erase_lost_name(LinkKey link);
  // Also withdraws the record, unless the link has a covered name.
  void forget_lost_name(LinkKey link);
  CompletionPointer start_barrier(BarrierKey key);
  Task<> run_barrier(BarrierKey key, InodeId directory_id);
  // Ends the directory's barriers up to `last_key`.
  void complete_barriers(BarrierKey last_key);

  EventLoop& loop_;
  const std::function<Task<>(NodeId, InodeId)> wait_for_renames_;
  std::function<void(const Link&, bool)> record_handler_;
  // By the link and its name ID.
  std::map<std::pair<LinkKey, InodeId>, CoveredName> covered_names_;
  std::map<LinkKey, LostName> lost_names_;
  // From a name ID to its inode, if they differ.
  std::map<InodeId, InodeId> covered_name_ids_;
  std::unordered_map<InodeId, InodeId> lost_name_ids_;
  std::map<BarrierKey, Barrier> barriers_;
  uint64_t last_barrier_id_ = 0;
  TaskScope tasks_;
};

}  // namespace capfs::fuse
