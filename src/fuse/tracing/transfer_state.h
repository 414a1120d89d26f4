#pragma once

// The memory that transfer_tracer.bpf.c shares with the daemon. It is both C and C++.

#include <linux/types.h>

// The origin of one direct READ or WRITE.
struct TransferContext {
  // The sum of hash_pinned_part() over the parts of a READ's buffer that the kernel has pinned in
  // shared mappings of capfs files or in removed pages, or 0 without such a part.
  __u64 mapped_buffer_hash;
  // The same for hash_pinned_inode(), or 0 if such a part has already been removed from its file.
  __u64 mapped_inode_hash;
  // The offset at which the call of such a READ has started.
  __u64 call_offset;
  // A READ has the maximum page count, so its call may send another one.
  bool may_continue;
  bool is_append;
  // It is from AIO, io_uring or a loop device.
  bool is_asynchronous;
  // Its io_uring entry has the offset -1.
  bool uses_ring_position;
  // An earlier attempt of its io_uring entry has transferred bytes.
  bool is_ring_repetition;
};

struct TransferSlot {
  // The request's number, or make_thread_key() before Linux 6.18. It is 0 during an update.
  __u64 key;
  struct TransferContext context;
};

enum : __u32 { kTransferSlotCount = 16384 };

struct TransferState {
  // The daemon sets these before it attaches a program. `device_number` has the kernel's encoding.
  __u64 device_number;
  __u64 page_size;
  __u64 ring_position_flag;

  struct TransferSlot transfers[kTransferSlotCount];  // NOLINT(modernize-avoid-c-arrays)
};

// Request numbers are even.
static inline __u64 make_thread_key(__u64 thread_id) { return (2 * thread_id) + 1; }
static inline __u64 get_slot_index(__u64 key) { return (key / 2) % kTransferSlotCount; }

static inline __u64 extend_hash(__u64 hash, __u64 value) {
  const __u64 product = (hash ^ value) * 0x9E3779B97F4A7C15ULL;
  return product ^ (product >> 32);
}

// For `size` bytes within one page.
static inline __u64 hash_pinned_part(__u64 file_offset, __u64 reply_offset, __u64 size) {
  return extend_hash(extend_hash(extend_hash(0, size), file_offset), reply_offset);
}

// overlayfs may change the high bits of an inode number.
static inline __u64 hash_pinned_inode(__u32 inode_number, __u64 reply_offset) {
  return extend_hash(extend_hash(0, inode_number), reply_offset);
}
