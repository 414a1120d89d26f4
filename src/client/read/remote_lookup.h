#pragma once

#include "client/cached_inode.h"

namespace capfs {

// Does for an inode on another shard than its entry what a lookup does for a local child. Fails
// with kStaleInode.
Task<Result<void>> complete_remote_lookup(InodePointer inode);

}  // namespace capfs
