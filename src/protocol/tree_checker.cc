#include "protocol/tree_checker.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>

#include "protocol/quota.h"
#include "protocol/trash.h"

namespace capfs {

using Kind = TreeFault::Kind;

void TreeChecker::add_inode(const proto::Attributes& inode) {
  inodes_[inode.inode_id()] = {inode.mode() & S_IFMT, inode.link_count(), inode.parent_id(),
                               count_visible_links(inode) > 0 && is_unreachable(inode)};
  if (inode.has_inherited_quotas()) inherited_quotas_[inode.inode_id()] = inode.inherited_quotas();
  if (!S_ISDIR(inode.mode())) return;
  if (std::optional<proto::InheritedQuotas> quotas = make_inherited_quotas(inode)) {
    child_quotas_[inode.inode_id()] = needs_quota_scan(inode) ? std::nullopt : std::move(quotas);
  }
}

void TreeChecker::add_entry(InodeId parent_id, const proto::DirectoryEntry& entry) {
  entries_by_inode_.emplace(entry.inode_id(), Entry{parent_id, entry.type(), entry.has_trash()});
}

std::vector<TreeFault> TreeChecker::find_faults() const {
  std::vector<TreeFault> faults;
  find_entry_faults(faults);
  find_link_faults(faults);
  find_cycles(faults);
  find_quota_faults(faults);
  return faults;
}

void TreeChecker::find_entry_faults(std::vector<TreeFault>& faults) const {
  for (const auto& [inode_id, entry] : entries_by_inode_) {
    const auto add_fault = [&](Kind kind, std::string_view problem) {
      faults.emplace_back(kind, inode_id,
                          fmt::format("the entry of inode_id={} in parent_id={} {}", inode_id,
                                      entry.parent_id, problem));
    };
    const auto parent = inodes_.find(entry.parent_id);
    const auto child = inodes_.find(inode_id);
    if (parent == inodes_.end() || parent->second.link_count == 0) {
      add_fault(Kind::kOrphan, "is an orphan: its directory is removed");
    }
    if (child == inodes_.end()) {
      add_fault(Kind::kDanglingEntry, "is dangling: the inode does not exist");
    } else if (child->second.type != entry.type ||
               (S_ISDIR(entry.type) && child->second.parent_id != entry.parent_id)) {
      add_fault(Kind::kMismatchedEntry, "does not match the inode's type or parent_id");
    }
  }
}

void TreeChecker::find_link_faults(std::vector<TreeFault>& faults) const {
  for (const auto& [inode_id, inode] : inodes_) {
    const size_t entry_count =
        entries_by_inode_.count(inode_id) + (inode_id == kRootInodeId ? 1 : 0);
    if (inode.link_count == entry_count) continue;
    faults.emplace_back(entry_count == 0 ? Kind::kOrphan : Kind::kWrongLinkCount, inode_id,
                        fmt::format("inode_id={} {}: link_count={}, expected {}", inode_id,
                                    entry_count == 0 ? "is an orphan" : "has a wrong link count",
                                    inode.link_count, entry_count));
  }
}

void TreeChecker::find_cycles(std::vector<TreeFault>& faults) const {
  // The directory at which the walk that first reached each directory has started.
  std::map<InodeId, InodeId> start_ids{{kRootInodeId, 0}};
  for (const auto& [start_id, start] : inodes_) {
    if (!S_ISDIR(start.type) || start.link_count == 0) continue;
    auto next = inodes_.find(start_id);
    while (next != inodes_.end() && start_ids.emplace(next->first, start_id).second) {
      next = inodes_.find(next->second.parent_id);
    }
    if (next != inodes_.end() && start_ids.at(next->first) == start_id) {
      faults.emplace_back(Kind::kCycle, next->first,
                          fmt::format("inode_id={} is in a cycle of directories", next->first));
    }
  }
}

void TreeChecker::find_quota_faults(std::vector<TreeFault>& faults) const {
  if (child_quotas_.empty() && inherited_quotas_.empty()) return;
  const proto::InheritedQuotas none;
  for (const auto& [inode_id, entry] : entries_by_inode_) {
    const auto parent = child_quotas_.find(entry.parent_id);
    if (entry.is_in_trash || (parent != child_quotas_.end() && !parent->second)) continue;
    const auto child = inherited_quotas_.find(inode_id);
    const proto::InheritedQuotas& actual = child == inherited_quotas_.end() ? none : child->second;
    const proto::InheritedQuotas expected =
        parent == child_quotas_.end() ? none : parent->second.value_or(none);
    if (!S_ISDIR(entry.type)) {
      if (has_removed_tree_id(expected)) continue;
      if (const auto file = inodes_.find(inode_id);
          file != inodes_.end() && file->second.is_uncounted) {
        faults.emplace_back(
            Kind::kWrongQuotas, inode_id,
            fmt::format("inode_id={} counts as removed, but has a link in parent_id={}", inode_id,
                        entry.parent_id));
        continue;
      }
      // A file may have inherited its quotas through another link.
      if (actual.directory_id() != entry.parent_id) continue;
    }
    std::vector<QuotaId> expected_ids(expected.quota_ids().begin(), expected.quota_ids().end());
    std::erase(expected_ids, inode_id);
    if (std::ranges::equal(actual.quota_ids(), expected_ids)) continue;
    faults.emplace_back(
        Kind::kWrongQuotas, inode_id,
        fmt::format("inode_id={} counts for the quotas of version={}, but parent_id={} has others "
                    "with version={}",
                    inode_id, actual.version(), entry.parent_id, expected.version()));
  }
}

}  // namespace capfs
