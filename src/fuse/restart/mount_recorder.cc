#include "fuse/restart/mount_recorder.h"

#include <fcntl.h>

namespace capfs::fuse {
namespace {

// A crash within this time of a file's automatic write-back still fails its writable descriptors.
constexpr Duration kUpdateInterval = 100ms;

}  // namespace

MountRecorder::MountRecorder(EventLoop& loop, Client& client, RestartState* state)
    : loop_(loop), client_(client), state_(state), file_added_(loop) {
  if (state == nullptr) return;
  tables_.emplace(RestartState::HandleRecords(state->handles),
                  RestartState::UnsavedFileRecords(state->unsaved_files),
                  RestartState::ListingRecords(state->listings));
  client_.skip_handles(state->get_handle_base());
  tasks_.spawn(run_updates());
}

std::vector<std::pair<FileHandle, HandleRecord>> MountRecorder::take_inherited_handles() {
  std::vector<std::pair<FileHandle, HandleRecord>> handles = tables_->handles.list_records();
  for (auto& [handle, record] : handles) {
    const int access_mode = record.flags & O_ACCMODE;
    if (access_mode != O_RDONLY && tables_->unsaved_files.find_record(record.inode_id) != nullptr) {
      record.has_lost_writes = true;
    }
    if (access_mode == O_RDWR &&
        (state_->has_unlisted_lost_pages || state_->lost_page_nodes.may_contain(record.node_id))) {
      record.has_lost_writes = true;
    }
    add_handle(handle, record);
  }
  // Only now, because this daemon may crash too.
  for (const auto& [inode_id, record] : tables_->unsaved_files.list_records()) {
    tables_->unsaved_files.erase_record(inode_id);
  }
  state_->lost_page_nodes.take_nodes();
  state_->has_unlisted_lost_pages = false;
  return handles;
}

void MountRecorder::add_handle(FileHandle handle, HandleRecord record) {
  if (!tables_) return;
  copy_link_hint(record);
  tables_->handles.put_record(handle, record);
  file_handles_.emplace(record.inode_id, handle);
}

void MountRecorder::change_handle(FileHandle handle,
                                  const std::function<void(HandleRecord&)>& change) {
  const HandleRecord* old_record = tables_ ? tables_->handles.find_record(handle) : nullptr;
  if (old_record == nullptr) return;
  HandleRecord record = *old_record;
  change(record);
  if (record != *old_record) tables_->handles.put_record(handle, record);
}

void MountRecorder::change_file_handles(
    InodeId inode_id, const std::function<void(FileHandle, HandleRecord&)>& change) {
  for (auto entry = file_handles_.lower_bound({inode_id, 0});
       entry != file_handles_.end() && entry->first == inode_id; ++entry) {
    change_handle(entry->second, std::bind_front(change, entry->second));
  }
}

void MountRecorder::copy_link_hint(HandleRecord& record) const {
  const proto::LinkHint* hint = client_.find_link_hint(record.inode_id);
  if (hint == nullptr) return;
  record.hint_parent_id = hint->parent_id();
  record.hint_name = RecordedName(hint->name());
}

void MountRecorder::update_link_hints(InodeId inode_id) {
  change_file_handles(inode_id,
                      [this](FileHandle, HandleRecord& record) { copy_link_hint(record); });
}

void MountRecorder::remove_handle(FileHandle handle) {
  const HandleRecord* record = tables_ ? tables_->handles.find_record(handle) : nullptr;
  if (record == nullptr) return;
  file_handles_.erase({record->inode_id, handle});
  tables_->handles.erase_record(handle);
}

void MountRecorder::record_write(InodeId inode_id) {
  if (!tables_ || tables_->unsaved_files.find_record(inode_id) != nullptr) return;
  tables_->unsaved_files.put_record(inode_id, {});
  polled_inode_ids_.insert(inode_id);
  file_added_.notify_all();
}

void MountRecorder::record_lock(FileHandle handle) {
  change_handle(handle, [this](HandleRecord& record) {
    record.may_have_lock = true;
    polled_inode_ids_.insert(record.inode_id);
    file_added_.notify_all();
  });
}

void MountRecorder::update_file(InodeId inode_id) {
  if (!polled_inode_ids_.contains(inode_id)) return;
  const bool has_locks = client_.has_locks(inode_id);
  change_file_handles(inode_id, [&](FileHandle handle, HandleRecord& record) {
    // The end of a session drops the locks and the buffered writes, and the handle keeps failing.
    if (!has_locks && client_.check_locks(handle)) record.may_have_lock = false;
    if (has_error(client_.check_handle(handle), ErrorCode::kLostWrite)) {
      record.has_lost_writes = true;
    }
    if (record.is_image) record.image_version = client_.get_pinned_version(handle);
  });
  if (client_.has_unsaved_writes(inode_id)) return;
  tables_->unsaved_files.erase_record(inode_id);
  if (!has_locks) polled_inode_ids_.erase(inode_id);
}

void MountRecorder::update_all_files() {
  for (const InodeId inode_id : std::vector(polled_inode_ids_.begin(), polled_inode_ids_.end())) {
    update_file(inode_id);
  }
}

Task<> MountRecorder::run_updates() {
  while (true) {
    while (polled_inode_ids_.empty()) co_await file_added_.wait();
    co_await sleep_for(loop_, kUpdateInterval);
    update_all_files();
  }
}

void MountRecorder::record_listing(uint64_t handle, const ListingRecord& record) {
  if (tables_) tables_->listings.put_record(handle, record);
}

const ListingRecord* MountRecorder::find_listing(uint64_t handle) const {
  return tables_ ? tables_->listings.find_record(handle) : nullptr;
}

void MountRecorder::remove_listing(uint64_t handle) {
  if (tables_) tables_->listings.erase_record(handle);
}

}  // namespace capfs::fuse
