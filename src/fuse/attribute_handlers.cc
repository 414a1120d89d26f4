#include "fuse/attribute_handlers.h"

#include <absl/cleanup/cleanup.h>

#include "protocol/file_time.h"
#include "protocol/limits.h"

namespace capfs::fuse {
namespace {

constexpr int kNonSizeFields = FUSE_SET_ATTR_MODE | FUSE_SET_ATTR_UID | FUSE_SET_ATTR_GID |
                               FUSE_SET_ATTR_ATIME | FUSE_SET_ATTR_MTIME;

proto::FileTime convert_to_file_time(const timespec& time) {
  proto::FileTime file_time;
  file_time.set_seconds(time.tv_sec);
  file_time.set_nanoseconds(static_cast<uint32_t>(time.tv_nsec));
  return file_time;
}

proto::SetAttributesOperation make_operation(InodeId inode_id, const struct stat& values,
                                             int fields, const proto::FileTime& now) {
  proto::SetAttributesOperation operation;
  operation.set_inode_id(inode_id);
  if ((fields & FUSE_SET_ATTR_MODE) != 0) operation.set_mode(values.st_mode & ALLPERMS);
  if ((fields & FUSE_SET_ATTR_UID) != 0) operation.set_uid(values.st_uid);
  if ((fields & FUSE_SET_ATTR_GID) != 0) operation.set_gid(values.st_gid);
  if ((fields & FUSE_SET_ATTR_ATIME) != 0) {
    *operation.mutable_access_time() =
        (fields & FUSE_SET_ATTR_ATIME_NOW) != 0 ? now : convert_to_file_time(values.st_atim);
  }
  if ((fields & FUSE_SET_ATTR_MTIME) != 0) {
    *operation.mutable_modification_time() =
        (fields & FUSE_SET_ATTR_MTIME_NOW) != 0 ? now : convert_to_file_time(values.st_mtim);
  }
  return operation;
}

// The kernel must keep the size that it has for such a node.
bool has_frozen_size(const Node& node) { return node.is_retired && node.has_served_pages; }

}  // namespace

void AttributeHandlers::observe_reported_size(const Request& request, Node& node,
                                              uint64_t file_size) const {
  if (node.was_born_private && !node.was_opened) {
    // One thread uses the node, and it applies this reply before it opens the node.
    context_.nodes.end_retry(request.get_header().pid);
    node.size = file_size;
  }
  context_.nodes.observe_size(node, file_size);
}

HandlerTask AttributeHandlers::get_attributes(Request* request, NodePointer node, bool has_handle) {
  const CacheableRequestScope scope(context_.nodes, *node);
  CAPFS_CO_ASSIGN_OR_RETURN(AttributesResult result,
                            co_await context_.client.get_attributes(node->inode_id));
  while (context_.expirer.is_fenced(*node) && !request->is_answered()) {
    co_await context_.expirer.wait_for_fence(request, node);
    CAPFS_CO_ASSIGN_OR_RETURN(result, co_await context_.client.get_attributes(node->inode_id));
  }
  if (request->is_answered()) co_return {};
  observe_reported_size(*request, *node, result.attributes.size());
  const Permissions permissions = get_permissions(result.attributes);
  const bool has_new_permissions = permissions != node->permissions;
  if (has_frozen_size(*node) && (has_handle || has_new_permissions)) {
    context_.nodes.request_retry(*request);
    co_return {};
  }
  // SEEK_END uses the kernel's size even if the kernel discards this reply.
  if (has_handle && node->is_retired && !co_await context_.invalidator.refresh_size(node->id)) {
    co_return make_error(ErrorCode::kStaleInode, "cannot refresh the size of node_id={}", node->id);
  }
  node->permissions = permissions;

  // stat() returns the attributes of a reply that the kernel discards. A writer's node gets its
  // size from its own writes: a reply that overtook one of them would truncate valid pages.
  const bool is_written_through_node = node->was_opened && !node->is_shared() && !node->is_retired;
  if (has_frozen_size(*node) || (is_written_through_node && !has_new_permissions)) {
    invalidate_node_attributes(context_.connection.get_device(), node->id);
  }
  const bool is_cacheable =
      node->is_shared() && node->watchdog_slot && node->group->running_setattr_count == 0;
  const Duration timeout = is_cacheable ? result.cache_timeout : 0s;
  if (timeout > 0s) node->has_cached_attributes = true;
  const struct stat status = convert_to_stat(result.attributes);
  request->reply(fuse_reply_attr, &status, convert_to_seconds(timeout));
  co_return {};
}

HandlerTask AttributeHandlers::set_attributes(Request* request, NodePointer node,
                                              struct stat values, int fields, FileHandle handle) {
  const bool is_truncation = (fields & FUSE_SET_ATTR_SIZE) != 0;
  if (is_truncation && !node->was_born_private && !node->is_writable) {
    if (!context_.nodes.is_repeated_on_same_node(*request)) {
      context_.nodes.request_retry(*request);
      co_return {};
    }
    NodeTable::make_private(*node);
  }
  // A truncation sets the modification time by itself.
  if (is_truncation && (fields & FUSE_SET_ATTR_MTIME_NOW) != 0) fields &= ~FUSE_SET_ATTR_MTIME;

