#include "protocol/new_inode.h"

#include <sys/stat.h>

#include "protocol/entry_name.h"
#include "protocol/quota.h"

namespace capfs {

proto::Attributes make_new_inode(InodeId inode_id, const proto::CreateOperation& create,
                                 const proto::Attributes& parent, const proto::FileTime& time) {
  proto::Attributes inode;
  inode.set_inode_id(inode_id);
  inode.set_mode(create.mode());
  inode.set_uid(create.uid());
  inode.set_gid((parent.mode() & S_ISGID) != 0 ? parent.gid() : create.gid());
  inode.set_link_count(1);
  inode.set_symlink_target(create.symlink_target());
  inode.set_size(create.symlink_target().size());
  if (S_ISCHR(create.mode()) || S_ISBLK(create.mode())) inode.set_device(create.device());
  if (S_ISDIR(create.mode())) {
    inode.set_mode(create.mode() | (parent.mode() & S_ISGID));
    inode.set_parent_id(parent.inode_id());
    if (parent.has_policy()) *inode.mutable_policy() = parent.policy();
  }
  if (S_ISREG(create.mode()) && parent.policy().is_write_once()) {
    inode.set_write_once_state(proto::Attributes::OPEN);
  }
  if (auto quotas = make_inherited_quotas(parent)) {
    *inode.mutable_inherited_quotas() = *std::move(quotas);
  }
  *inode.mutable_access_time() = time;
  *inode.mutable_modification_time() = time;
  *inode.mutable_change_time() = time;
  return inode;
}

proto::CreateOperation make_lost_creates_marker(const proto::Attributes& directory) {
  proto::CreateOperation create;
  create.set_parent_id(directory.inode_id());
  create.set_name(std::string(kLostCreatesName));
  create.set_mode(S_IFREG | (directory.mode() & DEFFILEMODE));
  create.set_uid(directory.uid());
  create.set_gid(directory.gid());
  create.set_marks_lost_creates(true);
  return create;
}

}  // namespace capfs
