#include "fuse/handle_handlers.h"

#include <fcntl.h>

#include "fuse/data_handlers.h"
#include "fuse/entry_handlers.h"
#include "fuse/lock_handlers.h"
#include "protocol/file_time.h"

namespace capfs::fuse {
namespace {

// A smaller file saves few requests, and is more likely to be a log that somebody follows.
constexpr uint64_t kMinSettledFileSize = 128 * kKiB;

bool has_write_access(int flags) { return (flags & O_ACCMODE) != O_RDONLY; }

// Does not know the caller's supplementary groups, so it may refuse what the kernel would permit.
bool is_open_permitted(const fuse_in_header& caller, const proto::Attributes& file, int flags) {
  if (!S_ISREG(file.mode())) return false;
  if (caller.uid == 0) return true;
  uint32_t required_bits = (flags & O_ACCMODE) == O_WRONLY ? 0 : S_IROTH;
  if (has_write_access(flags) || (flags & O_TRUNC) != 0) required_bits |= S_IWOTH;
  uint32_t granted_bits = file.mode() >> 3;
  if (caller.uid == file.uid()) {
    granted_bits = file.mode() >> 6;
  } else if (caller.gid != file.gid()) {
    granted_bits &= file.mode();
  }
  return (file.mode() & (S_ISUID | S_ISGID)) == 0 &&
         (granted_bits & required_bits) == required_bits;
}

}  // namespace

HandlerTask HandleHandlers::open_file(Request* request, NodePointer node, int flags) {
  const bool can_retry =
      !node->was_born_private && !context_.nodes.is_repeated_on_same_node(*request);
  if (can_retry && (has_write_access(flags) || !node->is_shared())) {
    context_.nodes.request_retry(*request);
    co_return {};
  }
  context_.nodes.end_retry(request->get_header().pid);
  if (has_write_access(flags)) NodeTable::make_private(*node);
  if ((flags & O_ACCMODE) == O_RDWR) co_await make_writable(node);

  CAPFS_CO_ASSIGN_OR_RETURN(const OpenResult result,
                            co_await context_.client.open(node->inode_id, has_write_access(flags)));
  fuse_file_info file = register_handle(*node, result.handle, flags);
  context_.nodes.observe_size(*node, result.attributes.size());
  if (node->is_shared() && (flags & O_DIRECT) == 0 && is_settled(result.attributes)) {
    file.direct_io = 0;
  }
  if (can_retry && node->is_retired) context_.nodes.request_retry(*request);
  context_.connection.run_reply(/*size=*/0, [this, request = std::move(*request), file,
                                             node_id = node->id]() mutable {
    if (request.reply(fuse_reply_open, &file)) return;
    context_.loop.dispatch([this, node_id, handle = file.fh] { release_file(node_id, handle); });
  });
  co_return {};
}

bool HandleHandlers::is_settled(const proto::Attributes& file) const {
  const int64_t settled_time_ns =
      context_.loop.get_wall_time_ns() - context_.settle_duration.count();
  return file.finished_write_count() <= 1 && file.incomplete_ranges().empty() &&
         file.size() >= kMinSettledFileSize && context_.invalidator.can_retain_file(file.size()) &&
         is_earlier(file.change_time(), make_file_time(settled_time_ns));
}

// Pages that were read without exclusive access must not become dirty.
Task<> HandleHandlers::make_writable(NodePointer node) {
  Semaphore::Permit permit;
  if (node->was_opened) {
    permit = co_await lock_access(&context_.loop, node, /*is_exclusive=*/true);
    co_await context_.invalidator.invalidate_pages(node);
  }
  node->is_writable = true;
}

fuse_file_info HandleHandlers::register_handle(Node& node, FileHandle handle, int flags) {
  node.was_opened = true;
  ++node.open_count;
  if (has_write_access(flags)) writable_handles_.insert(handle);
  // FLUSH adds a request to every close. Without it, RELEASE ends the descriptor's locks.
  const bool needs_flush = has_write_access(flags) || context_.client.has_locks(node.inode_id);
  return {.direct_io = 1, .keep_cache = 1, .noflush = !needs_flush, .fh = handle};
}

HandlerTask HandleHandlers::create_file(Request* request, NodePointer parent, std::string name,
                                        mode_t mode, int flags) {
  const auto change = context_.entries.begin_change(*request, {{parent, name}});
  if (!change) co_return {};
  const Result<OpenResult> result = co_await create_and_open(
      request, make_create_operation(*request, *parent, std::move(name), mode), flags);
  if (has_error(result, ErrorCode::kAlreadyExists) && (flags & O_EXCL) == 0) {
    // The kernel repeats the lookup, and checks the permissions of the file that it finds.
    context_.nodes.request_retry(*request);
    co_return {};
  }
  context_.nodes.end_retry(request->get_header().pid);
  if (!result) co_return tl::unexpected(result.error());

  const NodePointer node = context_.nodes.add_private_node(result->attributes);
  node->is_writable = (flags & O_ACCMODE) == O_RDWR;
  const fuse_entry_param entry = make_entry(*node, result->attributes);
  const fuse_file_info file = register_handle(*node, result->handle, flags);
  if (!request->reply(fuse_reply_create, &entry, &file)) {
    release_file(node->id, result->handle);
    context_.nodes.forget_node(*node, 1);
  }
  co_return {};
}

Task<Result<OpenResult>> HandleHandlers::create_and_open(Request* request,
                                                         proto::CreateOperation operation,
                                                         int flags) {
  while (true) {
    const Result<EntryResult> created = co_await context_.client.create(operation);
    if (created) {
      co_return co_await context_.client.open(created->attributes->inode_id(),
                                              has_write_access(flags));
    }
    // The kernel retries only once, so the race of a retry is resolved here.
    if (created.error().code != ErrorCode::kAlreadyExists || (flags & O_EXCL) != 0 ||
        !context_.nodes.is_retrying(request->get_header().pid) || request->is_answered()) {
      co_return tl::unexpected(created.error());
    }
    CAPFS_CO_ASSIGN_OR_RETURN(
        const EntryResult existing,
        co_await context_.client.look_up(operation.parent_id(), operation.name()));
    if (!existing.attributes) continue;
    if (!is_open_permitted(request->get_header(), *existing.attributes, flags)) {
      co_return tl::unexpected(created.error());
    }
    Result<OpenResult> result = co_await open_existing(existing.attributes->inode_id(), flags);
    if (!has_error(result, ErrorCode::kStaleInode)) co_return result;
  }
}

Task<Result<OpenResult>> HandleHandlers::open_existing(InodeId inode_id, int flags) {
  if ((flags & O_TRUNC) != 0) {
    CAPFS_CO_RETURN_IF_ERROR(co_await context_.client.truncate(inode_id, 0));
    for (const NodePointer& node : context_.nodes.get_inode_nodes(inode_id)) {
      co_await context_.invalidator.invalidate_pages(node);
    }
  }
  co_return co_await context_.client.open(inode_id, has_write_access(flags));
}

HandlerTask HandleHandlers::flush_file(Request* request, NodePointer node, FileHandle handle,
                                       uint64_t lock_owner) {
  if (context_.client.has_locks(node->inode_id)) {
    CAPFS_CO_RETURN_IF_ERROR(co_await context_.client.set_lock(
        {.handle = handle, .lock = convert_record_lock({.l_type = F_UNLCK}, lock_owner)}));
  }
  if (!is_writable(handle)) co_return {};
  if (context_.should_wait_on_close) co_return co_await sync_file(request, node, handle);
  co_return context_.client.check_handle(handle);
}

HandlerTask HandleHandlers::sync_file(Request* /*request*/, NodePointer node, FileHandle handle) {
  co_await context_.invalidator.invalidate_sibling_pages(node, /*only_writable_nodes=*/true);
  co_return co_await context_.client.sync(handle);
}

void HandleHandlers::release_file(NodeId node_id, FileHandle handle) {
  if (handle == kInternalHandle) return;
  if (const NodePointer node = context_.nodes.find_node(node_id)) --node->open_count;
  writable_handles_.erase(handle);
  context_.invalidator.report_page_loss();
  context_.client.close(handle);
}

}  // namespace capfs::fuse
