#pragma once

#include "base/ids.h"
#include "protocol/session.pb.h"

namespace capfs {

// Returns the attributes of the inode that the valid `create` adds to `parent`.
proto::Attributes make_new_inode(InodeId inode_id, const proto::CreateOperation& create,
                                 const proto::Attributes& parent, const proto::FileTime& time);

// Returns the operation that makes `directory` incomplete.
proto::CreateOperation make_lost_creates_marker(const proto::Attributes& directory);

}  // namespace capfs
