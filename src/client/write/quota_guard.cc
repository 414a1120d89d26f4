#include "client/write/quota_guard.h"

#include <algorithm>

#include "client/program_protection.h"
#include "client/write/commit.h"
#include "client/write/create_batcher.h"
#include "protocol/limits.h"

namespace capfs {
namespace {

// Room for the quotas that were removed since their use.
constexpr size_t kMaxAllowanceCount = 2 * kMaxQuotaCount;
// Overwrites use the allowance up without raising the usage. This bounds the rate of their commits
// and queries near the limit.
constexpr uint64_t kMinByteAllowance = 256 * kKiB;
// For a quota in the trash, whose limits return with a restore.
constexpr QuotaAllowance kRemovedQuotaAllowance{kMinByteAllowance, /*file_count=*/16};
constexpr size_t kMaxClosedFileCount = 64;
constexpr Duration kReleaseTimeout = 1s;
constexpr Duration kReleasePollInterval = 10ms;

bool has_any_quota(const CachedInode& inode, const std::vector<QuotaId>& quota_ids) {
  const std::vector<QuotaId> own_ids = list_applicable_quotas(inode.attributes);
  return std::ranges::find_first_of(own_ids, quota_ids) != own_ids.end();
}

uint64_t count_unanswered_creates(const InodePointer& directory) {
  if (!directory) return 0;
  return directory->directory.batched_create_count - directory->directory.answered_create_count;
}

bool permits_demand(QuotaAllowance allowance, QuotaAllowance demand) {
  return allowance.byte_count > 0 && allowance.file_count >= demand.file_count;
}

// Returns what remains of `allowance` after `usage`.
QuotaAllowance subtract_usage(QuotaAllowance allowance, QuotaAllowance usage) {
  return {allowance.byte_count - std::min(allowance.byte_count, usage.byte_count),
          allowance.file_count - std::min(allowance.file_count, usage.file_count)};
}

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

QuotaGuard::QuotaGuard(EventLoop& loop, InodeTable& inodes, Flusher& flusher,
                       const FileWriter& writer, Metrics& metrics)
    : loop_(loop),
      inodes_(inodes),
      flusher_(flusher),
      writer_(writer),
      refusal_count_(metrics.add_counter("capfs_client_quota_refusals_total",
                                         "Operations that failed with EDQUOT")) {}

Task<Result<void>> QuotaGuard::admit_write(InodePointer file, uint64_t byte_count) {
  // The application's write to the spool has already returned.
  if (file->write_once.untracked_writes) co_return Result<void>();
  const QuotaAllowance demand{.byte_count = byte_count};
  if (try_deduct_cached(*file, demand)) co_return Result<void>();
  co_return co_await deduct_current(file, demand);
}

Task<Result<uint64_t>> QuotaGuard::admit_copy(InodePointer source, InodePointer file,
                                              uint64_t offset, uint64_t byte_count) {
  CAPFS_CO_RETURN_IF_ERROR(co_await admit_write(file, 0));
  const std::vector<QuotaId> quota_ids = list_applicable_quotas(file->attributes);
  uint64_t allowed_bytes = kMaxFileSize;
  for (const QuotaId quota_id : quota_ids) {
    const auto position = allowances_.find(quota_id);
    if (position == allowances_.end()) continue;
    allowed_bytes = std::min(allowed_bytes, position->second.byte_count);
  }
  // Callers pass a size far beyond the end of the source, and its holes do not count.
  uint64_t stored_bytes = byte_count;
  if (source->can_use(kSharedBits)) {
    stored_bytes = std::min(byte_count, source->attributes.allocated_bytes() +
                                            source->writes.count_uncommitted_bytes());
  }
  if (stored_bytes > allowed_bytes) {
    const uint64_t skipped_bytes = offset % kSegmentSize;
    const uint64_t segment_count =
        divide_rounding_up(skipped_bytes + std::max<uint64_t>(allowed_bytes, 1), kSegmentSize);
    byte_count = std::min(byte_count, (segment_count * kSegmentSize) - skipped_bytes);
  }
  try_deduct(quota_ids, {.byte_count = std::min(stored_bytes, byte_count)});
  co_return byte_count;
}

Task<Result<void>> QuotaGuard::admit_create(InodePointer parent) {
  const QuotaAllowance demand{.file_count = 1};
  if (!try_deduct_cached(*parent, demand)) {
    CAPFS_CO_RETURN_IF_ERROR(co_await deduct_current(parent, demand));
  }
  if (!create_parents_.contains(parent->id)) {
    std::erase_if(create_parents_, [](const auto& entry) {
      return count_unanswered_creates(entry.second.lock()) == 0;
    });
  }
  create_parents_[parent->id] = parent;
  co_return Result<void>();
}

Task<Result<void>> QuotaGuard::admit_move(InodeId source_parent_id, std::string name,
                                          InodePointer destination_parent) {
  if (source_parent_id == destination_parent->id) co_return Result<void>();
  CAPFS_CO_ASSIGN_OR_RETURN(const InodePointer source_parent, inodes_.get_inode(source_parent_id));
  const QuotaAllowance demand{estimate_entry_bytes(*source_parent, name), /*file_count=*/1};
  if (try_deduct_cached(*destination_parent, demand,
                        list_applicable_quotas(source_parent->attributes))) {
    co_return Result<void>();
  }
  const Result<proto::QuotaReport> source_report = co_await query_quotas(source_parent);
  if (!source_report) co_return Result<void>();
  co_return co_await deduct_current(destination_parent, demand, list_quota_ids(*source_report));
}

uint64_t QuotaGuard::estimate_entry_bytes(const CachedInode& parent,
                                          const std::string& name) const {
  const auto entry = parent.directory.present_names.find(name);
  if (entry == parent.directory.present_names.end()) return UINT64_MAX;
  InodePointer child = inodes_.find_inode(entry->second);
  if (child && child->attributes.named_inode_id() != 0) {
    child = inodes_.find_inode(child->attributes.named_inode_id());
  }
  return child && !child->is_directory() && child->can_use(kCache) ? child->get_size() : UINT64_MAX;
}

void QuotaGuard::handle_last_writer_close(const InodePointer& file) {
  if (!file->attributes.is_written_after_removal()) return;
  if (closed_removed_files_.size() == kMaxClosedFileCount) closed_removed_files_.pop_front();
  closed_removed_files_.push_back(file);
  // The release of kWrite also gives up kOpenWriter.
  if (has_bits(file->held_bits, kWrite) || !file->is_pinned) return;
  proto::SessionRequest request;
  proto::ReleaseOperation::Item& item = *request.mutable_release()->add_items();
  item.set_inode_id(file->id);
  item.set_retained_bits(file->held_bits | get_handle_bits(*file));
  item.set_retains_pin(true);
  file->session.post(std::move(request));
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
    return position != allowances_.end() && permits_demand(position->second, demand);
  };
  if (!std::ranges::all_of(quota_ids, has_allowance)) return false;
  for (const QuotaId quota_id : quota_ids) {
    allowances_[quota_id] = subtract_usage(allowances_[quota_id], demand);
  }
  return true;
}

std::map<QuotaId, QuotaAllowance> QuotaGuard::sum_uncommitted_usage() {
  std::map<QuotaId, QuotaAllowance> usage;
  for (const InodePointer& file : writer_.list_written_files()) {
    for (const QuotaId quota_id : file->attributes.inherited_quotas().quota_ids()) {
      usage[quota_id].byte_count += file->writes.dirty_data.get_byte_count();
    }
  }
  for (const auto& [parent_id, pointer] : create_parents_) {
    const InodePointer parent = pointer.lock();
    if (!parent) continue;
    for (const QuotaId quota_id : list_applicable_quotas(parent->attributes)) {
      usage[quota_id].file_count += count_unanswered_creates(parent);
    }
  }
  return usage;
}

std::vector<InodePointer> QuotaGuard::list_closed_removed_files() const {
  std::vector<InodePointer> files;
  for (const std::weak_ptr<CachedInode>& pointer : closed_removed_files_) {
    InodePointer file = pointer.lock();
    if (file && file->writable_handle_count == 0 && file->attributes.is_written_after_removal()) {
      files.push_back(std::move(file));
    }
  }
  return files;
}

Task<> QuotaGuard::commit_usage(std::vector<QuotaId> quota_ids) {
  std::vector<InodePointer> files = writer_.list_written_files();
  std::erase_if(files, [&](const InodePointer& file) {
    return file->writes.dirty_data.empty() || !has_any_quota(*file, quota_ids);
  });
  // The next write or sync reports a failure that lasts.
  std::ignore = co_await flusher_.flush_files(std::move(files));
  const auto parents = create_parents_;
  for (const auto& [parent_id, pointer] : parents) {
    const InodePointer parent = pointer.lock();
    if (parent && has_any_quota(*parent, quota_ids)) co_await wait_for_batched_creates(parent);
  }
  const TimePoint deadline = loop_.get_time() + kReleaseTimeout;
  for (const InodePointer& file : list_closed_removed_files()) {
    if (!has_any_quota(*file, quota_ids)) continue;
    while (has_bits(file->held_bits, kWrite) && loop_.get_time() < deadline) {
      co_await sleep_for(loop_, kReleasePollInterval);
    }
    // A release has no reply. That of a later request proves that it is applied.
    if (file->session.has_lease()) co_await query_other_pins(file);
    if (has_bits(file->held_bits, kWrite)) continue;
    std::erase_if(closed_removed_files_, [&](const auto& entry) { return entry.lock() == file; });
  }
}

Task<Result<void>> QuotaGuard::deduct_current(InodePointer inode, QuotaAllowance demand,
                                              std::vector<QuotaId> exempt_ids) {
  for (bool is_committed = false;; is_committed = true) {
    // What is committed during the query counts twice, which can only cause the second query.
    std::map<QuotaId, QuotaAllowance> uncommitted_usage = sum_uncommitted_usage();
    const bool may_free_space = !list_closed_removed_files().empty();
    const Result<proto::QuotaReport> report = co_await query_quotas(inode);
    // The session has ended or the inode was deleted, which the operation reports if it matters.
    if (!report) co_return Result<void>();
    cache_quotas(list_quota_ids(*report), inode->attributes);
    inode->quota_report_time = loop_.get_time();
    if (allowances_.size() >= kMaxAllowanceCount) allowances_.clear();
    const std::vector<QuotaId> quota_ids = exclude_quotas(list_quota_ids(*report), exempt_ids);
    QuotaId exhausted_id = 0;
    for (const proto::QuotaUsage& quota : report->quotas()) {
      const QuotaAllowance reported = compute_allowance(quota);
      if (!permits_demand(reported, demand) &&
          std::ranges::count(quota_ids, quota.quota_id()) > 0) {
        exhausted_id = quota.quota_id();
      }
      QuotaAllowance& allowance = allowances_[quota.quota_id()] =
          subtract_usage(reported, uncommitted_usage[quota.quota_id()]);
      // Uncommitted writes may be overwrites, so only the reported usage causes a refusal.
      if ((is_committed ? reported : allowance).byte_count > 0) {
        allowance.byte_count = std::max(allowance.byte_count, kMinByteAllowance);
      }
      if (is_committed && reported.file_count > 0) {
        allowance.file_count = std::max<uint64_t>(allowance.file_count, 1);
      }
      if (!quota.has_limits() && !report->is_partial() && quota.quota_id() != kRemovedTreeId) {
        allowance = kRemovedQuotaAllowance;
      }
    }
    if (try_deduct(quota_ids, demand)) co_return Result<void>();
    if (is_committed || (exhausted_id != 0 && !may_free_space)) {
      refusal_count_.Increment();
      co_return make_error(ErrorCode::kQuotaExceeded,
                           "quota_id={} of inode_id={} is exhausted in a report with is_partial={}",
                           exhausted_id, inode->id, report->is_partial());
    }
    co_await commit_usage(quota_ids);
  }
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