  // Another client can see the change before this operation resumes.
  context_.invalidator.invalidate_attributes(node->inode_id);
  ++node->group->running_setattr_count;
  if (is_truncation) node->pending_truncation = request;
  const absl::Cleanup cleanup = [&] {
    --node->group->running_setattr_count;
    if (node->pending_truncation == request) node->pending_truncation = nullptr;
  };
  AttributesResult result;
  // The mode goes first, because the kernel clears the set-user-ID bit with a truncation.
  if (!is_truncation || (fields & kNonSizeFields) != 0) {
    const proto::FileTime now = make_file_time(context_.loop.get_wall_time_ns());
    CAPFS_CO_ASSIGN_OR_RETURN(result, co_await context_.client.set_attributes(
                                          make_operation(node->inode_id, values, fields, now)));
  }
  if (is_truncation) {
    CAPFS_CO_ASSIGN_OR_RETURN(result,
                              co_await truncate_file(request, node, values.st_size, handle));
  } else {
    observe_reported_size(*request, *node, result.attributes.size());
  }

  node->permissions = get_permissions(result.attributes);
  struct stat status = convert_to_stat(result.attributes);
  if (node->is_regular_file() && (!node->is_retired || node->has_served_pages)) {
    status.st_size = static_cast<off_t>(node->size);
  }
  if (!request->reply(fuse_reply_attr, &status, 0.0) && is_truncation) {
    // The kernel has applied neither the size nor the truncation of its pages.
    context_.nodes.retire_node(*node);
    co_await context_.invalidator.invalidate_pages(node);
  }
  co_return {};
}

// Takes no access lock: its holder may be waiting for this node's dirty pages.
Task<Result<AttributesResult>> AttributeHandlers::truncate_file(Request* request, NodePointer node,
                                                                uint64_t size, FileHandle handle) {
  context_.nodes.end_retry(request->get_header().pid);
  ++node->running_change_count;
  Result<AttributesResult> result = co_await context_.client.truncate(node->inode_id, size, handle);
  --node->running_change_count;
  if (!result) co_return result;
  node->size = size;
  co_await context_.invalidator.invalidate_sibling_pages(node, /*only_writable_nodes=*/false);
  co_return result;
}

HandlerTask AttributeHandlers::read_link(Request* request, NodePointer node) {
  CAPFS_CO_ASSIGN_OR_RETURN(const AttributesResult result,
                            co_await context_.client.get_attributes(node->inode_id));
  request->reply(fuse_reply_readlink, result.attributes.symlink_target().c_str());
  co_return {};
}

HandlerTask AttributeHandlers::get_space(Request* request, NodePointer /*node*/) {
  constexpr uint64_t kBlockSize = 4 * kKiB;
  CAPFS_CO_ASSIGN_OR_RETURN(const DiskSpace space, co_await context_.client.get_space());
  const struct statvfs status{.f_bsize = kBlockSize,
                              .f_frsize = kBlockSize,
                              .f_blocks = space.total_bytes / kBlockSize,
                              .f_bfree = space.available_bytes / kBlockSize,
                              .f_bavail = space.available_bytes / kBlockSize,
                              .f_namemax = kMaxNameLength};
  request->reply(fuse_reply_statfs, &status);
  co_return {};
}

}  // namespace capfs::fuse
