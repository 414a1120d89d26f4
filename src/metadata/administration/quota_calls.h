#pragma once

// The administrator's side of protocol/quota.proto.

#include "metadata/administration/administrator.h"
#include "protocol/quota.h"

namespace capfs {

// Both return once the limits are logged. The shards count the existing files in the background.
Task<Result<void>> change_quota(Administrator* administrator, proto::SetQuotaRequest request);
Task<Result<void>> set_quota_limits(Administrator* administrator, InodeId directory_id,
                                    proto::QuotaLimits limits);

// Returns the current usage of all quotas, by ascending ID.
Task<Result<proto::QuotaReport>> fetch_quota_usage(Administrator* administrator);

// Waits until the existing files of the quota are counted, and returns its usage. Passes each
// earlier usage to `report_progress`. Fails with kTimeout if the count makes no progress for
// `stall_timeout`.
Task<Result<proto::QuotaUsage>> wait_for_quota_count(
    Administrator* administrator, QuotaId quota_id, Duration stall_timeout,
    std::function<void(const proto::QuotaUsage&)> report_progress = nullptr);

}  // namespace capfs
