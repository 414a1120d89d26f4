#include "fuse/handlers/entry_handlers.h"

#include <cstdio>

#include "fuse/caller/lookup_origin.h"
#include "fuse/handlers/caller_inspection.h"
#include "fuse/handlers/caller_rights.h"

namespace capfs::fuse {
namespace {

// The caller of a LOOKUP may hold a lock that the move needs. It then gets a new node.
constexpr Duration kMoveTimeout = 50ms;
// The same for a RenameBarrier.
constexpr Duration kBarrierTimeout = 20ms;
// The caller of a request for a placeholder rarely holds the barrier's lock, as in link().
constexpr Duration kPlaceholderTimeout = 2s;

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

DentryLocation make_location(const Node& parent, const std::string& name) {
  return {parent.id, {parent.inode_id, name}};
}

NodePointer find_file_with_old_owner(const NodeTable& nodes, const EntryResult& result) {
  if (!result.attributes) return nullptr;
  const NodePointer node = nodes.find_file_node(result.attributes->inode_id());
  return node && (node->permissions.uid != result.attributes->uid() ||
                  node->permissions.gid != result.attributes->gid())
             ? node
             : nullptr;
}

// The kernel may have seen the last link of such a file go, and its restore sent no reply.
NodePointer find_restored_file(const NodeTable& nodes, const EntryResult& result) {
  if (!result.attributes || !result.attributes->counts_in_trash_size()) return nullptr;
  const NodePointer node = nodes.find_file_node(result.attributes->inode_id());
  return node && node->lookup_count > 0 ? node : nullptr;
}

EntryTarget make_target(const Node& parent, const EntryResult& result, NodeId node_id = 0) {
  return {.parent_node_id = parent.id,
          .node_id = node_id,
          .name_id = result.name_id,
          .inode_id = result.attributes ? result.attributes->inode_id() : 0,
          .is_directory = result.attributes && S_ISDIR(result.attributes->mode())};
}

// The caller of `request` has the exclusive lock of `parent` until the reply.
void observe_exclusive_lock(EntryCache& entries, const Request& request, const Node& parent) {
  // A later rename can still find the old dentries of a fenced directory.
  if (request.is_answered() || entries.is_fenced(parent.id, /*may_hold_lock=*/true)) return;
  entries.get_rename_barrier().observe_exclusive_lock(parent.id);
}

// Call before a RENAME gets ESTALE. The kernel repeats a call only once, and another ESTALE may use
// that repetition.
Task<> schedule_rename_restart(SystemNodeKernel* kernel, const Request* request) {
  if (request->is_answered()) co_return;
  std::vector<int64_t> call_numbers(kRenameCallNumbers.begin(), kRenameCallNumbers.end());
  co_await kernel->schedule_call_restart(request->get_header().pid, std::move(call_numbers),
                                         ESTALE);
}

// See AnsweredCreation::has_assigned_size. The creator holds the directory's lock until then. The
// lock's next holder may wait for the size change, so the creator's CPU time is a proof too.
struct CreatorProbe {
  bool operator()() {
    // The assignment follows the reply within microseconds.
    constexpr Duration kProgressCpuTime = 20ms;
    const bool is_visible = can_inspect_thread(thread_id, geteuid());
    if (is_visible && !is_thread_alive(thread_id)) return true;
    const Duration cpu_time(
        is_visible ? std::strtoll(read_thread_file(thread_id, "schedstat").c_str(), nullptr, 10)
                   : 0);
    if (!barrier) {
      barrier = dentries->start_lock_barrier(directory_id);
      first_cpu_time = cpu_time;
    }
    return barrier->is_set() || cpu_time - first_cpu_time >= kProgressCpuTime;
  }

