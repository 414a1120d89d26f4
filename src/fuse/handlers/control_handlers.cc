#include "fuse/handlers/control_handlers.h"

#include <sys/syscall.h>
#include <unistd.h>

#include <cstring>
#include <sstream>

#include "fuse/caller/process_inspection.h"
#include "fuse/handlers/caller_rights.h"
#include "protocol/quota.pb.h"
#include "protocol/subscription.pb.h"
#include "protocol/trash.pb.h"
#include "protocol/write_once.h"

namespace capfs::fuse {
namespace {

constexpr size_t kMaxSnapshotCount = 64;

// sync(), a remount and an unmount also send SYNCFS. A hidden caller counts as one of syncfs(),
// which would otherwise fail for ever.
bool discards_sync_result(uint32_t thread_id) {
  constexpr int64_t kI386Syncfs = 344;
  const std::optional<SystemCall> call = read_system_call(thread_id, /*timeout=*/1s);
  return call && call->number != SYS_syncfs && call->raw_number != kI386Syncfs;
}

Task<bool> may_discard_sync_result(EventLoop* loop, const Request* request) {
  const uint32_t thread_id = request->get_header().pid;
  const bool is_discarded = co_await run_offloaded(
      *loop, WorkKind::kDisk, [thread_id] { return discards_sync_result(thread_id); });
  // A killed caller has got its answer already.
  co_return is_discarded || request->is_answered();
}

template <typename Message>
Message parse_message(const std::string& input) {
  Message message{};
  std::memcpy(&message, input.data(), std::min(input.size(), sizeof(message)));
  return message;
}

// Replies with `input` as `update` has changed it.
template <typename Message, typename Update>
Result<void> exchange_message(Request& request, const std::string& input, Update update) {
  auto message = parse_message<Message>(input);
  CAPFS_RETURN_IF_ERROR(update(message));
  request.reply(fuse_reply_ioctl, 0, &message, sizeof(message));
  return {};
}

// Returns nullopt if the command changes nothing by itself. One that does not parse fails later.
std::optional<uint64_t> find_write_token(const TrashMessage& message) {
  proto::TrashCommand command;
  const auto size = static_cast<int>(std::min<size_t>(message.size, message.data.size()));
  if (!command.ParseFromArray(message.data.data(), size)) return std::nullopt;
  if (!command.has_restore() && !command.has_purge()) return std::nullopt;
  return command.write_token();
}

}  // namespace

HandlerTask ControlHandlers::add_write_token(Request* request, NodePointer node,
                                             std::string value) {
  write_tokens_.add_token(
      {parse_message<uint64_t>(value), node->inode_id, request->get_header().uid});
  request->reply_status(EOPNOTSUPP);
  co_return {};
}

bool ControlHandlers::admit_change(Request& request, InodeId directory_id, uint64_t value) {
  if (write_tokens_.consume_token({value, directory_id, request.get_header().uid})) return true;
  request.reply_status(EROFS);
  return false;
}

HandlerTask ControlHandlers::set_placement(Request* request, InodeId directory_id,
                                           PlacementMessage message) const {
  const CallerRights caller(context_.loop, context_.client, *request);
  CAPFS_CO_RETURN_IF_ERROR(co_await caller.check_access(directory_id, W_OK | X_OK));
  message.name.back() = '\0';
  context_.client.set_placement_hint(directory_id, message.name.data(),
                                     get_shard_id(message.inode_id));
  request->reply(fuse_reply_ioctl, 0, nullptr, 0);
  co_return {};
}

HandlerTask ControlHandlers::run_command(Request* request, NodePointer node, FileHandle handle,
                                         unsigned command, std::string input) {
  if (command == kReadMetricsTextCommand) {
    co_return exchange_message<MetricsTextMessage>(
        *request, input, std::bind_front(&ControlHandlers::read_metrics_text, this));
  }
  if (command == kReadMetricValueCommand) {
    co_return exchange_message<MetricValueMessage>(
        *request, input, std::bind_front(&ControlHandlers::read_metric_value, this));
  }
  if (command == kVerifyCacheCommand || command == kClearCacheCommand) {
    co_return co_await run_cache_pass(request, command == kClearCacheCommand);
  }
  if (command == kGetPolicyCommand) co_return co_await get_policy(request, node->inode_id);
  if (command == kSetPolicyCommand) {
    const auto message = parse_message<PolicyChangeMessage>(input);
    if (!admit_change(*request, node->inode_id, message.write_token)) co_return {};
    co_return co_await set_policy(request, node->inode_id, message.policy);
  }
  if (command == kSubscribeCommand && !node->is_regular_file()) {
    co_return co_await subscribe(request, node->inode_id, handle,
                                 parse_message<SubscribeMessage>(input));
  }
  if (command == kFlushUnsealedCommand && !node->is_regular_file()) {
    co_return co_await flush_unsealed_file(request, node->inode_id,
                                           parse_message<EntryNameMessage>(input));
  }
  if (command == kTrashCommand && !node->is_regular_file()) {
    const auto message = parse_message<TrashMessage>(input);
    const std::optional<uint64_t> token = find_write_token(message);
    if (token && !admit_change(*request, node->inode_id, *token)) co_return {};
    co_return co_await trash_.run_command(request, node->inode_id, handle, message);
  }
  if (command == kSetPlacementCommand) {
    co_return co_await set_placement(request, node->inode_id,
                                     parse_message<PlacementMessage>(input));
  }
  if (command == kGetQuotasCommand) co_return co_await get_quotas(request, node->inode_id);
  if (command == kGetDataVersionCommand) co_return co_await get_data_version(request, node, handle);
  if (command == kFlushCommand && node->is_regular_file()) {
    CAPFS_CO_RETURN_IF_ERROR(co_await flush_file(request, node, handle));
    request->reply(fuse_reply_ioctl, 0, nullptr, 0);
    co_return {};
  }
  if (command != kRecoverCommand) {
    request->reply_status(ENOTTY);
  } else if (!node->is_regular_file() || !handles_.is_writable(handle)) {
    request->reply_status(EBADF);
  } else {
    co_return co_await recover_file(request, node->inode_id, std::move(input));
  }
  co_return {};
}

HandlerTask ControlHandlers::flush_unsealed_file(Request* request, InodeId directory_id,
                                                 EntryNameMessage message) const {
  message.name.back() = '\0';
  const CallerRights caller(context_.loop, context_.client, *request);
  CAPFS_CO_RETURN_IF_ERROR(co_await caller.check_access(directory_id, X_OK));
  const Result<EntryResult> entry =
      co_await context_.client.look_up(directory_id, message.name.data());
  bool is_flushed = false;
  if (entry && entry->attributes && S_ISREG(entry->attributes->mode())) {
    CAPFS_CO_RETURN_IF_ERROR(co_await caller.check_access(*entry->attributes, R_OK));
    CAPFS_CO_ASSIGN_OR_RETURN(
        is_flushed, co_await context_.client.flush_unsealed_file(entry->attributes->inode_id()));
  }
  request->reply(fuse_reply_ioctl, is_flushed ? 1 : 0, nullptr, 0);
  co_return {};
}

HandlerTask ControlHandlers::flush_file(Request* request, NodePointer node,
                                        FileHandle handle) const {
  // fsync() would write this node's own dirty pages back first.
  if (node->is_writable()) co_await context_.pages.invalidate_pages(node);
  co_return co_await handles_.sync_file(request, node, handle);
}

HandlerTask ControlHandlers::get_data_version(Request* request, NodePointer node,
                                              FileHandle handle) const {
  // Only another mount's open waits for the writer of a write-once file.
  AttributesResult current;
  const auto has_write_once_writer = [&] {
    return is_write_once(current.attributes) && !is_sealed(current.attributes) &&
           std::ranges::any_of(
               context_.nodes.get_inode_nodes(node->inode_id),
               [](const NodePointer& other) { return other->handles.writable_count > 0; });
  };
  if (node->is_regular_file()) {
    CAPFS_CO_ASSIGN_OR_RETURN(current, co_await context_.client.get_attributes(node->inode_id));
  }
  if (!has_write_once_writer()) {
    CAPFS_CO_RETURN_IF_ERROR(co_await (node->is_regular_file()
                                           ? flush_file(request, node, handle)
                                           : context_.client.sync_directory(node->inode_id)));
    CAPFS_CO_ASSIGN_OR_RETURN(current, co_await context_.client.get_attributes(node->inode_id));
  }
  // A mapping of a spool file outlasts its handle.
  const bool is_unfinished = has_write_once_writer() || current.attributes.has_untracked_writes();
  const uint64_t data_version = current.attributes.data_version();
  request->reply(fuse_reply_ioctl, is_unfinished ? 1 : 0, &data_version, sizeof(data_version));
  co_return {};
}

HandlerTask ControlHandlers::get_quotas(Request* request, InodeId inode_id) const {
  CAPFS_CO_ASSIGN_OR_RETURN(proto::QuotaReport report,
                            co_await context_.client.get_quotas(inode_id));
  QuotasMessage message{};
  while (report.ByteSizeLong() > message.data.size()) report.mutable_quotas()->DeleteSubrange(0, 1);
  message.size = report.SerializeAsString().copy(message.data.data(), message.data.size());
  request->reply(fuse_reply_ioctl, 0, &message, sizeof(message));
  co_return {};
}

HandlerTask ControlHandlers::recover_file(Request* request, InodeId inode_id,
                                          std::string input) const {
  auto message = parse_message<RecoverMessage>(input);
  const RecoveryRequest recovery{inode_id, message.requires_synced_size != 0};
  CAPFS_CO_ASSIGN_OR_RETURN(const RecoveryResult result,
                            co_await context_.client.recover(recovery));
  message.is_refused = result.is_refused ? 1 : 0;
  message.saved_size = result.saved_size;
  message.is_removed = result.is_removed ? 1 : 0;
  message.lost_range_count = 0;
  for (const proto::ByteRange& range : result.lost_ranges.serialize()) {
    message.lost_ranges.at(message.lost_range_count++) = {range.begin(), range.end()};
  }
  request->reply(fuse_reply_ioctl, 0, &message, sizeof(message));
  co_return {};
}

HandlerTask ControlHandlers::get_policy(Request* request, InodeId inode_id) const {
  CAPFS_CO_ASSIGN_OR_RETURN(const proto::DirectoryPolicy policy,
                            co_await context_.client.read_policy(inode_id));
  const PolicyMessage message{.is_write_once = policy.is_write_once() ? 1U : 0U,
                              .trash_retention_seconds = policy.trash_retention_seconds()};
  request->reply(fuse_reply_ioctl, 0, &message, sizeof(message));
  co_return {};
}

HandlerTask ControlHandlers::set_policy(Request* request, InodeId inode_id,
                                        PolicyMessage message) const {
  proto::SetAttributesOperation operation;
  operation.set_inode_id(inode_id);
  if (message.is_write_once != kUnchangedPolicy) {
    operation.set_is_write_once(message.is_write_once != 0);
  }
  if (message.trash_retention_seconds != kUnchangedPolicy) {
    operation.set_trash_retention_seconds(message.trash_retention_seconds);
  }
  const CallerRights caller(context_.loop, context_.client, *request);
  CAPFS_CO_RETURN_IF_ERROR(co_await caller.set_attributes_as_owner(std::move(operation)));
  request->reply(fuse_reply_ioctl, 0, nullptr, 0);
  co_return {};
}

HandlerTask ControlHandlers::subscribe(Request* request, InodeId directory_id, uint64_t handle,
                                       SubscribeMessage message) {
  if (!subscriptions_.contains(handle)) {
    const CallerRights caller(context_.loop, context_.client, *request);
    const proto::Remover user = co_await caller.read_remover();
    const proto::Subscriber subscriber = co_await caller.read_subscriber();
    const std::string name(message.name.begin(), std::ranges::find(message.name, '\0'));
    InodeId inode_id = directory_id;
    if (!name.empty()) {
      CAPFS_CO_RETURN_IF_ERROR(co_await caller.check_access(directory_id, X_OK));
      CAPFS_CO_ASSIGN_OR_RETURN(const EntryResult entry,
                                co_await context_.client.look_up(directory_id, name));
      if (!entry.attributes || !S_ISREG(entry.attributes->mode()))
        co_return make_error(ErrorCode::kNotFound, "inode_id={} has no such file", directory_id);
      inode_id = entry.attributes->inode_id();
    }
    // The handle of a killed caller may already be released.
    if (request->is_answered()) co_return {};
    CAPFS_CO_ASSIGN_OR_RETURN(
        auto subscription, context_.client.subscribe(inode_id, name.empty(),
                                                     user.is_privileged() ? nullptr : &subscriber));
    subscriptions_.emplace(handle, std::move(subscription));
  }
  request->reply(fuse_reply_ioctl, 0, nullptr, 0);
  co_return {};
}

HandlerTask ControlHandlers::sync_file_system(Request* request, NodePointer /*node*/) {
  const Result<void> spool_result = co_await context_.spools.save_all_files();
  // The kernel only starts the write-back of dirty mapped pages.
  for (const InodeId inode_id : context_.client.list_mapped_inodes()) {
    for (const NodePointer& node : context_.nodes.get_inode_nodes(inode_id)) {
      if (node->is_writable()) co_await context_.pages.invalidate_pages(node);
    }
  }
  CAPFS_CO_RETURN_IF_ERROR(co_await context_.pinned_pages.prepare_sync(std::nullopt));
  CAPFS_CO_RETURN_IF_ERROR(co_await context_.client.sync_all(
      std::bind_front(may_discard_sync_result, &context_.loop, request)));
  context_.recorder.update_all_files();
  co_return spool_result;
}

HandlerTask ControlHandlers::run_cache_pass(Request* request, bool should_clear) const {
  if (const uint32_t uid = request->get_header().uid; uid != 0 && uid != geteuid()) {
    co_return make_error(ErrorCode::kNotPermitted, "uid={} does not own the mount", uid);
  }
  Cache& cache = context_.client.get_cache();
  CachePassResult result;
  if (should_clear) {
    CAPFS_CO_ASSIGN_OR_RETURN(result, co_await cache.clear_entries());
  } else {
    result = co_await cache.verify_entries();
  }
  request->reply(fuse_reply_ioctl, 0, &result, sizeof(result));
  co_return {};
}

Result<void> ControlHandlers::read_metrics_text(MetricsTextMessage& message) {
  if (message.snapshot_id == 0) {
    if (snapshots_.size() == kMaxSnapshotCount) snapshots_.erase(snapshots_.begin());
    message.snapshot_id = ++last_snapshot_id_;
    snapshots_.emplace(message.snapshot_id, context_.metrics.format_text());
  }
  const auto snapshot = snapshots_.find(message.snapshot_id);
  if (snapshot == snapshots_.end() || message.offset > snapshot->second.size()) {
    return make_error(ErrorCode::kInvalidArgument, "no metrics text at snapshot_id={} offset={}",
                      message.snapshot_id, message.offset);
  }
  message.total_size = snapshot->second.size();
  const size_t size =
      snapshot->second.copy(message.data.data(), message.data.size(), message.offset);
  if (message.offset + size == message.total_size) snapshots_.erase(snapshot);
  return {};
}

Result<void> ControlHandlers::read_metric_value(MetricValueMessage& message) const {
  if (message.query_size > message.query.size()) {
    return make_error(ErrorCode::kInvalidArgument, "query_size={} exceeds {}", message.query_size,
                      message.query.size());
  }
  std::istringstream query(std::string(message.query.data(), message.query_size));
  std::string name;
  std::getline(query, name, '\0');
  Metrics::Labels labels;
  for (std::string label; std::getline(query, label, '\0');)
    std::getline(query, labels[label], '\0');
  message.value = context_.metrics.get_value(name, labels);
  return {};
}

}  // namespace capfs::fuse
