#pragma once

#include "metadata/access/record_reader.h"
#include "protocol/request_access.h"

namespace capfs::files {

// The owner of the files that root creates under root squash: "nobody".
inline constexpr uint32_t kSquashedId = 65534;

// Authorizes the write `request` as one of a user who may be anybody but root, and replaces the
// user and group 0 of a new inode by kSquashedId. Fails with kPermissionDenied or kNotPermitted.
Task<Result<void>> apply_root_squash(RecordReader* records, const RequestAccess* access,
                                     proto::SessionRequest* request);

}  // namespace capfs::files
