#pragma once

#include "base/units.h"

namespace capfs {

// A replica that does not lead holds a renewal for this long, in case it wins an election.
inline constexpr Duration kRenewalHoldDuration = 400ms;

}  // namespace capfs
