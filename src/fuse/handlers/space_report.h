#pragma once

#include <sys/statvfs.h>

#include "base/disk.h"
#include "protocol/quota.pb.h"

namespace capfs::fuse {

// Returns the reply to STATFS. For bytes and for files, it shows the quota with the least left. No
// more bytes are available than the cluster's `space` has.
struct statvfs describe_space(const DiskSpace& space, const proto::QuotaReport& report);

}  // namespace capfs::fuse
