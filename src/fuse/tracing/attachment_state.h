#pragma once

// The memory that attachment_scanner.bpf.c shares with the daemon. It is both C and C++.

#include <linux/types.h>

enum : __u32 { kMaxAttachmentCount = 4096 };

// The bits of a scan's result. With any of them, it may have missed an attachment.
enum : __u32 {
  kChangedListFailure = 1,
  // The kernel has loaded a module after the program, or has no BTF for it.
  kUnknownTypeFailure = 2,
  kLimitFailure = 4,
};

// An open file of the mount that the kernel uses as the backing file of a loop device or of EROFS.
struct Attachment {
  __u64 handle;
  __u64 is_file_backed_mount;
};

struct AttachmentState {
  // The daemon sets these before a scan. `device_number` has the kernel's encoding.
  __u64 device_number;
  __u64 node_id;

  __u64 failures;
  __u64 attachment_count;
  struct Attachment attachments[kMaxAttachmentCount];  // NOLINT(modernize-avoid-c-arrays)
};
