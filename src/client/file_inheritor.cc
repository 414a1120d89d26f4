#include "client/file_inheritor.h"

#include <spdlog/spdlog.h>

#include "client/write/write_once.h"
#include "protocol/inheritance.h"

namespace capfs {

Result<std::shared_ptr<OpenFile>> FileInheritor::restore_file(const RestoredHandle& restored) {
  // First, because the inode can create its session, which calls inherit_files().
  std::vector<Item>& items = items_[get_shard_id(restored.inode_id)];
  CAPFS_ASSIGN_OR_RETURN(const InodePointer inode, inodes_.get_inode(restored.inode_id));
  auto file = std::make_shared<OpenFile>(
      inode, restored.is_writable, inode->loss_count - (restored.has_lost_writes ? 1 : 0),
      inode->external_change_count - (restored.data_version ? 0 : 1));
  // The first report then shows whether the file has changed without a client. The versions of two
  // handles differ if the earlier client has crashed between their records.
  if (const uint64_t version = inode->attributes.data_version(); restored.data_version) {
    inode->attributes.set_data_version(version == 0 ? *restored.data_version
                                                    : std::min(version, *restored.data_version));
  }
  file->has_lost_lock = restored.has_lost_lock || !restored.lock_owners.empty();
  file->is_program = restored.is_program;
  if (restored.link_hint && inode->link_hints.empty()) inode->link_hints = {*restored.link_hint};
  ++inode->handle_count;
  if (restored.is_writable) ++inode->writable_handle_count;
  if (restored.is_program) ++inode->program_handle_count;
  if (restored.lock_owners.empty()) items.push_back({file, std::nullopt});
  for (const LockOwner& owner : restored.lock_owners) items.push_back({file, owner});
  return file;
}

Task<Result<void>> FileInheritor::inherit_files(Session* session,
                                                std::vector<proto::SessionHandle> predecessors) {
  const ShardId shard_id = session->get_shard();
  if (!items_.contains(shard_id)) co_return {};
  CAPFS_CO_RETURN_IF_ERROR(co_await session->wait_for_lease());
  std::vector<Item> items = std::move(items_.extract(shard_id).mapped());
  for (const proto::SessionHandle& predecessor : predecessors) {
    co_await inherit_items(session, predecessor, items);
    // Only the newest predecessor has passed locks. It may have died before it had all pins.
    for (Item& item : items) item.lock_owner.reset();
  }
  co_return {};
}

Task<> FileInheritor::inherit_items(Session* session, proto::SessionHandle predecessor,
                                    std::span<const Item> items) {
  // All requests are in one session, whose end then drops all the locks that they have moved.
  std::vector<Task<Result<proto::OperationReply>>> replies;
  for (size_t index = 0; index < items.size(); index += kMaxInheritedItems) {
    const std::span<const Item> batch =
        items.subspan(index, std::min<size_t>(kMaxInheritedItems, items.size() - index));
    proto::SessionRequest request;
    *request.mutable_inherit()->mutable_predecessor() = predecessor;
    for (const auto& [file, owner] : batch) {
      proto::InheritOperation::Item& item = *request.mutable_inherit()->add_items();
      item.set_inode_id(file->inode->id);
      item.set_is_running_program(file->is_program);
      // The close of a handle that has failed must not finish a write-once file.
      item.set_is_writable(file->is_writable && file->check_for_lost_writes());
      if (!owner) continue;
      item.mutable_lock_owner()->set_owner(owner->id);
      item.mutable_lock_owner()->set_is_flock(owner->is_flock);
    }
    replies.push_back(session->submit(std::move(request),
                                      std::bind_front(&FileInheritor::apply_reply, this, batch)));
  }
  std::optional<Error> error;
  for (Task<Result<proto::OperationReply>>& reply : replies) {
    if (const auto result = co_await reply; !result) error = result.error();
  }
  if (!error) co_return;
  spdlog::warn("cannot inherit the pins and locks of shard_id={}: {}", session->get_shard(),
               error->message);
  for (const Item& item : items) item.file->has_lost_lock |= item.lock_owner.has_value();
}

void FileInheritor::apply_reply(std::span<const Item> items, const proto::OperationReply& reply) {
  if (reply.error_code() != 0) return;
  for (const auto& [file, owner] : items) {
    file->inode->is_pinned = true;
    if (!owner) continue;
    file->has_lost_lock = false;
    locks_.add_owner(*file, *owner);
  }
  for (const proto::InodeReport& report : reply.inodes()) {
    const InodePointer inode = inodes_.find_inode(report.attributes().inode_id());
    if (!inode) continue;
    inode->write_once.creator_generation = inode->session.get_generation();
    // The file may have been closed meanwhile.
    announce_writer_close(inode);
  }
}

}  // namespace capfs
