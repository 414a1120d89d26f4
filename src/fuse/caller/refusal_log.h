#pragma once

#include "base/ids.h"
#include "base/metrics.h"

namespace capfs::fuse {

// A call that fails because the daemon cannot correct its result. See journal/refused-calls.md.
enum class RefusedCall : uint8_t {
  kRead,
  kTruncation,
  kAppend,
  kRingTransfer,
  kAmbiguousTruncation,
  kUnknownRingTransfer,
  kMappedBuffer
};

// Counts the refusal, and logs its cause and remedy if that count is small or a power of two.
void record_refusal(Metrics& metrics, RefusedCall call, InodeId inode_id);

// False without CAP_SYS_PTRACE: the calls of all jobs could then be refused.
bool should_refuse_untraceable_calls();

}  // namespace capfs::fuse
