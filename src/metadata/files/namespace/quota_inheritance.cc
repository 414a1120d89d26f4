#include "metadata/files/namespace/quota_inheritance.h"

#include <sys/stat.h>

#include <algorithm>
#include <set>

#include "metadata/files/namespace/format_version.h"
#include "protocol/quota.h"
#include "protocol/trash.h"

namespace capfs::files {
namespace {

using proto::Attributes;

void handle_quota_change(const std::vector<QuotaId>& old_quota_ids, Attributes& directory) {
  if (list_applicable_quotas(directory) == old_quota_ids) return;
  directory.mutable_directory_quota()->set_version(directory.directory_quota().version() + 1);
  restart_quota_scan(directory);
}

// Returns the quotas that the children of `directory_id` have once all scans have finished.
Result<std::vector<QuotaId>> list_ancestor_quotas(const NamespaceView& store,
                                                  InodeId directory_id) {
  std::vector<QuotaId> quota_ids;
  // The root directory is its own parent.
  for (std::set<InodeId> visited_ids; visited_ids.insert(directory_id).second;) {
    CAPFS_ASSIGN_OR_RETURN(const Attributes directory, store.get_inode(directory_id));
    if (directory.directory_quota().has_limits()) quota_ids.push_back(directory_id);
    directory_id = directory.parent_id();
  }
  return quota_ids;
}

// Returns a directory that has, or has had, a link of the file that `request` links or moves to
// `parent_id`, or 0.
InodeId find_source_directory(const proto::SessionRequest& request, const Attributes& file,
                              InodeId parent_id) {
  if (request.has_rename()) {
    const proto::RenameOperation& rename = request.rename();
    return parent_id == rename.source_parent_id() ? rename.destination_parent_id()
                                                  : rename.source_parent_id();
  }
  if (request.link().source_parent_id() != 0) return request.link().source_parent_id();
  return file.has_inherited_quotas() ? file.inherited_quotas().directory_id()
                                     : file.moved_parent_id();
}

Result<void> check_linked_file(const NamespaceView& store, const proto::SessionRequest& request,
                               const Attributes& file, const Attributes& parent) {
  // A restored tree has kRemovedTreeId until the scan arrives, which is no border of a quota.
  const auto list_real_quotas = [](const Attributes& inode) {
    std::vector<QuotaId> quota_ids = list_applicable_quotas(inode);
    std::erase(quota_ids, kRemovedTreeId);
    return quota_ids;
  };
  if (list_real_quotas(file) == list_real_quotas(parent)) return {};
  // A scan may have reached only one of them, so the ancestors decide.
  const auto source_quota_ids =
      list_ancestor_quotas(store, find_source_directory(request, file, parent.inode_id()));
  const auto parent_quota_ids = list_ancestor_quotas(store, parent.inode_id());
  if (source_quota_ids && parent_quota_ids && *source_quota_ids == *parent_quota_ids) return {};
  return make_error(ErrorCode::kCrossShard,
                    "inode_id={} has a link under other quotas than those of parent_id={}",
                    file.inode_id(), parent.inode_id());
}

void set_limits(const proto::SetQuotaRequest& request, NamespaceStore& store) {
  Result<Attributes> directory = get_directory(store, request.directory_id());
  if (!directory) return;
  const std::vector<QuotaId> old_quota_ids = list_applicable_quotas(*directory);
  proto::QuotaLimits limits = directory->directory_quota().limits();
  if (request.has_max_bytes()) limits.set_max_bytes(request.max_bytes());
  if (request.has_max_file_count()) limits.set_max_file_count(request.max_file_count());
  limits.set_path(request.path());
  if (limits.max_bytes() != 0 || limits.max_file_count() != 0) {
    *directory->mutable_directory_quota()->mutable_limits() = std::move(limits);
  } else if (directory->has_directory_quota()) {
    directory->mutable_directory_quota()->clear_limits();
  }
  handle_quota_change(old_quota_ids, *directory);
  store.put_inode(*directory);
}

// Returns false if `inode` has certainly left the directory.
bool may_be_child(const Attributes& inode, InodeId directory_id) {
  if (S_ISDIR(inode.mode())) {
    return inode.parent_id() == directory_id && inode.trashed_link_count() == 0;
  }
  return inode.moved_parent_id() == 0 || inode.moved_parent_id() == directory_id ||
         std::ranges::count(inode.linked_parent_ids(), directory_id) > 0;
}

bool has_recorded_link(const Attributes& file, InodeId parent_id) {
  return std::ranges::count(file.link_record().links(), parent_id,
                            &proto::LinkRecord::Link::parent_id) > 0;
}

// Records whether the links of `file` in `parent_id` are in a removed tree; see is_unreachable().
void record_parent_state(InodeId parent_id, bool is_removed, Attributes& file) {
  if (count_visible_links(file) == 0 || !file.has_link_record()) return;
  auto& removed_ids = *file.mutable_link_record()->mutable_last_ancestor_ids();
  const auto is_outdated = [&](InodeId directory_id) {
    return directory_id == parent_id || !has_recorded_link(file, directory_id);
  };
  removed_ids.erase(std::remove_if(removed_ids.begin(), removed_ids.end(), is_outdated),
                    removed_ids.end());
  if (is_removed && has_recorded_link(file, parent_id)) removed_ids.Add(parent_id);
}

// A purge can erase the link that a scan has listed before the scan's message arrives.
bool is_only_parent(const Attributes& file, InodeId parent_id) {
  const proto::LinkRecord& record = file.link_record();
  return count_visible_links(file) == 1 &&
         (record.links().empty() ? record.lost_link_count() == 0
                                 : has_recorded_link(file, parent_id));
}

// Gives `child` the `quotas` of `parent_id`, which may be null. A removed tree takes no file that
// may have another link out of its quotas.
void inherit_from_parent(InodeId parent_id, const proto::InheritedQuotas* quotas,
                         Attributes& child) {
  const bool is_removed = quotas != nullptr && has_removed_tree_id(*quotas);
  if (!S_ISDIR(child.mode())) record_parent_state(parent_id, is_removed, child);
  if (S_ISDIR(child.mode()) || !is_removed || is_only_parent(child, parent_id)) {
    set_inherited_quotas(quotas, child);
  } else if (count_visible_links(child) > 1 && child.has_inherited_quotas()) {
    auto& quota_ids = *child.mutable_inherited_quotas()->mutable_quota_ids();
    quota_ids.erase(std::remove(quota_ids.begin(), quota_ids.end(), kRemovedTreeId),
                    quota_ids.end());
  }
}

// Starts the scan that ends the count of the tree, and of the quotas in it.
void mark_removed_tree(const Attributes& parent, Attributes& directory) {
  proto::InheritedQuotas quotas = make_inherited_quotas(parent).value_or(proto::InheritedQuotas());
  if (!has_removed_tree_id(quotas)) quotas.add_quota_ids(kRemovedTreeId);
  set_inherited_quotas(&quotas, directory);
}

void inherit_quotas(const proto::InheritQuotasRequest::Group& group, InodeId inode_id,
                    uint32_t format_version, NamespaceStore& store) {
  const proto::InheritedQuotas& quotas = group.quotas();
  Result<Attributes> inode = store.get_inode(inode_id);
  if (!inode || !may_be_child(*inode, quotas.directory_id())) return;
  const proto::InheritedQuotas& current = inode->inherited_quotas();
  if (current.directory_id() != quotas.directory_id() || current.version() < quotas.version()) {
    inherit_from_parent(quotas.directory_id(), &quotas, *inode);
  } else if (!S_ISDIR(inode->mode()) || group.trash_retention_seconds() == 0) {
    return;
  }
  const uint32_t seconds = group.trash_retention_seconds();
  if (!has_feature(format_version, CommandFeature::kRetentionReviews)) {
    inherit_trash_retention(seconds, *inode);
  } else if (seconds > 0 && S_ISDIR(inode->mode())) {
    store.announce_retention(seconds);
    inherit_tree_retention(seconds, *inode);
  }
  store.put_inode(*inode);
}

}  // namespace

Result<void> apply_quota_rules(const NamespaceView& store, const proto::SessionRequest& request,
                               OperationPlan& plan) {
  for (const PlannedEntry& planned : plan.entries) {
    Attributes* child = find_planned_inode(plan, planned.entry.inode_id());
    const Attributes* parent = find_planned_inode(plan, planned.parent_id);
    if (child == nullptr || parent == nullptr) continue;
    if (planned.entry.has_trash()) {
      // A file stops counting with its last visible link, and a tree through a scan.
      if (!S_ISDIR(child->mode())) continue;
      if (request.records_links() &&
          (planned.entry.trash().is_tree() || has_applicable_quotas(*child))) {
        mark_removed_tree(*parent, *child);
      } else {
        set_inherited_quotas(nullptr, *child);
      }
      continue;
    }
    if (request.has_rename() && plan.moves_directory && !request.reviews_retention()) {
      inherit_trash_retention(parent->policy().trash_retention_seconds(), *child);
    }
    if (count_visible_links(*child) > 1 && (request.has_link() || request.has_rename())) {
      CAPFS_RETURN_IF_ERROR(check_linked_file(store, request, *child, *parent));
    }
    const std::optional<proto::InheritedQuotas> quotas = make_inherited_quotas(*parent);
    inherit_from_parent(planned.parent_id, quotas ? &*quotas : nullptr, *child);
  }
  return {};
}

void set_inherited_quotas(const proto::InheritedQuotas* quotas, Attributes& inode) {
  if (quotas == nullptr && !inode.has_inherited_quotas()) return;
  const std::vector<QuotaId> old_quota_ids = list_applicable_quotas(inode);
  inode.clear_inherited_quotas();
  if (quotas != nullptr) *inode.mutable_inherited_quotas() = *quotas;
  if (!S_ISDIR(inode.mode())) return;
  // After an inversion of two nested directories, the new parent may still have this one's quota.
  if (quotas != nullptr) {
    auto& quota_ids = *inode.mutable_inherited_quotas()->mutable_quota_ids();
    quota_ids.erase(std::remove(quota_ids.begin(), quota_ids.end(), inode.inode_id()),
                    quota_ids.end());
  }
  handle_quota_change(old_quota_ids, inode);
}

void restart_quota_scan(Attributes& directory) {
  proto::DirectoryQuota& quota = *directory.mutable_directory_quota();
  quota.set_scan_id(quota.scan_id() + 1);
  quota.set_needs_scan(true);
}

void inherit_trash_retention(uint32_t seconds, Attributes& inode) {
  if (!S_ISDIR(inode.mode()) || inode.policy().trash_retention_seconds() >= seconds) return;
  inode.mutable_policy()->set_trash_retention_seconds(seconds);
  pass_trash_retention(inode);
}

void inherit_tree_retention(uint32_t seconds, Attributes& directory) {
  directory.mutable_policy()->set_trash_retention_seconds(
      std::max(seconds, directory.policy().trash_retention_seconds()));
  // A transaction that was planned before this can move an entry behind the scan's cursor. The new
  // version makes its commit restart the scan.
  if (!directory.passes_trash_retention()) {
    directory.mutable_directory_quota()->set_version(directory.directory_quota().version() + 1);
  }
  pass_trash_retention(directory);
}

void pass_trash_retention(Attributes& directory) {
  directory.set_passes_trash_retention(true);
  restart_quota_scan(directory);
}

uint32_t get_scan_retention(const NamespaceStore& store, const Attributes& directory) {
  if (!directory.passes_trash_retention()) return 0;
  // Both are at least the retention that has started the scan, and either can be longer. A scan
  // from a backup or from format version 6 may have no pending retention.
  const uint32_t own_seconds = directory.policy().trash_retention_seconds();
  const uint32_t pending_seconds = store.get_pending_retention(directory.inode_id());
  return pending_seconds == 0 ? own_seconds : std::min(own_seconds, pending_seconds);
}

void apply_quota_change(const proto::QuotaChange& change, uint32_t format_version,
                        NamespaceStore& store) {
  store.finish_retention(change.finished_retention_serial());
  if (change.has_set_limits()) set_limits(change.set_limits(), store);
  for (const proto::InheritQuotasRequest::Group& group : change.inherit().groups()) {
    for (const InodeId inode_id : group.inode_ids()) {
      inherit_quotas(group, inode_id, format_version, store);
    }
  }
  for (const proto::QuotaChange::FinishedScan& scan : change.finished_scans()) {
    Result<Attributes> directory = store.get_inode(scan.directory_id());
    if (!directory || !needs_quota_scan(*directory) ||
        directory->directory_quota().scan_id() != scan.scan_id()) {
      continue;
    }
    directory->mutable_directory_quota()->clear_needs_scan();
    directory->clear_passes_trash_retention();
    store.put_inode(*directory);
  }
}

}  // namespace capfs::files
