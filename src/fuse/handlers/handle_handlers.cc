#include "fuse/handlers/handle_handlers.h"

#include <fcntl.h>

#include "fuse/caller/caller_suspension.h"
#include "fuse/caller/process_inspection.h"
#include "fuse/handlers/caller_rights.h"
#include "fuse/handlers/data_handlers.h"
#include "fuse/handlers/entry_handlers.h"
#include "fuse/handlers/lock_handlers.h"
#include "fuse/nodes/program_guard.h"

namespace capfs::fuse {
namespace {

bool has_write_access(int flags) { return (flags & O_ACCMODE) != O_RDONLY; }

// `caller` may lack some of its groups, so this may refuse what the kernel would permit.
bool is_open_permitted(const proto::Remover& caller, const proto::Attributes& file, int flags) {
  if (!S_ISREG(file.mode())) return false;
  if (caller.is_privileged()) return true;
  uint32_t required_bits = (flags & O_ACCMODE) == O_WRONLY ? 0 : S_IROTH;
  if (has_write_access(flags) || (flags & O_TRUNC) != 0) required_bits |= S_IWOTH;
  uint32_t granted_bits = file.mode() >> 3;
  if (caller.uid() == file.uid()) {
    granted_bits = file.mode() >> 6;
  } else if (std::ranges::count(caller.gids(), file.gid()) == 0) {
    granted_bits &= file.mode();
  }
  return (file.mode() & (S_ISUID | S_ISGID)) == 0 &&
         (granted_bits & required_bits) == required_bits;
}

}  // namespace

HandlerTask HandleHandlers::open_file(Request* request, NodePointer node, int flags) {
  const Opener opener{.get_program_name = [request] { return request->read_caller_name(); },
                      .is_cancelled = [request] { return request->is_answered(); },
                      .is_execution = (flags & kExecutionFlag) != 0};
  CAPFS_CO_ASSIGN_OR_RETURN(auto admission,
                            co_await context_.spools.admit_open(request, node, flags));
  CAPFS_CO_ASSIGN_OR_RETURN(
      const OpenResult result,
      co_await context_.client.open(node->inode_id, has_write_access(flags), opener));
  CAPFS_CO_ASSIGN_OR_RETURN(fuse_file_info file,
                            co_await register_handle(request, node, &result, flags));
  if (co_await images_.inspect_open(node, file.fh, &request->get_header(),
                                    result.attributes.size())) {
    handles_.at(file.fh).has_direct_io = true;
    file.direct_io = 1;
  }
  co_await context_.sizes.update_gate(node);
  read_modes_.select_read_ahead(*request, result.attributes.size(), file.direct_io != 0);
  const BackingId backing_id = co_await attach_spool(request, std::move(admission), &result, flags);
  context_.connection.run_reply(/*size=*/0, [this, request = std::move(*request), file, backing_id,
                                             node_id = node->id]() mutable {
    if (reply_open(request, file, backing_id)) return;
    context_.loop.dispatch([this, node_id, handle = file.fh] { release_file(node_id, handle); });
  });
  co_return {};
}

Task<Result<fuse_file_info>> HandleHandlers::register_handle(Request* request, NodePointer node,
                                                             const OpenResult* file, int flags) {
  const fuse_in_header* caller = &request->get_header();
  const bool is_opener_hidden = !can_inspect_thread(caller->pid, caller->uid);
  if (node->has_outdated_seal(file->attributes)) co_await context_.pages.remove_seal(node);
  if (context_.sizes.needs_synchronization(*node, file->attributes.size())) {
    // A hidden or traced caller's append would be refused at a size that is too large.
    const bool is_exact = (flags & O_APPEND) != 0 &&
                          (is_opener_hidden || (node->size_state.size > file->attributes.size() &&
                                                !can_suspend_caller(caller->pid)));
    const Result<RevokeDelay> result =
        co_await context_.sizes.synchronize_size(node, file->attributes.size(), is_exact);
    if (!result) context_.client.close(file->handle);
    CAPFS_CO_RETURN_IF_ERROR(result);
  }
  Result<void> use = co_await check_program_use(&context_.loop, request, node, flags);
  // Pages that were read without exclusive access must not become dirty.
  if (use && (flags & O_ACCMODE) == O_RDWR && !node->is_writable() && node->has_pages()) {
    const Semaphore::Permit permit =
        co_await lock_access(&context_.loop, node, /*is_exclusive=*/true);
    co_await context_.pages.invalidate_pages(node);
    // A program may have started meanwhile. `permit` keeps new pages out.
    use = co_await check_program_use(&context_.loop, request, node, flags);
  }
  if (!use) context_.client.close(file->handle);
  CAPFS_CO_RETURN_IF_ERROR(use);
  if (is_opening_stopped_) {
    context_.client.close(file->handle);
    co_return make_error(ErrorCode::kIoError, "cannot open inode_id={} after the unmount",
                         node->inode_id);
  }
  if (node->handles.writable_count == 0) node->size_state.discard_replaced_sizes();
  HandleState& handle = add_handle(*node, file->handle, {flags, is_opener_hidden}, caller->pid);
  handle.has_direct_io = !read_modes_.add_handle(*request, *node, *file, flags, is_opener_hidden);
  images_.add_handle(*node, file->handle, flags, handle.has_direct_io, caller->pid);
  context_.recorder.add_handle(file->handle, {.node_id = node->id,
                                              .inode_id = node->inode_id,
                                              .open_request_number = get_request_number(*caller),
                                              .flags = flags,
                                              .opener_id = caller->pid,
                                              .is_opener_hidden = is_opener_hidden,
                                              .has_direct_io = handle.has_direct_io});
  // FLUSH makes a close wait for the daemon and the inode lock. Without it, RELEASE ends the
  // descriptor's locks.
  const bool needs_flush = has_write_access(flags) || context_.client.has_locks(node->inode_id);
  co_return fuse_file_info{.flags = flags,
                           .direct_io = handle.has_direct_io,
                           .keep_cache = 1,
                           .noflush = !needs_flush,
                           .fh = file->handle};
}

HandleHandlers::HandleState& HandleHandlers::add_handle(Node& node, FileHandle handle,
                                                        HandleState state, uint32_t opener_id) {
  if ((state.flags & O_ACCMODE) == O_RDWR) node.read_write_handles.insert(handle);
  if ((state.flags & O_ACCMODE) != O_WRONLY)
    context_.kernel.add_reader(node.inode_id, handle, opener_id);
  count_handle(node, state, 1);
  return handles_[handle] = std::move(state);
}

void HandleHandlers::restore_handle(Node& node, FileHandle handle, const HandleRecord& record) {
  add_handle(node, handle, {record.flags, record.is_opener_hidden, record.has_direct_io},
             record.opener_id);
  images_.add_handle(node, handle, record.flags, record.has_direct_io, record.opener_id);
}

Task<BackingId> HandleHandlers::attach_spool(const Request* request,
                                             SpoolTable::AdmissionPointer admission,
                                             const OpenResult* file, int flags) {
  if (!admission) co_return 0;
  handles_.at(file->handle).admission = admission;
  co_await context_.spools.start_spool(request, admission.get(), file->attributes, flags);
  co_return admission->get_backing_id();
}

void HandleHandlers::count_handle(Node& node, const HandleState& handle, int increment) {
  const int access_mode = handle.flags & O_ACCMODE;
  HandleCounts& counts = node.handles;
  counts.total_count += increment;
  if (access_mode != O_WRONLY) counts.readable_count += increment;
  if (access_mode != O_WRONLY && handle.is_opener_hidden) counts.hidden_reader_count += increment;
  if (access_mode != O_RDONLY) counts.writable_count += increment;
  if ((handle.flags & kExecutionFlag) != 0) counts.program_count += increment;
  if (access_mode == O_RDWR) counts.read_write_count += increment;
  if (access_mode != O_RDONLY && (handle.flags & O_APPEND) != 0) counts.append_count += increment;
  context_.nodes.update_watchdog(node);
}

bool HandleHandlers::is_writable(FileHandle handle) const {
  const auto entry = handles_.find(handle);
  return entry != handles_.end() && has_write_access(entry->second.flags);
}

HandlerTask HandleHandlers::create_file(Request* request, NodePointer parent, std::string name,
                                        mode_t mode, int flags) {
  const Permissions permissions = parent->permissions;
  const auto change = co_await begin_entry_change(context_.entries, request, *parent, name);
  const Result<OpenResult> result = co_await create_and_open(
      request, make_create_operation(*request, *parent, std::move(name), mode), permissions, flags);
  if (has_error(result, ErrorCode::kAlreadyExists) && (flags & O_EXCL) == 0) {
    // The kernel repeats the lookup, and checks the permissions of the file that it finds.
    context_.nodes.request_retry(*request);
    co_return {};
  }
  context_.nodes.end_retry(request->get_header().pid);
  if (!result) co_return tl::unexpected(result.error());
  co_return co_await reply_creation(request, &*result, flags);
}

HandlerTask HandleHandlers::reply_creation(Request* request, const OpenResult* result, int flags) {
  const NodePointer node = context_.nodes.look_up_node(result->attributes);
  const auto admission = co_await context_.spools.admit_open(request, node, flags);
  const Result<fuse_file_info> file = co_await register_handle(request, node, result, flags);
  const BackingId backing_id =
      file && admission ? co_await attach_spool(request, *admission, result, flags) : 0;
  const Result<RevokeDelay> delay = co_await context_.sizes.prepare_creation(node);
  Semaphore::Permit size_permit;
  if (node->lookup_count > 1) size_permit = co_await context_.sizes.lock_size(*node);
  // The descriptor keeps the inode in the kernel, so a new node's size needs no record.
  const fuse_entry_param entry =
      node->lookup_count == 1 && SizeSynchronizer::has_size(*node, result->attributes.size())
          ? fuse_entry_param{.ino = node->id, .attr = convert_to_stat(result->attributes)}
          : make_entry(context_.sizes, *node, result->attributes);
  read_modes_.select_read_ahead(*request, result->attributes.size(), /*has_direct_io=*/true);
  if (admission && file && delay && reply_create(*request, entry, *file, backing_id)) {
    record_creation(context_.dentries, request->get_header(), *node);
    node->creator_thread_id = request->get_header().pid;
    node->creation_time = context_.loop.get_time();
    size_permit.reset();
    co_await context_.sizes.update_gate(node);
    co_return {};
  }
  if (file) release_file(node->id, result->handle);
  context_.nodes.forget_node(*node, 1);
  if (node->lookup_count == 0) context_.pages.forget_node(*node);
  CAPFS_CO_RETURN_IF_ERROR(admission);
  CAPFS_CO_RETURN_IF_ERROR(file);
  CAPFS_CO_RETURN_IF_ERROR(delay);
  co_return {};
}

Task<Result<OpenResult>> HandleHandlers::create_and_open(Request* request,
                                                         proto::CreateOperation operation,
                                                         Permissions parent, int flags) {
  const CallerRights caller(context_.loop, context_.client, *request);
  while (true) {
    const Result<EntryResult> created = co_await caller.create_entry(operation, parent);
    if (created) {
      if (!has_write_access(flags))
        context_.client.finish_creation(created->attributes->inode_id());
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
    const proto::Remover user = co_await caller.read_remover();
    if (!is_open_permitted(user, *existing.attributes, flags)) {
      co_return tl::unexpected(created.error());
    }
    Result<OpenResult> result =
        co_await open_existing(request, existing.attributes->inode_id(), flags);
    if (!has_error(result, ErrorCode::kStaleInode)) co_return result;
  }
}

Task<Result<OpenResult>> HandleHandlers::open_existing(Request* request, InodeId inode_id,
                                                       int flags) {
  if ((flags & O_TRUNC) != 0) {
    if (const NodePointer node = context_.nodes.find_file_node(inode_id)) {
      CAPFS_CO_RETURN_IF_ERROR(co_await check_program_use(&context_.loop, request, node, flags));
    }
    CAPFS_CO_RETURN_IF_ERROR(co_await context_.client.truncate(inode_id, 0));
    for (const NodePointer& node : context_.nodes.get_inode_nodes(inode_id)) {
      co_await context_.pages.invalidate_pages(node);
    }
  }
  co_return co_await context_.client.open(inode_id, has_write_access(flags));
}

HandlerTask HandleHandlers::flush_file(Request* request, NodePointer node, FileHandle handle,
                                       uint64_t lock_owner) {
  if (context_.client.has_locks(node->inode_id)) {
    CAPFS_CO_RETURN_IF_ERROR(co_await context_.client.set_lock(
        {.handle = handle, .lock = convert_record_lock({.l_type = F_UNLCK}, lock_owner)}));
    context_.recorder.update_file(node->inode_id);
  }
  if (!is_writable(handle)) co_return {};
  if (context_.should_wait_on_close) co_return co_await sync_file(request, node, handle);
  CAPFS_CO_RETURN_IF_ERROR(co_await context_.pinned_pages.prepare_close(node->inode_id));
  co_return context_.client.check_handle(handle);
}

HandlerTask HandleHandlers::sync_file(Request* request, NodePointer node, FileHandle handle) {
  CAPFS_CO_RETURN_IF_ERROR(co_await context_.spools.save_file(node->inode_id));
  CAPFS_CO_RETURN_IF_ERROR(co_await context_.pinned_pages.prepare_sync(node->inode_id));
  co_await context_.mappings.release_if_unmapped(node, request->get_header().pid);
  CAPFS_CO_RETURN_IF_ERROR(co_await context_.client.sync(handle));
  // A sync renews the mark of a mapped file, which fails if the watchdog's table is full.
  context_.recorder.record_if_unsaved(node->inode_id);
  context_.recorder.update_file(node->inode_id);
  co_return {};
}

Task<> HandleHandlers::stop_opening_files() {
  while (!handles_.empty()) co_await sleep_for(context_.loop, 20ms);
  is_opening_stopped_ = true;
}

void HandleHandlers::release_file(NodeId node_id, FileHandle handle) {
  if (const NodePointer node = context_.nodes.find_node(node_id);
      node && handle == kInternalHandle) {
    --node->spool.internal_handle_count;
  }
  const auto entry = handles_.extract(handle);
  if (!entry) return;
  context_.recorder.remove_handle(handle);
  context_.kernel.remove_reader(handle);
  images_.remove_handle(node_id, handle);
  read_modes_.remove_handle(handle);
  if (const NodePointer node = context_.nodes.find_node(node_id)) {
    node->read_write_handles.erase(handle);
    count_handle(*node, entry.mapped(), -1);
    context_.sizes.observe_release(node);
  }
  context_.invalidator.replay_spooled_pages();
  context_.client.close(handle);
}

}  // namespace capfs::fuse
