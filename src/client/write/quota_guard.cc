#include "client/write/quota_guard.h"

#include <algorithm>

#include "client/write/create_batcher.h"

namespace capfs {
namespace {

// Room for the quotas that were removed since their use.
constexpr size_t kMaxAllowanceCount = 2 * kMaxQuotaCount;
// Overwrites use the allowance up without raising the usage. This bounds the rate of their commits
// and queries near the limit.
constexpr uint64_t kMinByteAllowance = 256 * kKiB;

std::vector<QuotaId> list_quota_ids(const proto::QuotaReport& report) {
  std::vector<QuotaId> quota_ids;
  for (const proto::QuotaUsage& quota : report.quotas()) quota_ids.push_back(quota.quota_id());
  return quota_ids;
}

std::vector<QuotaId> exclude_quotas(std::vector<QuotaId> quota_ids,
                                    const std::vector<QuotaId>& excluded_ids) {
  std::erase_if(quota_ids,
                [&](QuotaId quota_id) { return std::ranges::count(excluded_ids, quota_id) > 0; });
  return quota_ids;
}

// Makes list_applicable_quotas() return `quota_ids`. Only this file reads them in a client.
void cache_quotas(const std::vector<QuotaId>& quota_ids, proto::Attributes& inode) {
  if (list_applicable_quotas(inode) == quota_ids) return;
  inode.clear_directory_quota();
  inode.mutable_inherited_quotas()->mutable_quota_ids()->Assign(quota_ids.begin(), quota_ids.end());
}

}  // namespace

QuotaGuard::QuotaGuard(EventLoop& loop, Flusher& flusher, Metrics& metrics)
    : loop_(loop),
      flusher_(flusher),
      refusal_count_(metrics.add_counter("capfs_client_quota_refusals_total",
                                         "Operations that failed with EDQUOT")) {}

Task<Result<void>> QuotaGuard::admit_write(InodePointer file, uint64_t byte_count) {
  // The application's write to the spool has already returned.
  if (file->write_once.untracked_writes) co_return Result<void>();
  const QuotaAllowance demand{.byte_count = byte_count};
  if (try_deduct_cached(*file, demand)) co_return Result<void>();
  // The shard counts only committed bytes. The write itself reports a failure that lasts.
  if (has_applicable_quotas(file->attributes) && !file->writes.dirty_data.empty()) {
    std::ignore = co_await flusher_.flush(file);
  }
  co_return co_await deduct_current(file, demand);
}

Task<Result<void>> QuotaGuard::admit_create(InodePointer parent) {
  const QuotaAllowance demand{.file_count = 1};
  if (try_deduct_cached(*parent, demand)) co_return Result<void>();
  co_await wait_for_batched_creates(parent);
  co_return co_await deduct_current(parent, demand);
}

Task<Result<void>> QuotaGuard::admit_rename(InodePointer source_parent,
                                            InodePointer destination_parent) {
  const QuotaAllowance demand{.file_count = 1};
  if (source_parent == destination_parent ||
      try_deduct_cached(*destination_parent, demand,
                        list_applicable_quotas(source_parent->attributes))) {
    co_return Result<void>();
  }
  const Result<proto::QuotaReport> source_report = co_await query_quotas(source_parent);
  if (!source_report) co_return Result<void>();
  co_return co_await deduct_current(destination_parent, demand, list_quota_ids(*source_report));
}

void QuotaGuard::handle_exhausted_quotas(ShardId shard_id, std::span<const QuotaId> quota_ids) {
  std::vector<QuotaId>& previous_ids = exhausted_ids_[shard_id];
  if (!std::ranges::includes(previous_ids, quota_ids)) exhaustion_time_ = loop_.get_time();
  previous_ids.assign(quota_ids.begin(), quota_ids.end());
  for (const QuotaId quota_id : quota_ids) allowances_.erase(quota_id);
}

bool QuotaGuard::try_deduct_cached(const CachedInode& inode, QuotaAllowance demand,
                                   const std::vector<QuotaId>& exempt_ids) {
  return !may_have_new_quota(inode) &&
         try_deduct(exclude_quotas(list_applicable_quotas(inode.attributes), exempt_ids), demand);
}

bool QuotaGuard::try_deduct(const std::vector<QuotaId>& quota_ids, QuotaAllowance demand) {
  const auto has_allowance = [&](QuotaId quota_id) {
    const auto position = allowances_.find(quota_id);
    return position != allowances_.end() && position->second.byte_count > 0 &&
           position->second.file_count >= demand.file_count;
  };
  if (!std::ranges::all_of(quota_ids, has_allowance)) return false;
  for (const QuotaId quota_id : quota_ids) {
    QuotaAllowance& allowance = allowances_[quota_id];
    allowance.byte_count -= std::min(allowance.byte_count, demand.byte_count);
    allowance.file_count -= std::min(allowance.file_count, demand.file_count);
  }
  return true;
}

Task<Result<void>> QuotaGuard::deduct_current(InodePointer inode, QuotaAllowance demand,
                                              std::vector<QuotaId> exempt_ids) {
  const Result<proto::QuotaReport> report = co_await query_quotas(inode);
  // The session has ended or the inode was deleted, which the operation reports if it matters.
  if (!report) co_return Result<void>();
  cache_quotas(list_quota_ids(*report), inode->attributes);
  inode->quota_report_time = loop_.get_time();
  if (allowances_.size() >= kMaxAllowanceCount) allowances_.clear();
  for (const proto::QuotaUsage& quota : report->quotas()) {
    QuotaAllowance& allowance = allowances_[quota.quota_id()] = compute_allowance(quota);
    if (allowance.byte_count > 0) {
      allowance.byte_count = std::max(allowance.byte_count, kMinByteAllowance);
    }
  }
  if (try_deduct(exclude_quotas(list_quota_ids(*report), exempt_ids), demand)) {
    co_return Result<void>();
  }
  refusal_count_.Increment();
  co_return make_error(ErrorCode::kQuotaExceeded, "a quota of inode_id={} is exhausted", inode->id);
}

Task<Result<proto::QuotaReport>> query_quotas(InodePointer inode, bool is_optional) {
  if (is_optional && !inode->session.has_lease()) {
    co_return make_error(ErrorCode::kUnavailable, "the shard of inode_id={} has no lease",
                         inode->id);
  }
  CAPFS_CO_RETURN_IF_ERROR(co_await inode->session.wait_for_lease());
  proto::CheckQuotasRequest request;
  request.set_inode_id(inode->id);
  co_return co_await inode->session.query<proto::QuotaReport>(std::move(request), is_optional);
}

}  // namespace capfs
