#pragma once

#include <string>
#include <unordered_map>

#include "fuse/entries/removal_guard.h"
#include "fuse/handlers/mount_context.h"
#include "fuse/handlers/running_changes.h"
#include "fuse/handlers/trash_handlers.h"

namespace capfs::fuse {

// Returns an entry without timeouts. Its attributes could not be invalidated, because the requester
// creates the inode only after the reply.
fuse_entry_param make_entry(SizeSynchronizer& sizes, Node& node,
                            const proto::Attributes& attributes);

// See SizeSynchronizer::record_creation(). `caller` is the header of the answered request.
void record_creation(SystemDentryKernel& dentries, const fuse_in_header& caller, Node& node);

proto::CreateOperation make_create_operation(const Request& request, const Node& parent,
                                             std::string name, mode_t mode);

// EntryCache::begin_change() for `request`, which must outlive the scope.
Task<EntryCache::ChangeScope> begin_entry_change(EntryCache& entries, const Request* request,
                                                 const Node& parent, const std::string& name);

// The requests that resolve or change names.
class EntryHandlers {
 public:
  EntryHandlers(const MountContext& context, const TrashHandlers& trash, RunningChanges& changes)
      : context_(context), trash_(trash), changes_(changes) {}

  HandlerTask look_up(Request* request, NodePointer parent, std::string name);
  HandlerTask create_inode(Request* request, NodePointer parent, std::string name, mode_t mode,
                           dev_t device, std::string symlink_target);
  HandlerTask link_inode(Request* request, NodePointer parent, std::string name, NodeId source_id);
  HandlerTask remove_entry(Request* request, NodePointer parent, std::string name,
                           bool is_directory);
  HandlerTask rename_entry(Request* request, NodePointer parent, std::string name,
                           NodeId new_parent_id, std::string new_name, unsigned flags);
  // Answers a request that has failed with kStaleInode. One about names gets ENOENT, as on a local
  // file system. For any other, the kernel repeats the path walk.
  void report_removed_inode(Request& request);
  // Answers a request for a node that NodeTable lacks with ESTALE, so that the kernel repeats the
  // path walk. For a placeholder, it first waits until that walk can get the real node. An
  // O_PATH descriptor cannot repeat its walk, so a placeholder serves GETATTR and READLINK.
  Task<> answer_unknown_node(Request* request, NodeId node_id);
  void forget_node(NodeId node_id, uint64_t lookup_count);

 private:
  struct Placeholder {
    InodeId inode_id = 0;
    RenameBarrier::CompletionPointer barrier;
  };

  // Returns the node that the kernel has received, or null.
  NodePointer reply_entry(Request& request, const Node& parent, const std::string& name,
                          const EntryResult& result, bool needs_private_directory = false);
  // Answers a LOOKUP that `barrier` still blocks with a node that equals no other. A
  // rename then sends its request, and the shard decides.
  void reply_placeholder(Request& request, const proto::Attributes& file,
                         RenameBarrier::CompletionPointer barrier);
  // Runs `change`, which removes or replaces `name`, and keeps the kernel's link count of a file
  // with other names above 0.
  HandlerTask run_unlink(NodePointer parent, std::string name, HandlerTask change);
  // Also moves the dentry of a directory that the kernel has under another parent.
  Task<Result<EntryResult>> resolve_name(NodePointer parent, std::string name);
  // Returns the directory node that a rename of the name moves, if there is one and it is known.
  Task<Result<NodePointer>> find_renamed_directory(DentryLocation location);

  const MountContext context_;
  const TrashHandlers& trash_;
  RunningChanges& changes_;
  RemovalGuard removals_{context_.nodes, context_.entries, context_.locations};
  // Those that the kernel has not forgotten.
  std::unordered_map<NodeId, Placeholder> placeholders_;
  // Above the IDs of NodeTable.
  NodeId next_placeholder_id_ = (NodeId{1} << 63) + context_.recorder.get_handle_base();
};

}  // namespace capfs::fuse
