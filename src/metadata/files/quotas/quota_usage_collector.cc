#include "metadata/files/quotas/quota_usage_collector.h"

#include "base/shard_placement.h"
#include "protocol/quota.h"

namespace capfs::files {
namespace {

constexpr Duration kRefreshInterval = 500ms;
// Bounds the load of the clients that wait for current sums.
constexpr Duration kMinCollectionInterval = 10ms;
constexpr Duration kShardCallTimeout = 1s;
// The root shard may wait for two collections.
constexpr Duration kRootCallTimeout = 3 * kShardCallTimeout;

proto::QuotaReport sum_reports(const std::map<ShardId, proto::QuotaReport>& reports) {
  proto::QuotaReport sums;
  std::map<QuotaId, proto::QuotaUsage> quotas;
  for (const auto& [shard_id, report] : reports) {
    if (report.is_partial()) sums.set_is_partial(true);
    for (const proto::QuotaUsage& share : report.quotas()) {
      proto::QuotaUsage& sum = quotas[share.quota_id()];
      sum.set_quota_id(share.quota_id());
      sum.set_used_bytes(sum.used_bytes() + share.used_bytes());
      sum.set_file_count(sum.file_count() + share.file_count());
      sum.set_pending_scan_count(sum.pending_scan_count() + share.pending_scan_count());
      if (share.has_limits()) *sum.mutable_limits() = share.limits();
    }
  }
  for (auto& [quota_id, quota] : quotas) *sums.add_quotas() = std::move(quota);
  return sums;
}

}  // namespace

QuotaUsageCollector::QuotaUsageCollector(ReplicaContext& context, const FileState& state,
                                         SessionLeader& leader)
    : context_(context),
      state_(state),
      leader_(leader),
      metrics_(context.get_metrics()),
      quota_added_(context.get_loop()),
      collection_ended_(context.get_loop()) {}

void QuotaUsageCollector::start_term() { term_tasks_.spawn(refresh_periodically()); }

void QuotaUsageCollector::end_term() {
  term_tasks_.cancel_all();
  is_collecting_ = false;
  sums_time_.reset();
  reports_.clear();
  publish_sums();
  collection_ended_.notify_all();
}

void QuotaUsageCollector::handle_command() {
  if (has_quotas()) quota_added_.notify_all();
}

Task<Result<proto::QuotaReport>> QuotaUsageCollector::read_own_usage() {
  CAPFS_CO_RETURN_IF_ERROR(co_await context_.confirm_leadership());
  proto::QuotaReport report;
  *report.mutable_quotas() = state_.get_namespace().get_totals().quotas();
  co_return report;
}

Task<Result<void>> QuotaUsageCollector::refresh_sums(bool accepts_recent_sums) {
  const bool is_recent =
      sums_time_ && context_.get_loop().get_time() < *sums_time_ + kRefreshInterval;
  const uint64_t required_count = accepts_recent_sums && is_recent ? 0 : started_count_ + 1;
  needs_current_sums_ |= !accepts_recent_sums;
  while (true) {
    CAPFS_CO_RETURN_IF_ERROR(leader_.check_leading());
    if (sums_time_ && finished_count_ >= required_count) co_return Result<void>();
    if (!std::exchange(is_collecting_, true)) term_tasks_.spawn(run_collection());
    co_await collection_ended_.wait();
  }
}

Task<> QuotaUsageCollector::refresh_periodically() {
  while (true) {
    // After the last quota's removal, one more collection clears the metrics.
    while (!has_quotas() && sums_.quotas().empty()) co_await quota_added_.wait();
    co_await sleep_for(context_.get_loop(), kRefreshInterval);
    std::ignore = co_await refresh_sums(/*accepts_recent_sums=*/true);
  }
}

Task<> QuotaUsageCollector::run_collection() {
  EventLoop& loop = context_.get_loop();
  const Duration delay = sums_time_ ? *sums_time_ + kMinCollectionInterval - loop.get_time() : 0s;
  co_await sleep_for(loop, std::max<Duration>(delay, 0s));
  const TimePoint start_time = loop.get_time();
  ++started_count_;
  const bool is_root = context_.get_shard_id() == kRootShardId;
  proto::GetQuotaUsageRequest request;
  request.set_is_for_one_shard(is_root);
  request.set_accepts_recent_sums(!std::exchange(needs_current_sums_, false));
  const ClusterConfig& config = context_.get_config();
  std::vector<Task<>> calls;
  for (ShardId shard_id = kRootShardId; shard_id < (is_root ? config.shard_count : 1); ++shard_id) {
    if (!is_shard_unformed(config, shard_id)) calls.push_back(fetch_report(shard_id, request));
  }
  co_await wait_for_all(loop, std::move(calls));
  sums_time_ = start_time;
  finished_count_ = started_count_;
  is_collecting_ = false;
  publish_sums();
  collection_ended_.notify_all();
}

Task<> QuotaUsageCollector::fetch_report(ShardId shard_id, proto::GetQuotaUsageRequest request) {
  std::optional<proto::QuotaReport> report;
  if (shard_id == context_.get_shard_id()) {
    if (Result<proto::QuotaReport> usage = co_await read_own_usage()) report = *std::move(usage);
  } else {
    ForwardingClient& shard = shards_.try_emplace(shard_id, context_, shard_id).first->second;
    const CallOptions options{.timeout =
                                  shard_id == kRootShardId ? kRootCallTimeout : kShardCallTimeout};
    auto reply = co_await shard.call_hedged<proto::QuotaReport>(request, options);
    if (reply) report = std::move(reply->body);
  }
  if (report) {
    reports_[shard_id] = *std::move(report);
  } else {
    reports_[shard_id].set_is_partial(true);
  }
}

void QuotaUsageCollector::publish_sums() {
  sums_ = sum_reports(reports_);
  std::vector<QuotaId> exhausted_ids;
  for (const proto::QuotaUsage& quota : sums_.quotas()) {
    if (compute_allowance(quota).is_exhausted()) exhausted_ids.push_back(quota.quota_id());
  }
  leader_.set_exhausted_quotas(std::move(exhausted_ids));
  if (context_.get_shard_id() == kRootShardId) metrics_.set_usage(sums_);
}

}  // namespace capfs::files
