#pragma once

// The rules of quotas that clients and shards share. See docs/protocol/quotas.md.

#include <optional>
#include <vector>

#include "base/ids.h"
#include "protocol/quota.pb.h"

namespace capfs {

// The inode ID of the directory that has the limits.
using QuotaId = InodeId;

inline constexpr size_t kMaxQuotaCount = 1024;

// No inode has this ID. The top of a removed tree has it in its InheritedQuotas, and the scan
// passes it down like a quota without limits.
inline constexpr QuotaId kRemovedTreeId = UINT64_MAX;
bool has_removed_tree_id(const proto::InheritedQuotas& quotas);

// True if each link of `inode` is deleted, a trash entry, or in a directory that the scan of a
// removed tree has reached. False if its LinkRecord lacks one of several links.
bool is_unreachable(const proto::Attributes& inode);

// Returns the quotas that limit writes to a file, or that the children of a directory count for.
// The outermost is first.
std::vector<QuotaId> list_applicable_quotas(const proto::Attributes& inode);
inline bool has_applicable_quotas(const proto::Attributes& inode) {
  return !inode.inherited_quotas().quota_ids().empty() || inode.directory_quota().has_limits();
}

// Returns the Attributes::inherited_quotas of a child of `directory`.
std::optional<proto::InheritedQuotas> make_inherited_quotas(const proto::Attributes& directory);

// True if some children of `directory` may not have inherited its current quotas.
inline bool needs_quota_scan(const proto::Attributes& directory) {
  return directory.directory_quota().needs_scan() && directory.link_count() > 0;
}

// What remains below the limits. It is UINT64_MAX without a limit.
struct QuotaAllowance {
  bool is_exhausted() const { return byte_count == 0 || file_count == 0; }

  uint64_t byte_count = 0;
  uint64_t file_count = 0;
};
QuotaAllowance compute_allowance(const proto::QuotaUsage& quota);

// Returns the usage of `quota_id` in `report`, whose quotas are in ascending order.
proto::QuotaUsage find_quota_usage(const proto::QuotaReport& report, QuotaId quota_id);
// Reduces such a report to `quota_ids`, in their order.
proto::QuotaReport select_quotas(const proto::QuotaReport& report,
                                 const std::vector<QuotaId>& quota_ids);

}  // namespace capfs
