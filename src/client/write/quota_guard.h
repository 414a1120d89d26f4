#pragma once

#include <deque>
#include <map>
#include <span>
#include <vector>

#include "client/write/file_writer.h"
#include "protocol/quota.h"

namespace capfs {

// Refuses operations with kQuotaExceeded before they have an effect. For each quota it keeps the
// allowance of the shard's last answer, less the uncommitted and the later operations. It asks
// again when that is used up or a renewal reports the quota as exhausted, so only a current answer
// causes a refusal. See docs/protocol/quotas.md.
class QuotaGuard {
 public:
  QuotaGuard(EventLoop& loop, InodeTable& inodes, Flusher& flusher, const FileWriter& writer,
             Metrics& metrics);

  // If this is false, the caller need not call an admit_ method.
  bool may_limit(const CachedInode& inode) const {
    return has_applicable_quotas(inode.attributes) || may_have_new_quota(inode);
  }
  Task<Result<void>> admit_write(InodePointer file, uint64_t byte_count);
  // Returns how many of `byte_count` bytes at `offset` may be copied. Fewer end with a segment.
  Task<Result<uint64_t>> admit_copy(InodePointer source, InodePointer file, uint64_t offset,
                                    uint64_t byte_count);
  Task<Result<void>> admit_create(InodePointer parent);
  // For the entry `name` of `source_parent_id`. Considers only the quotas of the destination that
  // the source does not have.
  Task<Result<void>> admit_move(InodeId source_parent_id, std::string name,
                                InodePointer destination_parent);
  // Call after FileWriter::handle_last_writer_close(). Ends the count of a removed file.
  void handle_last_writer_close(const InodePointer& file);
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
  // Returns the size of a cached non-directory, or else UINT64_MAX.
  uint64_t estimate_entry_bytes(const CachedInode& parent, const std::string& name) const;
  // Returns an upper bound of what this client has admitted and the shards do not count yet.
  std::map<QuotaId, QuotaAllowance> sum_uncommitted_usage();
  // Returns the files whose count after their removal is about to end.
  std::vector<InodePointer> list_closed_removed_files() const;
  // Waits until the shards count those operations, and the closes of removed files.
  Task<> commit_usage(std::vector<QuotaId> quota_ids);
  // Asks the shard for the quotas of `inode`, and applies all but `exempt_ids`.
  Task<Result<void>> deduct_current(InodePointer inode, QuotaAllowance demand,
                                    std::vector<QuotaId> exempt_ids = {});

  EventLoop& loop_;
  InodeTable& inodes_;
  Flusher& flusher_;
  const FileWriter& writer_;
  Counter& refusal_count_;
  std::map<QuotaId, QuotaAllowance> allowances_;
  // The directories that may have unanswered batched creates.
  std::map<InodeId, std::weak_ptr<CachedInode>> create_parents_;
  // The latest files that were written after their removal, and then closed.
  std::deque<std::weak_ptr<CachedInode>> closed_removed_files_;
  std::map<ShardId, std::vector<QuotaId>> exhausted_ids_;  // As in the last renewal.
  TimePoint exhaustion_time_ = TimePoint::min();           // When a renewal has last added one.
};

// Returns the quotas that apply to `inode`, the outermost first. If the query `is_optional`, it
// fails instead of waiting for a leader.
Task<Result<proto::QuotaReport>> query_quotas(InodePointer inode, bool is_optional = false);

}  // namespace capfs
