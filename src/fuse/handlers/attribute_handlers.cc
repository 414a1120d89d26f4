#include "fuse/handlers/attribute_handlers.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "fuse/caller/caller_attributes.h"
#include "fuse/caller/refusal_log.h"
#include "fuse/handlers/caller_rights.h"
#include "fuse/handlers/read_admission.h"
#include "fuse/handlers/space_report.h"
#include "fuse/handlers/spool_handlers.h"
#include "fuse/handlers/truncation_origin.h"
#include "fuse/nodes/program_guard.h"
#include "protocol/file_time.h"
#include "protocol/limits.h"
#include "protocol/set_id_bits.h"

namespace capfs::fuse {
namespace {

constexpr int kNonSizeFields = FUSE_SET_ATTR_MODE | FUSE_SET_ATTR_UID | FUSE_SET_ATTR_GID |
                               FUSE_SET_ATTR_ATIME | FUSE_SET_ATTR_MTIME;
// Limits the wait of a lapsed lease's dirty pages for the reply to an interrupted truncation.
constexpr Duration kSentTruncationTimeout = 250ms;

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

// The attributes that the kernel was last told.
proto::Attributes describe_node(const Node& node) {
  proto::Attributes attributes;
  attributes.set_inode_id(node.inode_id);
  attributes.set_mode(node.permissions.mode);
  attributes.set_uid(node.permissions.uid);
  attributes.set_gid(node.permissions.gid);
  return attributes;
}

// Answers a SETATTR without fields for a file with set-ID bits. chown() sends it if it changes
// neither ID, and the kernel has not checked the owner. A write or an allocation sends it too, and
// its next request clears the bits for any caller.
Task<Result<AttributesResult>> clear_bits_as_owner(Client* client, const CallerRights* caller,
                                                   NodePointer node, bool clears_set_group_id) {
  proto::SetAttributesOperation operation;
  operation.set_inode_id(node->inode_id);
  operation.set_clears_set_id_bits(true);
  operation.set_clears_set_group_id(clears_set_group_id);
  // A passthrough write has no next request.
  if (node->is_spooled()) co_return co_await client->set_attributes(std::move(operation));
  Result<AttributesResult> result = co_await caller->set_attributes_as_owner(std::move(operation));
  if (!has_error(result, ErrorCode::kNotPermitted) || node->handles.writable_count == 0) {
    co_return result;
  }
  co_return co_await client->get_attributes(node->inode_id);
}

Task<Result<AttributesResult>> change_attributes(const MountContext* context,
                                                 const CallerRights* caller, NodePointer node,
                                                 struct stat values, int fields) {
  const uint32_t mode = node->permissions.mode;
  const bool changes_owner = (fields & (FUSE_SET_ATTR_UID | FUSE_SET_ATTR_GID)) != 0;
  bool clears_set_group_id = false;
  if ((fields == 0 || changes_owner) && !S_ISDIR(mode)) {
    const auto clearing = co_await caller->plan_privilege_clearing(
        describe_node(*node), /*keeps_set_id_bits=*/std::nullopt);
    clears_set_group_id = clearing && clearing->clears_set_group_id();
    if (fields == 0 && (clears_set_group_id || clear_set_id_bits(mode) != mode)) {
      co_return co_await clear_bits_as_owner(&context->client, caller, node, clears_set_group_id);
    }
  }
  const proto::FileTime now = make_file_time(context->loop.get_wall_time_ns());
  proto::SetAttributesOperation operation = make_operation(node->inode_id, values, fields, now);
  if (changes_owner && !S_ISDIR(mode)) {
    operation.set_clears_set_id_bits(true);
    operation.set_clears_set_group_id(clears_set_group_id);
  }
  constexpr int kTouchFields = FUSE_SET_ATTR_ATIME_NOW | FUSE_SET_ATTR_MTIME_NOW;
  operation.set_accepts_writer((fields & kTouchFields) == kTouchFields && !changes_owner &&
                               !operation.has_mode());
  co_return co_await caller->set_attributes(std::move(operation));
}

Task<bool> restart_truncation(const MountContext* context, Request* request, InodeId inode_id) {
  if (request->is_answered()) co_return false;
  if (!co_await context->kernel.schedule_truncation_restart(request->get_header().pid)) {
    if (!should_refuse_untraceable_calls()) co_return false;
    record_refusal(context->metrics, RefusedCall::kTruncation, inode_id);
  }
  request->reply_status(EINTR);
  co_return true;
}

Task<> clear_bits_after_truncation(Client* client, NodePointer node,
                                   proto::SetAttributesOperation operation) {
  ++node->group->running_set_id_clearing_count;
  const Result<AttributesResult> result = co_await client->set_attributes(std::move(operation));
  --node->group->running_set_id_clearing_count;
  if (!result) {
    spdlog::warn("cannot clear the set-ID bits of inode_id={}: {}", node->inode_id,
                 result.error().format());
  }
}

Task<Result<void>> wait_for_set_id_clearing(EventLoop* loop, NodePointer node) {
  constexpr Duration kPollInterval = 5ms;
  while (node->group->running_set_id_clearing_count > 0) {
    CAPFS_CO_RETURN_IF_ERROR(co_await check_not_cancelled());
    co_await sleep_for(*loop, kPollInterval);
  }
  co_return {};
}

}  // namespace

HandlerTask AttributeHandlers::synchronize_size(NodePointer node, bool has_handle,
                                                AttributesResult* file) {
  const uint64_t file_size = file->attributes.size();
  if (!context_.sizes.needs_synchronization(*node, file_size)) co_return {};
  const Result<RevokeDelay> result =
      co_await context_.sizes.synchronize_size(node, file_size, /*is_exact=*/has_handle);
  if (has_handle) CAPFS_CO_RETURN_IF_ERROR(result);
  file->cache_timeout = 0s;
  if (context_.client.get_cached_size(node->inode_id, kCache) == node->size_state.size) {
    CAPFS_CO_ASSIGN_OR_RETURN(*file, co_await context_.client.get_attributes(node->inode_id));
  }
  co_return {};
}

// A permission check uses the inode's values even if the kernel discards the reply, which each walk
// of the daemon can cause.
Task<> AttributeHandlers::install_permissions(NodePointer node) {
  while (true) {
    const Result<KernelAttributes> current = co_await context_.kernel.get_attributes(node->id);
    if (!current || current->permissions == node->permissions) break;
    co_await context_.kernel.install_attributes(node->id, {current->size, node->permissions},
                                                [] {});
  }
  node->has_unconfirmed_permissions = false;
}

Task<> AttributeHandlers::retry_after_timeout(Request* request) {
  co_await sleep_for(context_.loop, kUnknownCallerTimeout);
  context_.nodes.request_retry(*request);
}

Task<bool> AttributeHandlers::prepare_path_walk_wait(Request* request, TaskScope* timers) {
  const CallerKind kind = co_await classify_caller(&context_.loop, request);
  if (kind == CallerKind::kUnknown) timers->spawn(retry_after_timeout(request));
  co_return kind != CallerKind::kOther;
}

HandlerTask AttributeHandlers::get_attributes(Request* request, NodePointer node, bool has_handle) {
  const CacheableRequestScope scope(context_.nodes, *node);
  node->has_received_getattr = true;
  Result<AttributesResult> fetched = co_await get_caller_attributes(
      &context_.loop, &context_.client, node->inode_id, request->get_header().pid);
  if (fetched && context_.follower.has_old_parent(*node, fetched->attributes)) {
    TaskScope timers;
    if (co_await prepare_path_walk_wait(request, &timers)) {
      CAPFS_CO_RETURN_IF_ERROR(co_await context_.follower.update_parent(request, node));
    } else {
      context_.follower.start_following(node->inode_id);
    }
    fetched->cache_timeout = 0s;
  }
  // Only a regular file is kept while it is open. A removed working directory is not.
  if (has_error(fetched, ErrorCode::kStaleInode) && !node->is_regular_file()) {
    fetched = AttributesResult{describe_node(*node)};
  }
  CAPFS_CO_ASSIGN_OR_RETURN(AttributesResult result, std::move(fetched));
  node->set_permissions(get_permissions(result.attributes));
  if (node->has_unconfirmed_permissions && !node->is_regular_file()) {
    co_await install_permissions(node);
    result.cache_timeout = 0s;
  }
  if (context_.entries.is_fenced(node->id)) {
    co_await context_.entries.wait_for_fence(node->id, /*may_hold_lock=*/true);
    TaskScope timers;
    const bool may_hold_lock = !co_await prepare_path_walk_wait(request, &timers);
    co_await context_.entries.wait_for_fence(node->id, may_hold_lock);
    result.cache_timeout = 0s;
  }
  if (has_handle && !result.attributes.incomplete_ranges().empty()) {
    CAPFS_CO_RETURN_IF_ERROR(
        co_await admit_cached_read(&context_.loop, &result.attributes, request->get_header().pid));
    result.cache_timeout = 0s;
  }
  if (request->is_answered()) co_return {};
  if (node->is_regular_file()) {
    if (node->has_outdated_seal(result.attributes)) {
      co_await context_.pages.remove_seal(node);
      result.cache_timeout = 0s;
    }
    CAPFS_CO_RETURN_IF_ERROR(co_await synchronize_size(node, has_handle, &result));
    // A cached stat() would return the i_size of SizeSynchronizer::hide_end_of_file().
    if (!result.attributes.incomplete_ranges().empty()) result.cache_timeout = 0s;
    context_.sizes.prepare_attribute_reply(*node, result.attributes.size());
  }
  if (result.attributes.link_count() > 0 && context_.unlinks.check_node(node->id)) {
    context_.kernel.invalidate_attributes(node->id);
  }
  // Each cached read of an incomplete file must reach admit_cached_read().
  const bool is_cacheable =
      node->is_shared() && node->watchdog_slot && result.attributes.incomplete_ranges().empty() &&
      node->group->running_setattr_count == 0 && context_.entries.can_cache_attributes(node->id);
  const Duration timeout = is_cacheable ? result.cache_timeout : 0s;
  if (timeout > 0s) node->has_cached_attributes = true;
  context_.connection.run_reply(
      /*size=*/0, [request = std::move(*request), status = convert_to_stat(result.attributes),
                   timeout]() mutable {
        request.reply(fuse_reply_attr, &status, convert_to_seconds(timeout));
      });
  if (std::exchange(node->should_cache_entry, false)) {
    context_.entries.start_deferred_grants(node->inode_id);
  }
  co_return {};
}

HandlerTask AttributeHandlers::set_attributes(Request* request, NodePointer node,
                                              struct stat values, int fields, FileHandle handle) {
  const uint32_t thread_id = request->get_header().pid;
  const bool keeps_set_id_bits = (fields & FUSE_SET_ATTR_KILL_SUID) == 0;
  fields &= ~FUSE_SET_ATTR_KILL_SUID;
  SpoolTable::AdmissionPointer admission;
  if ((fields & FUSE_SET_ATTR_SIZE) != 0) {
    CAPFS_CO_ASSIGN_OR_RETURN(admission, co_await context_.spools.admit_truncation(node));
  }
  if (node->is_spooled()) {
    CAPFS_CO_RETURN_IF_ERROR(co_await change_spooled_attributes(&context_, request, node, values,
                                                                &fields, keeps_set_id_bits));
  }
  if (fields == FUSE_SET_ATTR_SIZE && handle != 0) {
    CAPFS_CO_ASSIGN_OR_RETURN(const bool is_admitted,
                              co_await admit_truncation(&context_, request, node, values.st_size));
    if (!is_admitted) co_return {};
  }
  const bool is_truncation = (fields & FUSE_SET_ATTR_SIZE) != 0;
  if (is_truncation) {
    CAPFS_CO_RETURN_IF_ERROR(co_await check_program_use(&context_.loop, request, node, O_TRUNC));
  }
  // A truncation sets the modification time by itself.
  if (is_truncation && (fields & FUSE_SET_ATTR_MTIME_NOW) != 0) fields &= ~FUSE_SET_ATTR_MTIME;
  // So does the write-back of earlier stores to a mapping.
  if (!is_truncation && (fields & FUSE_SET_ATTR_MTIME) != 0 && node->is_writable()) {
    co_await context_.pages.invalidate_pages(node);
  }

