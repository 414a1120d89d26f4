#pragma once

#include <map>
#include <span>

#include "client/write/flusher.h"
#include "protocol/quota.h"

namespace capfs {

// Refuses operations with kQuotaExceeded before they have an effect. For each quota it keeps the
// allowance of the shard's last answer, less the admitted operations. It asks again when that is
// used up or a renewal reports the quota as exhausted, so only a current answer causes a refusal.
// See docs/protocol/quotas.md.
class QuotaGuard {
 public:
  QuotaGuard(EventLoop& loop, Flusher& flusher, Metrics& metrics);

  // If this is false, the caller need not call an admit_ method.
  bool may_limit(const CachedInode& inode) const {
    return has_applicable_quotas(inode.attributes) || may_have_new_quota(inode);
  }
  Task<Result<void>> admit_write(InodePointer file, uint64_t byte_count);
  Task<Result<void>> admit_create(InodePointer parent);
  // Considers only the quotas of `destination_parent` that `source_parent` does not have.
  Task<Result<void>> admit_rename(InodePointer source_parent, InodePointer destination_parent);
  void handle_exhausted_quotas(ShardId shard_id, std::span<const QuotaId> quota_ids);

 private:
  // The quotas of an inode change without a revoke, which matters once one is exhausted.
  bool may_have_new_quota(const CachedInode& inode) const {
    return inode.quota_report_time < exhaustion_time_;
  }
  bool try_deduct_cached(const CachedInode& inode, QuotaAllowance demand,
                         const std::vector<QuotaId>& exempt_ids = {});
  // Deducts `demand` from all of `quota_ids`, if each has some allowance left. The limit of files
  // is irrelevant unless `demand` has one.
  bool try_deduct(const std::vector<QuotaId>& quota_ids, QuotaAllowance demand);
  // Asks the shard for the quotas of `inode`, and applies all but `exempt_ids`.
  Task<Result<void>> deduct_current(InodePointer inode, QuotaAllowance demand,
                                    std::vector<QuotaId> exempt_ids = {});

  EventLoop& loop_;
  Flusher& flusher_;
  Counter& refusal_count_;
  std::map<QuotaId, QuotaAllowance> allowances_;
  std::map<ShardId, std::vector<QuotaId>> exhausted_ids_;  // As in the last renewal.
  TimePoint exhaustion_time_ = TimePoint::min();           // When a renewal has last added one.
};

// Returns the quotas that apply to `inode`, the outermost first. If the query `is_optional`, it
// fails instead of waiting for a leader.
Task<Result<proto::QuotaReport>> query_quotas(InodePointer inode, bool is_optional = false);

}  // namespace capfs
