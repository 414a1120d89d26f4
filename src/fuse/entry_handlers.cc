#include "fuse/entry_handlers.h"

#include <cstdio>

namespace capfs::fuse {
namespace {

Result<InodeId> find_inode_id(const NodeTable& nodes, NodeId node_id) {
  if (const NodePointer node = nodes.find_node(node_id)) return node->inode_id;
  return make_error(ErrorCode::kStaleInode, "unknown node_id={}", node_id);
}

Result<proto::RenameOperation::Mode> convert_rename_flags(unsigned flags) {
  if (flags == 0) return proto::RenameOperation::REPLACE;
  if (flags == RENAME_NOREPLACE) return proto::RenameOperation::NO_REPLACE;
  if (flags == RENAME_EXCHANGE) return proto::RenameOperation::EXCHANGE;
  return make_error(ErrorCode::kInvalidArgument, "unsupported rename flags={:#x}", flags);
}

}  // namespace

fuse_entry_param make_entry(const Node& node, const proto::Attributes& attributes) {
  fuse_entry_param entry{.ino = node.id, .attr = convert_to_stat(attributes)};
  if (node.is_regular_file()) entry.attr.st_size = static_cast<off_t>(node.size);
  return entry;
}

proto::CreateOperation make_create_operation(const Request& request, const Node& parent,
                                             std::string name, mode_t mode) {
  proto::CreateOperation operation;
  operation.set_parent_id(parent.inode_id);
  operation.set_name(std::move(name));
  operation.set_mode(mode);
  operation.set_uid(request.get_header().uid);
  operation.set_gid(request.get_header().gid);
  return operation;
}

void EntryHandlers::reply_entry(Request& request, const EntryResult& result) const {
  if (!result.attributes) return request.reply_status(ENOENT);
  const NodePointer node = context_.nodes.look_up_node(
      *result.attributes, result.has_current_attributes, request.get_header().pid);
  const fuse_entry_param entry = make_entry(*node, *result.attributes);
  if (!request.reply(fuse_reply_entry, &entry)) forget_node(node->id, 1);
}

HandlerTask EntryHandlers::look_up(Request* request, NodePointer parent, std::string name) {
  CAPFS_CO_ASSIGN_OR_RETURN(const EntryResult result,
                            co_await context_.client.look_up(parent->inode_id, std::move(name)));
  reply_entry(*request, result);
  co_return {};
}

HandlerTask EntryHandlers::create_inode(Request* request, NodePointer parent, std::string name,
                                        mode_t mode, dev_t device, std::string symlink_target) {
  proto::CreateOperation operation =
      make_create_operation(*request, *parent, std::move(name), mode);
  operation.set_device(device);
  operation.set_symlink_target(std::move(symlink_target));
  CAPFS_CO_ASSIGN_OR_RETURN(const EntryResult result,
                            co_await context_.client.create(std::move(operation)));
  reply_entry(*request, result);
  co_return {};
}

HandlerTask EntryHandlers::link_inode(Request* request, NodePointer parent, std::string name,
                                      NodeId source_id) {
  CAPFS_CO_ASSIGN_OR_RETURN(const InodeId inode_id, find_inode_id(context_.nodes, source_id));
  proto::LinkOperation operation;
  operation.set_parent_id(parent->inode_id);
  operation.set_name(std::move(name));
  operation.set_inode_id(inode_id);
  CAPFS_CO_ASSIGN_OR_RETURN(const EntryResult result,
                            co_await context_.client.link(std::move(operation)));
  reply_entry(*request, result);
  co_return {};
}

HandlerTask EntryHandlers::remove_entry(Request* /*request*/, NodePointer parent, std::string name,
                                        bool is_directory) {
  proto::RemoveOperation operation;
  operation.set_parent_id(parent->inode_id);
  operation.set_name(std::move(name));
  operation.set_is_directory(is_directory);
  co_return co_await context_.client.remove(std::move(operation));
}

HandlerTask EntryHandlers::rename_entry(Request* /*request*/, NodePointer parent, std::string name,
                                        NodeId new_parent_id, std::string new_name,
                                        unsigned flags) {
  CAPFS_CO_ASSIGN_OR_RETURN(const auto mode, convert_rename_flags(flags));
  CAPFS_CO_ASSIGN_OR_RETURN(const InodeId destination_parent_id,
                            find_inode_id(context_.nodes, new_parent_id));
  proto::RenameOperation operation;
  operation.set_source_parent_id(parent->inode_id);
  operation.set_source_name(std::move(name));
  operation.set_destination_parent_id(destination_parent_id);
  operation.set_destination_name(std::move(new_name));
  operation.set_mode(mode);
  co_return co_await context_.client.rename(std::move(operation));
}

void EntryHandlers::forget_node(NodeId node_id, uint64_t lookup_count) const {
  const NodePointer node = context_.nodes.find_node(node_id);
  if (!node) return;
  context_.nodes.forget_node(*node, lookup_count);
  if (node->lookup_count == 0) context_.invalidator.drop_page_accounting(*node);
}

}  // namespace capfs::fuse