  // Another client can see the change before this operation resumes.
  context_.invalidator.invalidate_attributes(node->inode_id);
  ++node->group->running_setattr_count;
  ++node->running_change_count;
  Cancellation* cancellation = co_await get_cancellation();
  std::optional<TimePoint> reply_deadline;
  // A truncation that was sent will take effect, so its cancellation makes it succeed.
  const std::function<void()> interrupt = [&] {
    const TimePoint now = context_.loop.get_time();
    if (!reply_deadline) reply_deadline = now + kSentTruncationTimeout;
    cancellation->request_cancellation();
    if (!cancellation->has_pending_change()) request->reply_status(EINTR);
    if (now >= *reply_deadline) request->reply_status(EIO);
  };
  if (is_truncation) node->interrupt_truncation = &interrupt;
  std::list<PageRange>& split_pages = node->size_state.split_pages;
  auto split_page = split_pages.end();
  const absl::Cleanup cleanup = [&] {
    if (split_page != split_pages.end()) split_pages.erase(split_page);
    if (is_truncation) node->size_state.new_hole = {0, 0};
    --node->group->running_setattr_count;
    --node->running_change_count;
    if (node->interrupt_truncation == &interrupt) node->interrupt_truncation = nullptr;
  };
  // An earlier truncation must not clear the bits that this request sets.
  if (!is_truncation && (fields & FUSE_SET_ATTR_MODE) != 0) {
    CAPFS_CO_RETURN_IF_ERROR(co_await wait_for_set_id_clearing(&context_.loop, node));
  }
  AttributesResult result;
  const CallerRights caller(context_.loop, context_.client, *request);
  if (admission && !is_truncation && (fields & kNonSizeFields) == 0) {
    CAPFS_CO_ASSIGN_OR_RETURN(result, co_await context_.client.get_attributes(node->inode_id));
  } else if (!is_truncation || (fields & kNonSizeFields) != 0) {
    const auto change = changes_.begin_change(*request, node);
    CAPFS_CO_ASSIGN_OR_RETURN(result,
                              co_await change_attributes(&context_, &caller, node, values, fields));
  }
  std::optional<uint64_t> truncated_size;
  RevokeDelay delay;
  if (is_truncation) {
    auto clearing =
        co_await caller.plan_privilege_clearing(describe_node(*node), keeps_set_id_bits);
    if (clearing) CAPFS_CO_RETURN_IF_ERROR(co_await context_.client.set_attributes(*clearing));
    // This takes no access lock: its holder may be waiting for the node's dirty pages.
    truncated_size = values.st_size;
    delay = co_await context_.sizes.prepare_truncation(node);
    split_page = split_pages.insert(split_pages.end(), make_page_range(values.st_size, 1));
    if (!co_await context_.sizes.remove_split_page(
            node, values.st_size,
            std::bind_front(restart_truncation, &context_, request, node->inode_id))) {
      co_return {};
    }
    if (const auto old_size = context_.client.get_cached_size(node->inode_id, kExclusiveBits))
      node->size_state.new_hole = {*old_size, *truncated_size};
    CAPFS_CO_ASSIGN_OR_RETURN(
        result, co_await context_.client.truncate(node->inode_id, values.st_size, handle));
    // Another client may have added privileges since the kernel has read the attributes.
    clearing = co_await caller.plan_privilege_clearing(result.attributes, keeps_set_id_bits);
    if (clearing) {
      // The change can wait for a revoke, that for the dirty pages, and those for this request.
      co_await context_.pages.wait_unless_blocked(
          node, clear_bits_after_truncation(&context_.client, node, *std::move(clearing)));
      if (context_.client.get_cached_size(node->inode_id, kCache) &&
          !cancellation->is_requested()) {
        CAPFS_CO_ASSIGN_OR_RETURN(result, co_await context_.client.get_attributes(node->inode_id));
      }
    }
  }

