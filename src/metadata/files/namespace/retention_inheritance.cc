#include "metadata/files/namespace/retention_inheritance.h"

#include <sys/stat.h>

#include <algorithm>

#include "metadata/files/namespace/quota_inheritance.h"

namespace capfs::files {
namespace {

using proto::Attributes;

Result<uint32_t> read_passed_retention(const NamespaceView& store, InodeId directory_id) {
  std::vector<Attributes> path;
  // The root directory is its own parent.
  while (std::ranges::count(path, directory_id, &Attributes::inode_id) == 0) {
    CAPFS_ASSIGN_OR_RETURN(Attributes directory, store.get_inode(directory_id));
    directory_id = directory.parent_id();
    path.push_back(std::move(directory));
  }
  std::ranges::reverse(path);
  return compute_passed_retention(path);
}

// Returns the retention that a scan must pass down the tree at `child_id` once that has a new name
// in `parent`, or 0.
Result<uint32_t> find_inherited_retention(const NamespaceView& store,
                                          const proto::SessionRequest& request,
                                          const Attributes& parent, InodeId child_id) {
  const uint32_t parent_seconds = parent.policy().trash_retention_seconds();
  CAPFS_ASSIGN_OR_RETURN(const Attributes child, store.get_inode(child_id));
  const bool raises_child = parent_seconds > child.policy().trash_retention_seconds();
  if (request.has_trash()) return raises_child ? parent_seconds : 0;
  // A running scan of the parent may have passed the new name.
  if (child.parent_id() == parent.inode_id()) {
    return parent.passes_trash_retention() ? parent_seconds : 0;
  }
  // The directory may have provisional trash entries, and no scan of its old ancestors reaches it.
  CAPFS_ASSIGN_OR_RETURN(const uint32_t seconds, read_passed_retention(store, child.parent_id()));
  CAPFS_ASSIGN_OR_RETURN(const Attributes old_parent, store.get_inode(child.parent_id()));
  // A scan needs every shard, so a move that raises no retention starts none.
  const bool needs_scan =
      seconds > 0 || raises_child || parent_seconds > old_parent.policy().trash_retention_seconds();
  return needs_scan ? std::max(parent_seconds, seconds) : 0;
}

}  // namespace

Result<void> apply_retention_rules(const NamespaceView& store, const proto::SessionRequest& request,
                                   OperationPlan& plan) {
  if (!request.reviews_retention() || (!request.has_rename() && !request.has_trash())) return {};
  for (const PlannedEntry& planned : plan.entries) {
    if (!S_ISDIR(planned.entry.type()) || planned.entry.has_trash()) continue;
    Attributes& child = *find_planned_inode(plan, planned.entry.inode_id());
    CAPFS_ASSIGN_OR_RETURN(const Attributes parent, store.get_inode(planned.parent_id));
    CAPFS_ASSIGN_OR_RETURN(const uint32_t seconds,
                           find_inherited_retention(store, request, parent, child.inode_id()));
    if (seconds == 0) continue;
    inherit_tree_retention(seconds, child);
    plan.announced_retention_seconds = std::max(plan.announced_retention_seconds, seconds);
  }
  return {};
}

uint32_t compute_passed_retention(std::span<const Attributes> path) {
  uint32_t seconds = 0;
  uint32_t parent_seconds = 0;
  for (const Attributes& directory : path) {
    if (directory.trashed_link_count() > 0) seconds = std::max(seconds, parent_seconds);
    parent_seconds = directory.policy().trash_retention_seconds();
    if (directory.passes_trash_retention()) seconds = std::max(seconds, parent_seconds);
  }
  return seconds;
}

}  // namespace capfs::files
