#include "protocol/caller_access.h"

#include <algorithm>

#include "protocol/trash.h"

namespace capfs {

bool contains_user(const UserRanges& ranges, uint32_t uid) {
  return std::ranges::any_of(ranges, [uid](const proto::Caller::UserRange& range) {
    return uid >= range.first_uid() && uid - range.first_uid() < range.count();
  });
}

void add_all_users(UserRanges& ranges) { ranges.Add()->set_count(UINT32_MAX); }

Result<void> check_caller_access(const proto::Caller& caller, const proto::Attributes& inode,
                                 uint32_t access_mode) {
  if (caller.gids().empty()) return {};
  proto::Remover user;
  user.set_uid(caller.uid());
  *user.mutable_gids() = caller.gids();
  user.set_is_privileged(contains_user(caller.writable_owners(), inode.uid()));
  return check_directory_access(user, inode, access_mode);
}

}  // namespace capfs
