#include "metadata/access/root_squash.h"

#include <sys/stat.h>

namespace capfs::files {
namespace {

// A worker may act as any other owner, and as a member of any other group.
Result<void> check_writable(const proto::Attributes& inode) {
  if (inode.uid() != 0 || (inode.mode() & S_IWOTH) != 0 ||
      (inode.gid() != 0 && (inode.mode() & S_IWGRP) != 0)) {
    return {};
  }
  return make_error(ErrorCode::kPermissionDenied,
                    "root squash: inode_id={} with mode={:#o} is writable by root only",
                    inode.inode_id(), inode.mode());
}

Result<void> check_attribute_change(const proto::SetAttributesOperation& change,
                                    const proto::Attributes& inode) {
  const bool is_refused = inode.uid() == 0
                              ? change.has_mode() || change.has_uid() || change.has_gid()
                              : (change.has_uid() && change.uid() == 0) ||
                                    (change.has_gid() && change.gid() == 0 && inode.gid() != 0);
  if (!is_refused) return {};
  return make_error(
      ErrorCode::kNotPermitted,
      "root squash: only root may make this change to the owner or mode of inode_id={}",
      inode.inode_id());
}

// In a sticky directory of root, only root may remove or replace root's files.
Task<Result<void>> check_entry(RecordReader* records, RequestAccess::Entry entry, bool is_removed) {
  CAPFS_CO_ASSIGN_OR_RETURN(const auto parent, co_await records->read_inode(entry.parent_id));
  CAPFS_CO_RETURN_IF_ERROR(check_writable(parent));
  if (!is_removed || parent.uid() != 0 || (parent.mode() & S_ISVTX) == 0) co_return {};
  CAPFS_CO_ASSIGN_OR_RETURN(const auto found,
                            co_await records->read_entry(entry.parent_id, entry.name));
  if (found.inode_id() == 0) co_return {};
  CAPFS_CO_ASSIGN_OR_RETURN(const auto child, co_await records->read_inode(found.inode_id()));
  if (child.uid() != 0) co_return {};
  co_return make_error(ErrorCode::kNotPermitted,
                       "root squash: inode_id={} in the sticky parent_id={} belongs to root",
                       child.inode_id(), entry.parent_id);
}

}  // namespace

Task<Result<void>> apply_root_squash(RecordReader* records, const RequestAccess* access,
                                     proto::SessionRequest* request) {
  for (const RequestAccess::Entry& entry : access->entries) {
    CAPFS_CO_RETURN_IF_ERROR(
        co_await check_entry(records, entry, !request->has_create() && !request->has_link()));
  }
  for (const InodeId inode_id : access->inode_ids) {
    CAPFS_CO_ASSIGN_OR_RETURN(const auto inode, co_await records->read_inode(inode_id));
    CAPFS_CO_RETURN_IF_ERROR(check_attribute_change(request->set_attributes(), inode));
    CAPFS_CO_RETURN_IF_ERROR(check_writable(inode));
  }
  if (request->commit().has_mode()) {
    CAPFS_CO_ASSIGN_OR_RETURN(const auto inode,
                              co_await records->read_inode(request->commit().inode_id()));
    proto::SetAttributesOperation change;
    change.set_mode(request->commit().mode());
    CAPFS_CO_RETURN_IF_ERROR(check_attribute_change(change, inode));
  }
  if (request->has_create()) {
    proto::CreateOperation& create = *request->mutable_create();
    // In a batch the client would assume the owner that it has asked for.
    if (create.uid() == 0 || create.gid() == 0) create.set_starts_batch(false);
    if (create.uid() == 0) create.set_uid(kSquashedId);
    if (create.gid() == 0) create.set_gid(kSquashedId);
  }
  co_return {};
}

}  // namespace capfs::files
