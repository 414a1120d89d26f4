#pragma once

#include "base/ids.h"
#include "base/metrics.h"

namespace capfs::fuse {

// A call that fails because the daemon cannot correct its result. See journal/refused-calls.md.
enum class RefusedCall : uint8_t { kRead, kTruncation, kAppend, kRingTransfer };

// Counts the refusal, and logs its cause and remedy if that count is small or a power of two.
void record_refusal(Metrics& metrics, RefusedCall call, InodeId inode_id);

}  // namespace capfs::fuse
