#pragma once

#include <string>

#include "fuse/directory_parents.h"
#include "fuse/mount_context.h"

namespace capfs::fuse {

// Returns an entry without timeouts. Its attributes could not be invalidated, because the requester
// creates the inode only after the reply.
fuse_entry_param make_entry(SizeSynchronizer& sizes, Node& node,
                            const proto::Attributes& attributes);

proto::CreateOperation make_create_operation(const Request& request, const Node& parent,
                                             std::string name, mode_t mode);

// The requests that resolve or change names.
class EntryHandlers {
 public:
  explicit EntryHandlers(const MountContext& context) : context_(context) {}

  HandlerTask look_up(Request* request, NodePointer parent, std::string name);
  HandlerTask create_inode(Request* request, NodePointer parent, std::string name, mode_t mode,
                           dev_t device, std::string symlink_target);
  HandlerTask link_inode(Request* request, NodePointer parent, std::string name, NodeId source_id);
  HandlerTask remove_entry(Request* request, NodePointer parent, std::string name,
                           bool is_directory);
  HandlerTask rename_entry(Request* request, NodePointer parent, std::string name,
                           NodeId new_parent_id, std::string new_name, unsigned flags);
  void forget_node(NodeId node_id, uint64_t lookup_count);

 private:
  void reply_entry(Request& request, const EntryName& name, const EntryResult& result);
  NodePointer look_up_node(const Node& parent, const EntryResult& result);

  const MountContext context_;
  DirectoryParents directory_parents_{context_.nodes};
};

}  // namespace capfs::fuse
