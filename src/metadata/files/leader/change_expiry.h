#pragma once

#include "protocol/session.pb.h"

namespace capfs::files {

// Replaces the operation of `request` by a Refusal unless its earliest_send_time, if it has one,
// is at most kMaxChangeDelay before `now`. Clears that field.
void refuse_expired_change(const proto::LeaderTime& now, proto::SessionRequest& request);

}  // namespace capfs::files
