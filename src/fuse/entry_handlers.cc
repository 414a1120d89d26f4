#include "fuse/entry_handlers.h"

#include <cstdio>

namespace capfs::fuse {
namespace {

Result<NodePointer> get_node(const NodeTable& nodes, NodeId node_id) {
  if (NodePointer node = nodes.find_node(node_id)) return node;
  return make_error(ErrorCode::kStaleInode, "unknown node_id={}", node_id);
}

Result<proto::RenameOperation::Mode> convert_rename_flags(unsigned flags) {
  if (flags == 0) return proto::RenameOperation::REPLACE;
  if (flags == RENAME_NOREPLACE) return proto::RenameOperation::NO_REPLACE;
  if (flags == RENAME_EXCHANGE) return proto::RenameOperation::EXCHANGE;
  return make_error(ErrorCode::kInvalidArgument, "unsupported rename flags={:#x}", flags);
}

}  // namespace

fuse_entry_param make_entry(SizeSynchronizer& sizes, Node& node,
                            const proto::Attributes& attributes) {
  fuse_entry_param entry{.ino = node.id, .attr = convert_to_stat(attributes)};
  if (node.is_regular_file())
    entry.attr.st_size = static_cast<off_t>(sizes.prepare_entry_reply(node));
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

void EntryHandlers::reply_entry(Request& request, const EntryName& name,
                                const EntryResult& result) {
  if (request.is_answered()) return;
  const NodePointer node = result.attributes ? look_up_node(*name.parent, result) : nullptr;
  if (!node && request.get_header().opcode != FUSE_LOOKUP) return request.reply_status(ENOENT);
  // Node 0 means that the name is absent.
  fuse_entry_param entry =
      node ? make_entry(context_.sizes, *node, *result.attributes) : fuse_entry_param{};
  const bool is_permitted =
      context_.connection.can_expire_entries() && (!node || node->is_shared());
  entry.entry_timeout =
      convert_to_seconds(context_.entries.admit_entry(request, name, result, is_permitted));
  if (!request.reply(fuse_reply_entry, &entry) && node) forget_node(node->id, 1);
}

NodePointer EntryHandlers::look_up_node(const Node& parent, const EntryResult& result) {
  const bool is_directory = S_ISDIR(result.attributes->mode());
  if (is_directory) directory_parents_.select_node(result.attributes->inode_id(), parent.id);
  NodePointer node = context_.nodes.look_up_node(*result.attributes);
  if (is_directory) directory_parents_.set_parent(node->id, parent.id);
  return node;
}

HandlerTask EntryHandlers::look_up(Request* request, NodePointer parent, std::string name) {
  co_await context_.entries.wait_for_started_expiries(request->get_header().pid);
  CAPFS_CO_ASSIGN_OR_RETURN(const EntryResult result,
                            co_await context_.client.look_up(parent->inode_id, name));
  reply_entry(*request, {std::move(parent), std::move(name)}, result);
  co_return {};
}

HandlerTask EntryHandlers::create_inode(Request* request, NodePointer parent, std::string name,
                                        mode_t mode, dev_t device, std::string symlink_target) {
  const auto change = context_.entries.begin_change(*request, {{parent, name}});
  if (!change) co_return {};
  proto::CreateOperation operation = make_create_operation(*request, *parent, name, mode);
  operation.set_device(device);
  operation.set_symlink_target(std::move(symlink_target));
  CAPFS_CO_ASSIGN_OR_RETURN(const EntryResult result,
                            co_await context_.client.create(std::move(operation)));
  reply_entry(*request, {std::move(parent), std::move(name)}, result);
  co_return {};
}

HandlerTask EntryHandlers::link_inode(Request* request, NodePointer parent, std::string name,
                                      NodeId source_id) {
  CAPFS_CO_ASSIGN_OR_RETURN(const NodePointer source, get_node(context_.nodes, source_id));
  const auto change = context_.entries.begin_change(*request, {{parent, name}});
  if (!change) co_return {};
  proto::LinkOperation operation;
  operation.set_parent_id(parent->inode_id);
  operation.set_name(name);
  operation.set_inode_id(source->inode_id);
  CAPFS_CO_ASSIGN_OR_RETURN(const EntryResult result,
                            co_await context_.client.link(std::move(operation)));
  reply_entry(*request, {std::move(parent), std::move(name)}, result);
  co_return {};
}

HandlerTask EntryHandlers::remove_entry(Request* request, NodePointer parent, std::string name,
                                        bool is_directory) {
  const auto change = context_.entries.begin_change(*request, {{parent, name}});
  if (!change) co_return {};
  proto::RemoveOperation operation;
  operation.set_parent_id(parent->inode_id);
  operation.set_name(std::move(name));
  operation.set_is_directory(is_directory);
  co_return co_await context_.client.remove(std::move(operation));
}

HandlerTask EntryHandlers::rename_entry(Request* request, NodePointer parent, std::string name,
                                        NodeId new_parent_id, std::string new_name,
                                        unsigned flags) {
  CAPFS_CO_ASSIGN_OR_RETURN(const auto mode, convert_rename_flags(flags));
  CAPFS_CO_ASSIGN_OR_RETURN(const NodePointer new_parent, get_node(context_.nodes, new_parent_id));
  const auto change =
      context_.entries.begin_change(*request, {{parent, name}, {new_parent, new_name}});
  if (!change) co_return {};
  proto::RenameOperation operation;
  operation.set_source_parent_id(parent->inode_id);
  operation.set_source_name(std::move(name));
  operation.set_destination_parent_id(new_parent->inode_id);
  operation.set_destination_name(std::move(new_name));
  operation.set_mode(mode);
  if (parent->id == new_parent_id) co_return co_await context_.client.rename(std::move(operation));

  // The kernel has just looked both names up, so these are usually cached.
  CAPFS_CO_ASSIGN_OR_RETURN(
      const EntryResult source,
      co_await context_.client.look_up(parent->inode_id, operation.source_name()));
  EntryResult exchanged;
  if (mode == proto::RenameOperation::EXCHANGE) {
    CAPFS_CO_ASSIGN_OR_RETURN(exchanged, co_await context_.client.look_up(
                                             new_parent->inode_id, operation.destination_name()));
  }
  CAPFS_CO_RETURN_IF_ERROR(co_await context_.client.rename(std::move(operation)));
  if (source.attributes) {
    directory_parents_.move_node(source.attributes->inode_id(), parent->id, new_parent_id);
  }
  if (exchanged.attributes) {
    directory_parents_.move_node(exchanged.attributes->inode_id(), new_parent_id, parent->id);
  }
  co_return {};
}

void EntryHandlers::forget_node(NodeId node_id, uint64_t lookup_count) {
  const NodePointer node = context_.nodes.find_node(node_id);
  if (!node) return;
  context_.nodes.forget_node(*node, lookup_count);
  if (node->lookup_count > 0) return;
  context_.pages.forget_node(*node);
  context_.entries.forget_directory(*node);
  directory_parents_.forget_node(node_id);
}

}  // namespace capfs::fuse
