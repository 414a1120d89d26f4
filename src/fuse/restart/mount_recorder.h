#pragma once

#include <functional>
#include <map>
#include <set>

#include "client/client.h"
#include "fuse/restart/restart_state.h"

namespace capfs::fuse {

// Keeps the daemon's descriptors in the RestartState. Each record is written before the reply that
// depends on it, and a possible loss is withdrawn only once it is excluded. Owned by the
// event loop.
class MountRecorder {
 public:
  MountRecorder(EventLoop& loop, Client& client, RestartState& state);

  // Call after the loop has stopped, before the client is destroyed.
  void cancel_tasks() { tasks_.cancel_all(); }
  uint64_t get_handle_base() const { return state_.get_handle_base(); }

  // Returns the descriptors of the previous daemon, with the losses that a crash has caused.
  std::vector<std::pair<FileHandle, HandleRecord>> take_inherited_handles();
  std::vector<std::pair<FileHandle, HandleRecord>> list_handles() const {
    return handles_.list_records();
  }
  // Empty after a crash.
  std::map<FileHandle, std::vector<LockOwner>> take_inherited_lock_owners();
  // Makes the records exact, and adds the owners of locks. Call it just before a drained exit.
  Result<void> record_final_state();

  void add_handle(FileHandle handle, HandleRecord record);
  void change_handle(FileHandle handle, const std::function<void(HandleRecord&)>& change);
  void remove_handle(FileHandle handle);
  // Call for each new data version of an open file, and for each loss of its writes.
  void record_version(InodeId inode_id);
  // Call after the client has accepted a write.
  void record_write(InodeId inode_id);
  // Call after any other operation that can leave the file with an intent and without the mark of
  // KernelCache::mark_synced(): an open, a page read for a writable mapping, or a change.
  void record_if_unsaved(InodeId inode_id);
  // Call after the client has granted a lock.
  void record_lock(FileHandle handle);
  // Call after a sync or an unlock. It also runs periodically, and so follows the write-back.
  void update_file(InodeId inode_id);
  void update_all_files();
  // Call after a rename of the file.
  void update_link_hints(InodeId inode_id);

  void record_listing(uint64_t handle, const ListingRecord& record);
  // Returns null unless the handle has had a READDIR.
  const ListingRecord* find_listing(uint64_t handle) const;
  void remove_listing(uint64_t handle);

  RestartState::AnnouncementRecords& get_announcements() { return announcements_; }

 private:
  void copy_handle_state(FileHandle handle, HandleRecord& record) const;
  void copy_link_hint(HandleRecord& record) const;
  void change_file_handles(InodeId inode_id,
                           const std::function<void(FileHandle, HandleRecord&)>& change);
  Task<> run_updates();

  EventLoop& loop_;
  Client& client_;
  RestartState& state_;
  RestartState::HandleRecords handles_{state_.handles};
  RestartState::UnsavedFileRecords unsaved_files_{state_.unsaved_files};
  RestartState::ListingRecords listings_{state_.listings};
  RestartState::AnnouncementRecords announcements_{state_.announcements};
  std::set<std::pair<InodeId, FileHandle>> file_handles_;
  // The files that have an UnsavedFileRecord, or a handle with `may_have_lock`.
  std::set<InodeId> polled_inode_ids_;
  Condition file_added_;
  TaskScope tasks_;
};

}  // namespace capfs::fuse
