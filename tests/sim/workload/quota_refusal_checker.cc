#include "sim/workload/quota_refusal_checker.h"

#include <algorithm>
#include <charconv>

#include "sim/checker/checker.h"

namespace capfs::sim {

void QuotaRefusalChecker::record_shares(ShardId shard_id, Duration time, const Shares& shares) {
  proto::QuotaReport report;
  *report.mutable_quotas() = shares;
  std::vector<Version>& versions = versions_[shard_id];
  if (versions.empty() ||
      versions.back().report.SerializeAsString() != report.SerializeAsString()) {
    versions.push_back({time, std::move(report)});
  }
}

Result<void> QuotaRefusalChecker::check_refusals(const History& history) const {
  constexpr std::string_view kQuotaPrefix = "quota_id=";
  for (const Operation& operation : history.operations) {
    if (!operation.error || operation.error->code != ErrorCode::kQuotaExceeded) continue;
    const std::string& message = operation.error->message;
    QuotaId quota_id = 0;
    const bool is_partial = message.ends_with("is_partial=true");
    const bool needs_file = !operation.is_write() && !operation.is_range_change() &&
                            operation.kind != OperationKind::kTruncate;
    if (!message.starts_with(kQuotaPrefix) ||
        std::from_chars(message.data() + kQuotaPrefix.size(), message.data() + message.size(),
                        quota_id)
                .ec != std::errc() ||
        !may_be_exhausted(quota_id, needs_file,
                          is_partial ? Duration::zero() : operation.start_time,
                          operation.end_time)) {
      return make_violation("an operation is refused by a quota that is not exhausted", operation);
    }
  }
  return {};
}

bool QuotaRefusalChecker::may_be_exhausted(QuotaId quota_id, bool needs_file, Duration begin,
                                           Duration end) const {
  QuotaAllowance usage;
  QuotaAllowance limits{UINT64_MAX, UINT64_MAX};
  for (const auto& [shard_id, versions] : versions_) {
    QuotaAllowance largest_share;
    for (size_t index = 0; index < versions.size() && versions[index].time <= end; ++index) {
      if (index + 1 < versions.size() && versions[index + 1].time < begin) continue;
      const proto::QuotaUsage share = find_quota_usage(versions[index].report, quota_id);
      largest_share.byte_count = std::max(largest_share.byte_count, share.used_bytes());
      largest_share.file_count = std::max(largest_share.file_count, share.file_count());
      if (const uint64_t limit = share.limits().max_bytes(); limit != 0) {
        limits.byte_count = std::min(limits.byte_count, limit);
      }
      if (const uint64_t limit = share.limits().max_file_count(); limit != 0) {
        limits.file_count = std::min(limits.file_count, limit);
      }
    }
    usage.byte_count += largest_share.byte_count;
    usage.file_count += largest_share.file_count;
  }
  return usage.byte_count >= limits.byte_count ||
         (needs_file && usage.file_count >= limits.file_count);
}

}  // namespace capfs::sim
