#include "protocol/quota.h"

#include <algorithm>
#include <utility>

#include "protocol/trash.h"

namespace capfs {

bool has_removed_tree_id(const proto::InheritedQuotas& quotas) {
  return std::ranges::count(quotas.quota_ids(), kRemovedTreeId) > 0;
}

bool is_unreachable(const proto::Attributes& inode) {
  if (count_visible_links(inode) == 0 || has_removed_tree_id(inode.inherited_quotas())) return true;
  const proto::LinkRecord& record = inode.link_record();
  return std::cmp_greater_equal(record.links_size(), count_visible_links(inode)) &&
         std::ranges::all_of(record.links(), [&](const proto::LinkRecord::Link& link) {
           return std::ranges::count(record.last_ancestor_ids(), link.parent_id()) > 0;
         });
}

std::vector<QuotaId> list_applicable_quotas(const proto::Attributes& inode) {
  const auto& inherited_ids = inode.inherited_quotas().quota_ids();
  std::vector<QuotaId> quota_ids(inherited_ids.begin(), inherited_ids.end());
  if (inode.directory_quota().has_limits()) quota_ids.push_back(inode.inode_id());
  return quota_ids;
}

std::optional<proto::InheritedQuotas> make_inherited_quotas(const proto::Attributes& directory) {
  if (!has_applicable_quotas(directory) && !directory.has_directory_quota()) return std::nullopt;
  proto::InheritedQuotas quotas;
  for (const QuotaId quota_id : list_applicable_quotas(directory)) quotas.add_quota_ids(quota_id);
  quotas.set_directory_id(directory.inode_id());
  quotas.set_version(directory.directory_quota().version());
  return quotas;
}

QuotaAllowance compute_allowance(const proto::QuotaUsage& quota) {
  const auto subtract = [](uint64_t limit, uint64_t usage) {
    return limit == 0 ? UINT64_MAX : limit - std::min(limit, usage);
  };
  return {subtract(quota.limits().max_bytes(), quota.used_bytes()),
          subtract(quota.limits().max_file_count(), quota.file_count())};
}

proto::QuotaUsage find_quota_usage(const proto::QuotaReport& report, QuotaId quota_id) {
  const auto position = std::ranges::partition_point(
      report.quotas(),
      [quota_id](const proto::QuotaUsage& quota) { return quota.quota_id() < quota_id; });
  if (position != report.quotas().end() && position->quota_id() == quota_id) return *position;
  proto::QuotaUsage unused;
  unused.set_quota_id(quota_id);
  return unused;
}

proto::QuotaReport select_quotas(const proto::QuotaReport& report,
                                 const std::vector<QuotaId>& quota_ids) {
  proto::QuotaReport selection;
  selection.set_is_partial(report.is_partial());
  for (const QuotaId quota_id : quota_ids) {
    *selection.add_quotas() = find_quota_usage(report, quota_id);
  }
  return selection;
}

}  // namespace capfs
