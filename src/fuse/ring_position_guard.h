#pragma once

#include <vector>

#include "fuse/mount_context.h"

namespace capfs::fuse {

// FUSE does not advance a direct_io descriptor's position after a transfer of io_uring, so the next
// one with the offset -1 would read or overwrite the same bytes. Owned by the event loop. See
// journal/refused-calls.md.
class RingPositionGuard {
 public:
  explicit RingPositionGuard(const MountContext& context) : context_(context) {}

  // Call for each direct READ or WRITE that has transferred bytes.
  void record_transfer(FileHandle handle, uint64_t offset, uint64_t size);
  bool needs_check(FileHandle handle, uint64_t offset, uint32_t thread_id) const;
  // Call if needs_check(). Fails with kNotSupported if it may be such a transfer.
  Task<Result<void>> check_transfer(InodeId inode_id, uint64_t offset, uint32_t thread_id) const;

 private:
  // The last adjacent requests of a handle. Any of them may have been the first of a transfer.
  struct RequestSequence {
    FileHandle handle = 0;
    uint64_t first_offset = 0;
    uint64_t last_offset = 0;
    uint64_t end_offset = 0;
  };

  static constexpr size_t kSlotCount = 4096;

  const MountContext& context_;
  // Indexed by the handle modulo kSlotCount.
  std::vector<RequestSequence> sequences_ = std::vector<RequestSequence>(kSlotCount);
};

}  // namespace capfs::fuse
