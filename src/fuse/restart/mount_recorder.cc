#include "fuse/restart/mount_recorder.h"

#include <fcntl.h>

#include <span>

namespace capfs::fuse {
namespace {

// A crash within this time of a file's automatic write-back still fails its writable descriptors.
constexpr Duration kUpdateInterval = 100ms;

}  // namespace

MountRecorder::MountRecorder(EventLoop& loop, Client& client, RestartState& state)
    : loop_(loop), client_(client), state_(state), file_added_(loop) {
  client_.skip_handles(state.get_handle_base());
  tasks_.spawn(run_updates());
}

std::vector<std::pair<FileHandle, HandleRecord>> MountRecorder::take_inherited_handles() {
  std::vector<std::pair<FileHandle, HandleRecord>> handles = handles_.list_records();
  std::set<InodeId> lost_page_inode_ids;
  for (const auto& [handle, record] : handles) {
    if ((record.flags & O_ACCMODE) == O_RDWR &&
        (state_.has_unlisted_lost_pages || state_.lost_page_nodes.may_contain(record.node_id))) {
      lost_page_inode_ids.insert(record.inode_id);
    }
  }
  for (auto& [handle, record] : handles) {
    if ((record.flags & O_ACCMODE) != O_RDONLY &&
        (unsaved_files_.find_record(record.inode_id) != nullptr ||
         lost_page_inode_ids.contains(record.inode_id))) {
      record.has_lost_writes = true;
    }
    add_handle(handle, record);
  }
  // Only now, because this daemon may crash too.
  const auto unsaved_files = unsaved_files_.list_records();
  if (!unsaved_files.empty() || state_.has_unlisted_lost_pages ||
      !state_.lost_page_nodes.is_empty()) {
    state_.client.has_unreported_loss = true;
  }
  for (const auto& [inode_id, record] : unsaved_files) unsaved_files_.erase_record(inode_id);
  state_.lost_page_nodes.take_nodes();
  state_.has_unlisted_lost_pages = false;
  return handles;
}

std::map<FileHandle, std::vector<LockOwner>> MountRecorder::take_inherited_lock_owners() {
  std::map<FileHandle, std::vector<LockOwner>> owners;
  if (state_.drained_generation + 1 != state_.generation) return owners;
  for (const auto& owner : std::span(state_.lock_owners).first(state_.lock_owner_count)) {
    owners[owner.handle].push_back({owner.owner_id, owner.is_flock});
  }
  return owners;
}

Result<void> MountRecorder::record_final_state() {
  update_all_files();
  size_t owner_count = 0;
  for (const auto& [inode_id, handle] : file_handles_) {
    const bool has_lost_lock = !client_.check_locks(handle);
    const std::vector<LockOwner> owners =
        has_lost_lock ? std::vector<LockOwner>() : client_.list_lock_owners(handle);
    if (owner_count + owners.size() > state_.lock_owners.size()) {
      return make_error(ErrorCode::kOverloaded, "the mount has more than {} owners of locks",
                        state_.lock_owners.size());
    }
    for (const LockOwner& owner : owners) {
      state_.lock_owners[owner_count++] = {handle, owner.id, owner.is_flock};
    }
    change_handle(handle, [&, file_handle = handle](HandleRecord& record) {
      record.may_have_lock = has_lost_lock || !owners.empty();
      copy_handle_state(file_handle, record);
      copy_link_hint(record);
    });
  }
  state_.lock_owner_count = owner_count;
  return {};
}

void MountRecorder::add_handle(FileHandle handle, HandleRecord record) {
  copy_link_hint(record);
  // The client does not have an inherited handle yet.
  if (const auto version = client_.get_pinned_version(handle)) record.image_version = version;
  handles_.put_record(handle, record);
  file_handles_.emplace(record.inode_id, handle);
  // A crash makes a new file incomplete before its first write.
  record_if_unsaved(record.inode_id);
}

void MountRecorder::change_handle(FileHandle handle,
                                  const std::function<void(HandleRecord&)>& change) {
  const HandleRecord* old_record = handles_.find_record(handle);
  if (old_record == nullptr) return;
  HandleRecord record = *old_record;
  change(record);
  if (record != *old_record) handles_.put_record(handle, record);
}

void MountRecorder::change_file_handles(
    InodeId inode_id, const std::function<void(FileHandle, HandleRecord&)>& change) {
  for (auto entry = file_handles_.lower_bound({inode_id, 0});
       entry != file_handles_.end() && entry->first == inode_id; ++entry) {
    change_handle(entry->second, std::bind_front(change, entry->second));
  }
}

void MountRecorder::copy_handle_state(FileHandle handle, HandleRecord& record) const {
  if (has_error(client_.check_handle(handle), ErrorCode::kLostWrite)) {
    record.has_lost_writes = true;
  }
}

void MountRecorder::record_version(InodeId inode_id) {
  change_file_handles(inode_id, [this](FileHandle handle, HandleRecord& record) {
    record.image_version = client_.get_pinned_version(handle);
    copy_handle_state(handle, record);
  });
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
  const HandleRecord* record = handles_.find_record(handle);
  if (record == nullptr) return;
  file_handles_.erase({record->inode_id, handle});
  handles_.erase_record(handle);
}

void MountRecorder::record_write(InodeId inode_id) {
  if (unsaved_files_.find_record(inode_id) != nullptr) return;
  unsaved_files_.put_record(inode_id, {});
  polled_inode_ids_.insert(inode_id);
  file_added_.notify_all();
}

void MountRecorder::record_if_unsaved(InodeId inode_id) {
  if (client_.has_unsaved_writes(inode_id)) record_write(inode_id);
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
    if (record.may_have_lock && client_.check_locks(handle) &&
        client_.list_lock_owners(handle).empty()) {
      record.may_have_lock = false;
    }
    copy_handle_state(handle, record);
  });
  if (client_.has_unsaved_writes(inode_id)) return;
  unsaved_files_.erase_record(inode_id);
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
  listings_.put_record(handle, record);
}

const ListingRecord* MountRecorder::find_listing(uint64_t handle) const {
  return listings_.find_record(handle);
}

void MountRecorder::remove_listing(uint64_t handle) { listings_.erase_record(handle); }

}  // namespace capfs::fuse
