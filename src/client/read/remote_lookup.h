#pragma once

#include "client/cached_inode.h"

namespace capfs {

// Call while a report of `inode` is processed. A directory that has never changed is empty.
void detect_empty_directory(CachedInode& inode);

// Does for an inode on another shard than its entry what a lookup does for a local child. Fails
// with kStaleInode.
Task<Result<void>> complete_remote_lookup(InodePointer inode);

}  // namespace capfs