  const auto send_reply = [&](uint64_t size) {
    node->permissions = get_permissions(result.attributes);
    result.attributes.set_size(size);
    const struct stat status = convert_to_stat(result.attributes);
    return request->reply(fuse_reply_attr, &status, 0.0);
  };
  if (node->is_regular_file()) {
    context_.recorder.record_if_unsaved(node->inode_id);
    co_return co_await context_.sizes.answer_setattr(node, thread_id, truncated_size, send_reply);
  }
  send_reply(result.attributes.size());
  co_return {};
}

HandlerTask AttributeHandlers::read_link(Request* request, NodePointer node) {
  CAPFS_CO_ASSIGN_OR_RETURN(const AttributesResult result,
                            co_await context_.client.get_attributes(node->inode_id));
  context_.client.record_use(node->inode_id);
  request->reply(fuse_reply_readlink, result.attributes.symlink_target().c_str());
  co_return {};
}

HandlerTask AttributeHandlers::get_space(Request* request, NodePointer node) {
  co_await images_.inspect_statfs(node, request->get_header().pid);
  CAPFS_CO_ASSIGN_OR_RETURN(const DiskSpace space, co_await context_.client.get_space());
  const Result<proto::QuotaReport> quotas =
      co_await context_.client.get_quotas(node->inode_id, /*is_optional=*/true);
  const struct statvfs status = describe_space(space, quotas.value_or(proto::QuotaReport()));
  request->reply(fuse_reply_statfs, &status);
  co_return {};
}

}  // namespace capfs::fuse
