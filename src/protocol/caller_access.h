#pragma once

#include "base/result.h"
#include "protocol/session.pb.h"

namespace capfs {

using UserRanges = google::protobuf::RepeatedPtrField<proto::Caller::UserRange>;

bool contains_user(const UserRanges& ranges, uint32_t uid);
void add_all_users(UserRanges& ranges);

// `access_mode` is as for access(). Succeeds for a caller without `gids`, whose access is not
// compared. Fails with kPermissionDenied.
Result<void> check_caller_access(const proto::Caller& caller, const proto::Attributes& inode,
                                 uint32_t access_mode);

}  // namespace capfs
