#pragma once

#include "base/units.h"

namespace capfs {

// A data server deletes garbage only for this long after it has sent a query to which the root
// shard answered that collection is not paused. `collection pause` waits that long.
inline constexpr Duration kCollectionLeaseDuration = 2s;

}  // namespace capfs