  SystemDentryKernel* dentries = nullptr;
  NodeId directory_id = 0;
  uint32_t thread_id = 0;
  std::optional<Promise<>> barrier{};
  Duration first_cpu_time{0};
};

}  // namespace

fuse_entry_param make_entry(SizeSynchronizer& sizes, Node& node,
                            const proto::Attributes& attributes) {
  fuse_entry_param entry{.ino = node.id, .attr = convert_to_stat(attributes)};
  if (node.is_regular_file())
    entry.attr.st_size = static_cast<off_t>(sizes.prepare_entry_reply(node));
  return entry;
}

void record_creation(SystemDentryKernel& dentries, const fuse_in_header& caller, Node& node) {
  SizeSynchronizer::record_creation(node, caller.pid,
                                    CreatorProbe{&dentries, caller.nodeid, caller.pid});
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

Task<EntryCache::ChangeScope> begin_entry_change(EntryCache& entries, const Request* request,
                                                 const Node& parent, const std::string& name) {
  observe_exclusive_lock(entries, *request, parent);
  return entries.begin_change({parent.inode_id, name},
                              [request, parent_id = parent.id](NodeId node_id) {
                                return node_id == parent_id && !request->is_answered();
                              });
}

NodePointer EntryHandlers::reply_entry(Request& request, const Node& parent,
                                       const std::string& name, const EntryResult& result,
                                       bool needs_private_directory) {
  if (!result.attributes) request.reply_status(ENOENT);
  if (request.is_answered()) return nullptr;
  NodePointer node;
  if (!S_ISDIR(result.attributes->mode())) {
    node = context_.nodes.look_up_node(*result.attributes);
  } else if (needs_private_directory) {
    node = context_.locations.add_private_node(*result.attributes, make_location(parent, name));
  } else {
    node = removals_.look_up_directory(request, *result.attributes, make_location(parent, name));
  }
  fuse_entry_param entry = make_entry(context_.sizes, *node, *result.attributes);
  // stat() does not return this count, because it has no timeout.
  if (context_.unlinks.check_node(node->id)) ++entry.attr.st_nlink;
  // The other replies have effects that depend on whether the kernel has taken them.
  if (request.get_header().opcode == FUSE_LOOKUP && node->is_regular_file()) {
    context_.connection.run_reply(
        /*size=*/0, [this, request = std::move(request), entry]() mutable {
          if (request.reply(fuse_reply_entry, &entry)) return;
          context_.loop.dispatch([this, node_id = entry.ino] { forget_node(node_id, 1); });
        });
    return node;
  }
  if (request.reply(fuse_reply_entry, &entry)) return node;
  forget_node(node->id, 1);
  return nullptr;
}

void EntryHandlers::reply_placeholder(Request& request, const proto::Attributes& file,
                                      RenameBarrier::CompletionPointer barrier) {
  const fuse_entry_param entry{.ino = next_placeholder_id_++, .attr = convert_to_stat(file)};
  if (request.reply(fuse_reply_entry, &entry)) {
    placeholders_.emplace(entry.ino, Placeholder{file.inode_id(), std::move(barrier)});
  }
}

Task<> EntryHandlers::answer_unknown_node(Request* request, NodeId node_id) {
  const auto position = placeholders_.find(node_id);
  if (position == placeholders_.end()) co_return request->reply_status(ESTALE);
  const Placeholder placeholder = position->second;
  const uint32_t opcode = request->get_header().opcode;
  if (opcode != FUSE_GETATTR && opcode != FUSE_READLINK) {
    co_await placeholder.barrier->wait_for(kPlaceholderTimeout);
  } else if (const Result<AttributesResult> file =
                 co_await context_.client.get_attributes(placeholder.inode_id)) {
    const struct stat status = convert_to_stat(file->attributes);
    if (opcode == FUSE_GETATTR) {
      request->reply(fuse_reply_attr, &status, 0.0);
    } else {
      request->reply(fuse_reply_readlink, file->attributes.symlink_target().c_str());
    }
  }
  context_.nodes.request_retry(*request);
}

Task<Result<EntryResult>> EntryHandlers::resolve_name(NodePointer parent, std::string name) {
  Result<EntryResult> result = co_await context_.client.look_up(parent->inode_id, name);
  if (!result || !result->attributes || !S_ISDIR(result->attributes->mode())) co_return result;
  const NodePointer node =
      context_.locations.find_misplaced_node(result->attributes->inode_id(), parent->id);
  if (!node) co_return result;
  co_await context_.locations.move_dentry(node, parent, /*name=*/"", kMoveTimeout);
  co_return co_await context_.client.look_up(parent->inode_id, name);
}

HandlerTask EntryHandlers::look_up(Request* request, NodePointer parent, std::string name) {
  CAPFS_CO_ASSIGN_OR_RETURN(EntryResult result, co_await resolve_name(parent, name));
  RenameBarrier& renames = context_.entries.get_rename_barrier();
  RenameBarrier::CompletionPointer barrier;
  std::optional<TimePoint> barrier_deadline;
  std::optional<bool> may_be_destination;
  bool has_installed_owner = false;
  bool has_installed_link = false;
  while (true) {
    barrier = renames.find_pending_barrier(name, make_target(*parent, result));
    if (barrier && !may_be_destination.has_value()) {
      const TimePoint now = context_.loop.get_time();
      if (!barrier_deadline) barrier_deadline = now + kBarrierTimeout;
      if (now < *barrier_deadline) {
        co_await barrier->wait_for(*barrier_deadline - now);
      } else {
        may_be_destination = co_await inspect_caller(
            &context_.kernel,
            std::bind_front(may_be_rename_destination, request->get_header().pid, name));
      }
    } else if (const NodePointer file = find_file_with_old_owner(context_.nodes, result);
               file && !std::exchange(has_installed_owner, true)) {
      // The kernel may discard the reply's attributes, and chmod() compares its cached owner.
      file->set_permissions(get_permissions(*result.attributes));
      co_await context_.sizes.install_permissions(file);
    } else if (const NodePointer restored = find_restored_file(context_.nodes, result);
               restored && !std::exchange(has_installed_link, true)) {
      // Likewise, link() refuses an inode whose cached link count is 0.
      const Semaphore::Permit permit = co_await context_.sizes.lock_size(*restored);
      co_await context_.kernel.raise_link_count(restored->id, 1);
    } else {
      break;
    }
    if (request->is_answered()) co_return {};
    // A result is valid only until the next wait.
    CAPFS_CO_ASSIGN_OR_RETURN(result, co_await resolve_name(parent, name));
  }
  parent->last_absent_name = result.attributes ? "" : name;
  parent->last_lookup_thread_id = request->get_header().pid;
  removals_.observe_lookup(*request, parent->inode_id, name);
  const bool needs_other_node = barrier && may_be_destination.value_or(true);
  if (needs_other_node && result.attributes && !S_ISDIR(result.attributes->mode())) {
    reply_placeholder(*request, *result.attributes, barrier);
    co_return {};
  }
  if (result.attributes && !request->is_answered()) {
    renames.record_name(parent->inode_id, name, make_target(*parent, result), result.is_cacheable);
  }
  const NodePointer node = reply_entry(*request, *parent, name, result,
                                       /*needs_private_directory=*/needs_other_node);
  if (!node) co_return {};
  const EntryTarget target = make_target(*parent, result, node->id);
  // The walk that caches the name could make the kernel discard the new owner in this reply.
  const bool has_new_permissions =
      S_ISDIR(node->permissions.mode) && node->has_unconfirmed_permissions;
  // A rename would use a cached name without a LOOKUP, and so without the barrier.
  if (node->is_shared() && result.is_cacheable && !has_new_permissions && !barrier) {
    node->should_cache_entry = parent->last_listing_thread_id != request->get_header().pid;
    context_.entries.observe_lookup({parent->inode_id, std::move(name)}, target);
  }
  co_return {};
}

HandlerTask EntryHandlers::create_inode(Request* request, NodePointer parent, std::string name,
                                        mode_t mode, dev_t device, std::string symlink_target) {
  const Permissions permissions = parent->permissions;
  const auto change = co_await begin_entry_change(context_.entries, request, *parent, name);
  proto::CreateOperation operation = make_create_operation(*request, *parent, name, mode);
  operation.set_device(device);
  operation.set_symlink_target(std::move(symlink_target));
  const CallerRights caller(context_.loop, context_.client, *request);
  CAPFS_CO_ASSIGN_OR_RETURN(const EntryResult result,
                            co_await caller.create_entry(std::move(operation), permissions));
  context_.client.finish_creation(result.attributes->inode_id());
  Semaphore::Permit size_permit;
  const NodePointer known_node = context_.nodes.find_file_node(result.attributes->inode_id());
  if (known_node) size_permit = co_await context_.sizes.lock_size(*known_node);
  const NodePointer node = reply_entry(*request, *parent, name, result);
  if (node && node->is_regular_file())
    record_creation(context_.dentries, request->get_header(), *node);
  co_return {};
}

HandlerTask EntryHandlers::link_inode(Request* request, NodePointer parent, std::string name,
                                      NodeId source_id) {
  const Permissions permissions = parent->permissions;
  const auto change = co_await begin_entry_change(context_.entries, request, *parent, name);
  if (placeholders_.contains(source_id)) co_await answer_unknown_node(request, source_id);
  CAPFS_CO_ASSIGN_OR_RETURN(const NodePointer source, get_node(context_.nodes, source_id));
  proto::LinkOperation operation;
  operation.set_parent_id(parent->inode_id);
  operation.set_name(name);
  operation.set_inode_id(source->inode_id);
  const uint32_t thread_id = request->get_header().pid;
  const bool is_repeated = source->relinking_thread_ids.erase(thread_id) > 0;
  const CallerRights caller(context_.loop, context_.client, *request);
  auto source_change = changes_.begin_change(*request, source);
  Result<EntryResult> link = co_await caller.link_entry(std::move(operation), permissions);
  source_change.reset();
  // The client may have had no hint for the caller's name. The kernel's new lookup records it.
  if (has_error(link, ErrorCode::kStaleInode) && !is_repeated &&
      context_.client.has_dropped_link_hints(source->inode_id)) {
    source->relinking_thread_ids.insert(thread_id);
    request->reply_status(ESTALE);
  }
  CAPFS_CO_ASSIGN_OR_RETURN(const EntryResult result, std::move(link));
  const auto send_reply = [&](uint64_t /*size*/) {
    return reply_entry(*request, *parent, name, result) != nullptr;
  };
  if (!source->is_regular_file()) {
    send_reply(0);
    co_return {};
  }
  // As for SETATTR, the caller holds the inode lock, and assigns the reply's size whenever it runs.
  if (!request->is_answered()) {
    context_.sizes.observe_request(*source, thread_id, /*holds_inode_lock=*/true);
  }
  co_return co_await context_.sizes.answer_setattr(source, thread_id, std::nullopt, send_reply);
}

HandlerTask EntryHandlers::run_unlink(NodePointer parent, std::string name, HandlerTask change) {
  // The kernel has just resolved the name, so this is usually cached.
  CAPFS_CO_ASSIGN_OR_RETURN(const EntryResult result,
                            co_await context_.client.look_up(parent->inode_id, std::move(name)));
  if (!result.attributes || S_ISDIR(result.attributes->mode())) co_return co_await change;
  const std::vector<NodePointer> nodes =
      context_.nodes.get_inode_nodes(result.attributes->inode_id());
  if (nodes.empty() || nodes.back()->lookup_count == 0) co_return co_await change;
  Node& node = *nodes.back();
  const auto unlink = context_.unlinks.begin_unlink(node.id, parent->id);
  CAPFS_CO_RETURN_IF_ERROR(co_await change);
  // The kernel may have discarded every reply with the other links. A new one revokes kName.
  if (result.attributes->link_count() > 1 ||
      !context_.client.get_cached_size(node.inode_id, kName)) {
    const Semaphore::Permit permit = co_await context_.sizes.lock_size(node);
    co_await context_.kernel.raise_link_count(node.id, 2);
  }
  co_return {};
}

HandlerTask EntryHandlers::remove_entry(Request* request, NodePointer parent, std::string name,
                                        bool is_directory) {
  const Permissions permissions = parent->permissions;
  const auto change = co_await begin_entry_change(context_.entries, request, *parent, name);
  proto::RemoveOperation operation;
  operation.set_parent_id(parent->inode_id);
  operation.set_name(name);
  operation.set_is_directory(is_directory);
  co_await trash_.apply_announcement(request, &operation);
  const CallerRights caller(context_.loop, context_.client, *request);
  if (!is_directory) {
    co_return co_await run_unlink(parent, name,
                                  caller.remove_entry(std::move(operation), permissions));
  }
  const DentryLocation location = make_location(*parent, name);
  const std::optional<InodeId> expected_id = removals_.admit_removal(*request, {location});
  if (!expected_id) co_return co_await removals_.request_retry(request, {location});
  operation.set_expected_inode_id(*expected_id);
  const bool is_announced = operation.has_remover();
  const Result<void> result = co_await caller.remove_entry(std::move(operation), permissions);
  if (has_error(result, ErrorCode::kBusy))
    co_return co_await removals_.request_retry(request, {location});
  CAPFS_CO_RETURN_IF_ERROR(result);
  if (is_announced) {
    request->reply_status(kTreeRemovedStatus);
  } else {
    context_.locations.record_removal(location, /*replacement=*/nullptr);
  }
  co_return {};
}

HandlerTask EntryHandlers::rename_entry(Request* request, NodePointer parent, std::string name,
                                        NodeId new_parent_id, std::string new_name,
                                        unsigned flags) {
  CAPFS_CO_ASSIGN_OR_RETURN(const auto mode, convert_rename_flags(flags));
  CAPFS_CO_ASSIGN_OR_RETURN(const NodePointer new_parent, get_node(context_.nodes, new_parent_id));
  std::vector<Permissions> permissions{parent->permissions, new_parent->permissions};
  const auto source_change = co_await begin_entry_change(context_.entries, request, *parent, name);
  const auto destination_change =
      co_await begin_entry_change(context_.entries, request, *new_parent, new_name);
  const DentryLocation source = make_location(*parent, name);
  const DentryLocation destination = make_location(*new_parent, new_name);
  // The kernel has looked the destination up. Repeating that for an absent name may need a server.
  const bool is_replacing = mode == proto::RenameOperation::REPLACE &&
                            (new_parent->last_absent_name != new_name ||
                             new_parent->last_lookup_thread_id != request->get_header().pid);
  const RemovalGuard::Removal removal{
      .location = destination,
      .source = source,
      .keeps_destination = mode != proto::RenameOperation::REPLACE,
      .may_remove_directory = is_replacing && !context_.locations.list_nodes_at(source).empty()};
  const std::optional<InodeId> expected_id = removals_.admit_removal(*request, removal);
  if (!expected_id) {
    co_await schedule_rename_restart(&context_.kernel, request);
    co_return co_await removals_.request_retry(request, removal);
  }
  CAPFS_CO_ASSIGN_OR_RETURN(const NodePointer moved, co_await find_renamed_directory(source));
  NodePointer exchanged;
  if (mode == proto::RenameOperation::EXCHANGE) {
    CAPFS_CO_ASSIGN_OR_RETURN(exchanged, co_await find_renamed_directory(destination));
  }
  for (const NodePointer& node : {moved, exchanged}) {
    if (node && parent->inode_id != new_parent->inode_id) permissions.push_back(node->permissions);
  }

  std::vector<InodeId> renamed_ids;
  for (const EntryName* entry : {&source.entry, &destination.entry}) {
    CAPFS_CO_ASSIGN_OR_RETURN(const EntryResult renamed,
                              co_await context_.client.look_up(entry->directory_id, entry->name));
    if (renamed.attributes) {
      renamed_ids.push_back(renamed.attributes->inode_id());
      CAPFS_CO_RETURN_IF_ERROR(co_await (S_ISDIR(renamed.attributes->mode())
                                             ? context_.spools.save_all_files()
                                             : context_.spools.save_file(renamed_ids.back())));
    }
    if (mode != proto::RenameOperation::EXCHANGE) break;
  }

  proto::RenameOperation operation;
  operation.set_source_parent_id(parent->inode_id);
  operation.set_source_name(std::move(name));
  operation.set_destination_parent_id(new_parent->inode_id);
  operation.set_destination_name(new_name);
  operation.set_mode(mode);
  operation.set_expected_destination_id(*expected_id);
  const CallerRights caller(context_.loop, context_.client, *request);
  HandlerTask change = caller.rename_entry(std::move(operation), std::move(permissions));
  if (is_replacing) change = run_unlink(new_parent, new_name, std::move(change));
  const Result<void> result = co_await change;
  if (has_error(result, ErrorCode::kBusy)) {
    co_await schedule_rename_restart(&context_.kernel, request);
    co_return co_await removals_.request_retry(request, removal);
  }
  CAPFS_CO_RETURN_IF_ERROR(result);
  // No revoke precedes this client's own change, and a directory can have further nodes.
  for (const InodeId inode_id : renamed_ids) {
    context_.entries.get_rename_barrier().observe_name_loss(inode_id, inode_id);
    context_.recorder.update_link_hints(inode_id);
  }
  observe_exclusive_lock(context_.entries, *request, *parent);
  observe_exclusive_lock(context_.entries, *request, *new_parent);
  if (moved) co_await context_.follower.announce_move(moved->inode_id, new_name);
  if (exchanged) co_await context_.follower.announce_move(exchanged->inode_id, source.entry.name);
  if (!request->reply(fuse_reply_err, 0)) co_return {};
  if (is_replacing) context_.locations.record_removal(destination, moved.get());
  if (moved) context_.locations.record_rename(*moved, destination);
  if (exchanged) context_.locations.record_rename(*exchanged, source);
  co_return {};
}

Task<Result<NodePointer>> EntryHandlers::find_renamed_directory(DentryLocation location) {
  const std::vector<NodePointer> nodes = context_.locations.list_nodes_at(location);
  if (nodes.empty()) co_return nullptr;
  CAPFS_CO_ASSIGN_OR_RETURN(
      const EntryResult result,
      co_await context_.client.look_up(location.entry.directory_id, location.entry.name));
  if (nodes.size() == 1 && result.attributes &&
      result.attributes->inode_id() == nodes.front()->inode_id) {
    co_return nodes.front();
  }
  // The name has been replaced, maybe after the kernel's lookup.
  for (const NodePointer& node : nodes) context_.locations.mark_uncertain(node->id);
  co_return nullptr;
}

void EntryHandlers::report_removed_inode(Request& request) {
  switch (request.get_header().opcode) {
    case FUSE_LOOKUP:
    case FUSE_CREATE:
    case FUSE_MKNOD:
    case FUSE_MKDIR:
    case FUSE_SYMLINK:
    case FUSE_LINK:
    case FUSE_UNLINK:
    case FUSE_RMDIR:
    case FUSE_RENAME:
    case FUSE_RENAME2:
    case FUSE_READDIR:
      return request.reply_status(ENOENT);
    default:
      return context_.nodes.request_retry(request);
  }
}

void EntryHandlers::forget_node(NodeId node_id, uint64_t lookup_count) {
  placeholders_.erase(node_id);
  const NodePointer node = context_.nodes.find_node(node_id);
  if (!node) return;
  context_.nodes.forget_node(*node, lookup_count);
  if (node->lookup_count > 0) return;
  const bool is_last_node = std::ranges::all_of(
      node->group->nodes, [](const Node* other) { return other->lookup_count == 0; });
  context_.entries.get_rename_barrier().forget_node(node_id, node->inode_id, is_last_node);
  context_.pages.forget_node(*node);
  context_.entries.forget_directory(node_id);
  context_.unlinks.forget_node(node_id);
  context_.locations.forget_node(node_id);
}

}  // namespace capfs::fuse
