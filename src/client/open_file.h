#pragma once

#include "client/cached_inode.h"
#include "client/read/read_ahead_planner.h"

namespace capfs {

struct ImagePrefetchState;

// The state behind a FileHandle. It keeps the inode, and so its pin, in the table.
struct OpenFile {
  Result<void> check_for_lost_locks() const {
    if (!has_lost_lock) return {};
    return make_error(ErrorCode::kLostLock, "a lock on inode_id={} ended with its session",
                      inode->id);
  }
  Result<void> check_version() const {
    if (!is_version_pinned || inode->external_change_count == initial_change_count) return {};
    return make_error(ErrorCode::kIoError,
                      "another client has changed the mounted image with inode_id={}", inode->id);
  }
  // Also fails after a lost lock, which must stop the writes that it protected, and for an outdated
  // version.
  Result<void> check_for_lost_writes() const {
    if (is_writable) CAPFS_RETURN_IF_ERROR(inode->check_loss_count(initial_loss_count));
    CAPFS_RETURN_IF_ERROR(check_version());
    return check_for_lost_locks();
  }

  InodePointer inode;
  bool is_writable = false;
  uint64_t initial_loss_count = 0;
  uint64_t initial_change_count = 0;
  bool is_version_pinned = false;
  bool has_lost_lock = false;
  bool is_closed = false;
  bool is_program = false;
  ReadAheadPlanner read_ahead;
  std::shared_ptr<ImagePrefetchState> image_prefetch;  // Null unless it is a mounted image.
  std::shared_ptr<WaitingOpen> waiting_open;           // Null unless the open has waited.
};

}  // namespace capfs
