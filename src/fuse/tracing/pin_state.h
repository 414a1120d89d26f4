#pragma once

// The memory that pin_tracer.bpf.c shares with the daemon. It is both C and C++.

#include <linux/types.h>

enum : __u32 { kLostBlockSize = 1 << 20 };

// The bytes of a file from `index` * kLostBlockSize on.
struct FileBlock {
  __u64 node_id;
  __u64 index;
};

struct RemovedPage {
  __u64 node_id;
  __u64 page_index;
  // Its pins at the removal, without those of repaired reads.
  __s64 foreign_pin_count;
};

struct PinState {
  // The daemon sets these before it attaches a program. `device_number` has the kernel's encoding.
  __u64 device_number;
  __u64 page_size;

  // The sizes of the tables `repaired_reads` and `removed_pages`.
  __u64 repaired_read_count;
  __u64 removed_page_count;
  // Both only grow. The second counts the pages whose block could not be recorded.
  __u64 lost_page_count;
  __u64 overflow_count;

  // The rest is for the daemons and watchdogs. The last two values when losses were last taken.
  __u64 taken_page_count;
  __u64 taken_overflow_count;
  // A daemon has taken losses, and its client does not have them yet.
  __u64 has_unrecorded_losses;
  // A daemon has had the programs attached since they were last found unnecessary.
  __u64 is_in_use;
};
