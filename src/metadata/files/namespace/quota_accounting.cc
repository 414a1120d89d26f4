#include "metadata/files/namespace/quota_accounting.h"

#include <algorithm>

#include "protocol/quota.h"

namespace capfs::files {
namespace {

using UsageList = google::protobuf::RepeatedPtrField<proto::QuotaUsage>;

// Applies `update` to the element of `quota_id`. The list keeps its order, and no empty element.
template <typename Update>
void update_usage(UsageList& quotas, QuotaId quota_id, Update update) {
  if (quota_id == kRemovedTreeId) return;
  const auto is_earlier = [quota_id](const auto& quota) { return quota.quota_id() < quota_id; };
  const int index = static_cast<int>(
      std::partition_point(quotas.begin(), quotas.end(), is_earlier) - quotas.begin());
  if (index == quotas.size() || quotas[index].quota_id() != quota_id) {
    quotas.Add()->set_quota_id(quota_id);
    for (int last = quotas.size() - 1; last > index; --last) quotas.SwapElements(last, last - 1);
  }
  proto::QuotaUsage& quota = quotas[index];
  update(quota);
  if (quota.file_count() == 0 && quota.pending_scan_count() == 0 && !quota.has_limits()) {
    quotas.DeleteSubrange(index, 1);
  }
}

// The unsigned arithmetic wraps, so a `factor` of -1 subtracts.
void add_inode(const proto::Attributes& inode, uint64_t factor, proto::NamespaceTotals& totals) {
  if (!is_unreachable(inode) || inode.is_written_after_removal()) {
    for (const QuotaId quota_id : inode.inherited_quotas().quota_ids()) {
      update_usage(*totals.mutable_quotas(), quota_id, [&](proto::QuotaUsage& quota) {
        quota.set_used_bytes(quota.used_bytes() + (factor * inode.allocated_bytes()));
        quota.set_file_count(quota.file_count() + factor);
      });
    }
  }
  if (!needs_quota_scan(inode)) return;
  totals.set_pending_quota_scan_count(totals.pending_quota_scan_count() + factor);
  for (const QuotaId quota_id : list_applicable_quotas(inode)) {
    update_usage(*totals.mutable_quotas(), quota_id, [factor](proto::QuotaUsage& quota) {
      quota.set_pending_scan_count(quota.pending_scan_count() + factor);
    });
  }
}

// A directory that entered the trash before format version 7 lacks kRemovedTreeId, and saved totals
// have its limits.
bool has_limits(const proto::Attributes* inode) {
  return inode != nullptr && inode->directory_quota().has_limits() && inode->link_count() > 0 &&
         !has_removed_tree_id(inode->inherited_quotas());
}

}  // namespace

void replace_quota_usage(const proto::Attributes* old_inode, const proto::Attributes* new_inode,
                         proto::NamespaceTotals& totals) {
  if (new_inode != nullptr) add_inode(*new_inode, 1, totals);
  if (old_inode != nullptr) add_inode(*old_inode, -1, totals);
  if (has_limits(new_inode)) {
    update_usage(*totals.mutable_quotas(), new_inode->inode_id(), [&](proto::QuotaUsage& quota) {
      *quota.mutable_limits() = new_inode->directory_quota().limits();
    });
  } else if (has_limits(old_inode)) {
    update_usage(*totals.mutable_quotas(), old_inode->inode_id(),
                 [](proto::QuotaUsage& quota) { quota.clear_limits(); });
  }
}

}  // namespace capfs::files
