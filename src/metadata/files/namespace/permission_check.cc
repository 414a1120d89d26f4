#include "metadata/files/namespace/permission_check.h"

#include <sys/stat.h>
#include <unistd.h>

#include "protocol/caller_access.h"
#include "protocol/request_access.h"
#include "protocol/trash.h"

namespace capfs::files {
namespace {

using proto::Attributes;

Result<void> check_owner(const proto::Caller& caller, const Attributes& inode) {
  if (caller.uid() == inode.uid() || contains_user(caller.overridden_owners(), inode.uid())) {
    return {};
  }
  return make_error(ErrorCode::kNotPermitted, "uid={} does not own inode_id={} with uid={}",
                    caller.uid(), inode.inode_id(), inode.uid());
}

// A worker may act as any other owner, and as a member of any other group.
Result<void> check_squashed_write(const Attributes& inode) {
  if (inode.uid() != 0 || (inode.mode() & S_IWOTH) != 0 ||
      (inode.gid() != 0 && (inode.mode() & S_IWGRP) != 0)) {
    return {};
  }
  return make_error(ErrorCode::kPermissionDenied,
                    "root squash: inode_id={} with mode={:#o} is writable by root only",
                    inode.inode_id(), inode.mode());
}

Result<void> check_squashed_change(const proto::SetAttributesOperation& change,
                                   const Attributes& inode) {
  const bool has_group_zero = (change.has_gid() ? change.gid() : inode.gid()) == 0;
  const bool adds_set_group_id = (change.mode() & ~inode.mode() & S_ISGID) != 0;
  const bool is_refused =
      inode.uid() == 0 ? change.has_mode() || change.has_uid() || change.has_gid() ||
                             change.has_is_write_once() || change.has_trash_retention_seconds()
                       : (change.has_uid() && change.uid() == 0) ||
                             (has_group_zero && (inode.gid() != 0 || adds_set_group_id));
  if (!is_refused) return {};
  return make_error(
      ErrorCode::kNotPermitted,
      "root squash: only root may make this change to the owner or mode of inode_id={}",
      inode.inode_id());
}

Result<void> check_squashed_sticky_removal(const Attributes& parent, const Attributes& child) {
  if (parent.uid() != 0 || child.uid() != 0) return {};
  return make_error(ErrorCode::kNotPermitted,
                    "root squash: inode_id={} in the sticky parent_id={} belongs to root",
                    child.inode_id(), parent.inode_id());
}

const proto::Caller* find_removing_caller(const proto::SessionRequest& request) {
  if (request.remove().has_caller()) return &request.remove().caller();
  return request.rename().has_caller() ? &request.rename().caller() : nullptr;
}

// Returns an empty caller unless `request` changes entries and names one.
const proto::Caller& get_entry_caller(const proto::SessionRequest& request) {
  if (const proto::Caller* caller = find_removing_caller(request)) return *caller;
  if (request.has_create()) return request.create().caller();
  return request.has_link() ? request.link().caller() : request.trash().caller();
}

Result<void> check_directory_write(const proto::SessionRequest& request,
                                   const Attributes& directory, uint32_t access_mode) {
  if (request.squashes_root()) CAPFS_RETURN_IF_ERROR(check_squashed_write(directory));
  return check_caller_access(get_entry_caller(request), directory, access_mode);
}

Result<void> check_entry_change(const NamespaceView& store, const proto::SessionRequest& request,
                                const PlannedEntry& planned) {
  CAPFS_ASSIGN_OR_RETURN(const Attributes parent, store.get_inode(planned.parent_id));
  CAPFS_RETURN_IF_ERROR(check_directory_write(request, parent, W_OK | X_OK));
  if ((parent.mode() & S_ISVTX) == 0) return {};
  const auto entry = store.find_entry(planned.parent_id, planned.entry.name());
  if (!entry) return {};
  CAPFS_ASSIGN_OR_RETURN(const Attributes child, store.get_inode(entry->inode_id()));
  if (request.squashes_root()) CAPFS_RETURN_IF_ERROR(check_squashed_sticky_removal(parent, child));
  const proto::Caller* caller = find_removing_caller(request);
  if (caller == nullptr || caller->uid() == parent.uid()) return {};
  return check_owner(*caller, child);
}

// A move to another parent changes the directory's "..", for which Linux requires write permission.
Result<void> check_directory_moves(const NamespaceView& store, const proto::SessionRequest& request,
                                   const OperationPlan& plan) {
  for (const PlannedInode& planned : plan.inodes) {
    CAPFS_ASSIGN_OR_RETURN(const Attributes inode, store.get_inode(planned.attributes.inode_id()));
    if (inode.parent_id() != planned.attributes.parent_id()) {
      CAPFS_RETURN_IF_ERROR(check_directory_write(request, inode, W_OK));
    }
  }
  return {};
}

}  // namespace

Result<void> check_permissions(const NamespaceView& store, const proto::SessionRequest& request,
                               const OperationPlan& plan) {
  const proto::SetAttributesOperation& change = request.set_attributes();
  if (change.has_caller()) {
    CAPFS_ASSIGN_OR_RETURN(const Attributes inode, store.get_inode(change.inode_id()));
    if (!change.accepts_writer() || (inode.mode() & (S_IWGRP | S_IWOTH)) == 0) {
      CAPFS_RETURN_IF_ERROR(check_owner(change.caller(), inode));
    }
  }
  if (!request.squashes_root() && find_removing_caller(request) == nullptr &&
      get_entry_caller(request).gids().empty()) {
    return {};
  }
  for (const PlannedEntry& planned : plan.entries) {
    CAPFS_RETURN_IF_ERROR(check_entry_change(store, request, planned));
  }
  if (plan.moves_directory) CAPFS_RETURN_IF_ERROR(check_directory_moves(store, request, plan));
  if (!request.squashes_root()) return {};
  const std::optional<RequestAccess> access = get_request_access(request);
  if (!access) return {};
  for (const InodeId inode_id : access->inode_ids) {
    CAPFS_ASSIGN_OR_RETURN(const Attributes inode, store.get_inode(inode_id));
    CAPFS_RETURN_IF_ERROR(check_squashed_change(change, inode));
    CAPFS_RETURN_IF_ERROR(check_squashed_write(inode));
  }
  return {};
}

Result<void> check_removal_permission(const proto::Remover& remover, const Attributes& directory,
                                      const Attributes* child) {
  CAPFS_RETURN_IF_ERROR(check_directory_access(remover, directory, R_OK | W_OK | X_OK));
  if (remover.squashes_root()) CAPFS_RETURN_IF_ERROR(check_squashed_write(directory));
  if ((directory.mode() & S_ISVTX) == 0 || child == nullptr) return {};
  if (remover.squashes_root()) {
    CAPFS_RETURN_IF_ERROR(check_squashed_sticky_removal(directory, *child));
  }
  if (remover.is_privileged() || remover.uid() == directory.uid()) return {};
  proto::Caller caller;
  caller.set_uid(remover.uid());
  return check_owner(caller, *child);
}

Result<void> check_commit_permissions(const NamespaceView& store,
                                      const proto::SessionRequest& request) {
  if (!request.squashes_root() || !request.commit().has_mode()) return {};
  CAPFS_ASSIGN_OR_RETURN(const Attributes inode, store.get_inode(request.commit().inode_id()));
  proto::SetAttributesOperation change;
  change.set_mode(request.commit().mode());
  return check_squashed_change(change, inode);
}

}  // namespace capfs::files
