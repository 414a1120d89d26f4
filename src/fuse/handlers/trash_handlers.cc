#include "fuse/handlers/trash_handlers.h"

#include "client/trash_manager.h"
#include "fuse/caller/process_key.h"
#include "fuse/handlers/caller_rights.h"
#include "protocol/trash.h"

namespace capfs::fuse {

HandlerTask TrashHandlers::run_command(Request* request, InodeId directory_id, uint64_t handle,
                                       TrashMessage message) {
  proto::TrashCommand command;
  if (message.size > message.data.size() ||
      !command.ParseFromArray(message.data.data(), static_cast<int>(message.size))) {
    co_return make_error(ErrorCode::kInvalidArgument, "the command of size={} does not parse",
                         message.size);
  }
  const uint32_t thread_id = request->get_header().pid;
  const CallerRights caller(context_.loop, context_.client, *request);
  const proto::Remover user = co_await caller.read_remover();
  // The handle of a killed caller may already be released.
  if (request->is_answered()) co_return {};
  TrashManager manager(context_.loop, context_.client, user, directory_id);
  proto::TrashCommandResult result;
  if (command.has_announced_name()) {
    announcements_.put_record(handle, {thread_id, request->get_header().uid, directory_id,
                                       RecordedName(command.announced_name())});
  } else if (command.has_restore()) {
    CAPFS_CO_ASSIGN_OR_RETURN(result, co_await manager.restore_entries(command.restore()));
  } else if (command.has_purge()) {
    CAPFS_CO_RETURN_IF_ERROR(co_await manager.expire_entries(command.purge()));
  } else {
    CAPFS_CO_ASSIGN_OR_RETURN(
        result, co_await manager.list_entries(command.list_after_name(), message.data.size()));
  }
  message.size = result.SerializeAsString().copy(message.data.data(), message.data.size());
  request->reply(fuse_reply_ioctl, 0, &message, sizeof(message));
  co_return {};
}

Task<bool> TrashHandlers::is_unlisted(uint32_t thread_id,
                                      const proto::RemoveOperation* operation) const {
  if (operation->is_directory()) co_return false;
  // The kernel has just resolved the name, so this is usually cached.
  const Result<EntryResult> entry =
      co_await context_.client.look_up(operation->parent_id(), operation->name());
  if (!entry || !entry->attributes) co_return false;
  const NodePointer file = context_.nodes.find_file_node(entry->attributes->inode_id());
  if (!file || !file->creator_thread_id) co_return false;
  const bool was_listed = std::ranges::any_of(
      context_.nodes.get_inode_nodes(operation->parent_id()),
      [&](const auto& parent) { return parent->last_listing_time >= file->creation_time; });
  if (was_listed) co_return false;
  if (file->creator_thread_id == thread_id) co_return true;
  co_return co_await run_offloaded(
      context_.loop, WorkKind::kCompute,
      std::bind_front(is_same_process, thread_id, *file->creator_thread_id));
}

Task<> TrashHandlers::apply_announcement(const Request* request,
                                         proto::RemoveOperation* operation) const {
  const fuse_in_header& header = request->get_header();
  const uint64_t process_key = co_await run_offloaded(
      context_.loop, WorkKind::kCompute, std::bind_front(read_process_key, header.pid));
  const bool has_bit = header.pid != 0 && co_await is_unlisted(header.pid, operation);
  operation->set_process_key(has_bit ? process_key | kUnlistedRemovalBit
                                     : process_key & ~kUnlistedRemovalBit);
  const auto is_match = [&](const AnnouncementRecord& announcement) {
    return announcement.thread_id == header.pid && announcement.uid == header.uid &&
           announcement.directory_id == operation->parent_id() &&
           announcement.name == RecordedName(operation->name());
  };
  if (!announcements_.has_record(is_match)) co_return;
  operation->set_trash_mode(proto::RemoveOperation::ALWAYS);
  const CallerRights caller(context_.loop, context_.client, *request);
  *operation->mutable_remover() = co_await caller.read_remover();
}

}  // namespace capfs::fuse
