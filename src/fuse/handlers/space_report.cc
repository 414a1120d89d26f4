#include "fuse/handlers/space_report.h"

#include <algorithm>

#include "protocol/limits.h"
#include "protocol/quota.h"

namespace capfs::fuse {

struct statvfs describe_space(const DiskSpace& space, const proto::QuotaReport& report) {
  constexpr uint64_t kBlockSize = 4 * kKiB;
  struct statvfs status{.f_bsize = kBlockSize,
                        .f_frsize = kBlockSize,
                        .f_blocks = space.total_bytes / kBlockSize,
                        .f_bfree = space.available_bytes / kBlockSize,
                        .f_namemax = kMaxNameLength};
  QuotaAllowance least{UINT64_MAX, UINT64_MAX};
  for (const proto::QuotaUsage& quota : report.quotas()) {
    const QuotaAllowance allowance = compute_allowance(quota);
    if (allowance.byte_count < least.byte_count) {
      least.byte_count = allowance.byte_count;
      // df hides a file system without blocks.
      status.f_blocks = std::max<uint64_t>(quota.limits().max_bytes() / kBlockSize, 1);
      status.f_bfree = allowance.byte_count / kBlockSize;
    }
    if (allowance.file_count < least.file_count) {
      least.file_count = allowance.file_count;
      status.f_files = quota.limits().max_file_count();
      status.f_ffree = status.f_favail = allowance.file_count;
    }
  }
  status.f_bavail = std::min(least.byte_count, space.available_bytes) / kBlockSize;
  return status;
}

}  // namespace capfs::fuse
