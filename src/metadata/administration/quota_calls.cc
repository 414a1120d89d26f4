#include "metadata/administration/quota_calls.h"

namespace capfs {
namespace {

constexpr Duration kPollInterval = 50ms;
constexpr int kMaxIdleReportCount = 8;

}  // namespace

Task<Result<void>> change_quota(Administrator* administrator, proto::SetQuotaRequest request) {
  const ShardId shard_id = get_shard_id(request.directory_id());
  CAPFS_CO_RETURN_IF_ERROR(
      co_await administrator->call_shard<proto::ChangeQuotasResponse>(shard_id, request));
  co_return Result<void>();
}

Task<Result<void>> set_quota_limits(Administrator* administrator, InodeId directory_id,
                                    proto::QuotaLimits limits) {
  proto::SetQuotaRequest request;
  request.set_directory_id(directory_id);
  request.set_max_bytes(limits.max_bytes());
  request.set_max_file_count(limits.max_file_count());
  request.set_path(std::move(*limits.mutable_path()));
  return change_quota(administrator, std::move(request));
}

Task<Result<proto::QuotaReport>> fetch_quota_usage(Administrator* administrator) {
  return administrator->call_shard<proto::QuotaReport>(kRootShardId, proto::GetQuotaUsageRequest());
}

Task<Result<proto::QuotaUsage>> wait_for_quota_count(
    Administrator* administrator, QuotaId quota_id, Duration stall_timeout,
    std::function<void(const proto::QuotaUsage&)> report_progress) {
  EventLoop& loop = administrator->get_loop();
  TimePoint deadline = loop.get_time() + stall_timeout;
  proto::QuotaUsage previous;
  for (int idle_report_count = 0;;) {
    CAPFS_CO_ASSIGN_OR_RETURN(const auto report, co_await fetch_quota_usage(administrator));
    proto::QuotaUsage usage = find_quota_usage(report, quota_id);
    const bool is_unchanged = usage.file_count() == previous.file_count() &&
                              usage.pending_scan_count() == previous.pending_scan_count();
    // The shards are not read at one instant, so a report can miss a scan that passes from one to
    // another. That raises the file count, as do the creates of a busy directory.
    const bool is_idle = usage.pending_scan_count() == 0 && !report.is_partial();
    idle_report_count = is_idle ? idle_report_count + 1 : 0;
    if (idle_report_count >= (is_unchanged ? 2 : kMaxIdleReportCount)) co_return usage;
    if (!is_unchanged) deadline = loop.get_time() + stall_timeout;
    if (!is_idle && loop.get_time() >= deadline) {
      co_return make_error(ErrorCode::kTimeout,
                           "the quota is set, but the count of its files has not advanced for "
                           "timeout={}s; it continues once every shard is available",
                           stall_timeout / 1s);
    }
    if (report_progress) report_progress(usage);
    previous = std::move(usage);
    if (!is_idle) co_await sleep_for(loop, kPollInterval);
  }
}

}  // namespace capfs
