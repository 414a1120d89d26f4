#pragma once

#include "protocol/session.pb.h"

namespace capfs::files {

// The owner of the files that root creates under root squash: "nobody".
inline constexpr uint32_t kSquashedId = 65534;

// Marks the write `request`, so that check_permissions() treats it as one of a user who may be
// anybody but root, and replaces the user and group 0 of a new inode by kSquashedId.
void apply_root_squash(proto::SessionRequest& request);

}  // namespace capfs::files
