#pragma once

// Limits that a shard enforces on a session, and that its client keeps to.

#include <cstddef>

#include "base/units.h"

namespace capfs {

inline constexpr size_t kMaxSessionPinCount = size_t{1} << 20;
// A request has at most this many LinkHints for one inode.
inline constexpr size_t kMaxLinkHintCount = 8;
// A leader accepts a cancellable change only within this time after it was sent. A killed caller
// waits longer than this, so its change cannot arrive after its exit.
inline constexpr Duration kMaxChangeDelay = 2500ms;

}  // namespace capfs
