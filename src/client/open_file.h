#pragma once

#include "client/cached_inode.h"

namespace capfs {

// The state behind a FileHandle. It keeps the inode, and so its pin, in the table.
struct OpenFile {
  Result<void> check_for_lost_locks() const {
    if (!has_lost_lock) return {};
    return make_error(ErrorCode::kLostLock, "a lock on inode_id={} ended with its session",
                      inode->id);
  }
  // Also fails after a lost lock, which must stop the writes that it protected.
  Result<void> check_for_lost_writes() const {
    if (is_writable) CAPFS_RETURN_IF_ERROR(inode->check_loss_count(initial_loss_count));
    return check_for_lost_locks();
  }

  InodePointer inode;
  bool is_writable = false;
  uint64_t initial_loss_count = 0;
  bool has_lost_lock = false;
  bool is_closed = false;

  // The current sequential run of reads, and how far read-ahead has been started for it.
  uint64_t next_read_offset = 0;
  uint64_t sequential_bytes = 0;
  uint64_t read_ahead_offset = 0;
  uint64_t read_ahead_generation = 0;
};

}  // namespace capfs
