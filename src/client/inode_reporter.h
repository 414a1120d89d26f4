#pragma once

#include "client/inode_table.h"
#include "client/write/chunk_uploader.h"

namespace capfs {

// Answers the QueryCachedInodes messages of the shards, from memory and with no effect on any
// inode. `inodes` and `uploader` must outlive the handlers of `endpoint`.
void register_inode_reporter(RpcEndpoint& endpoint, const InodeTable& inodes,
                             const ChunkUploader& uploader);

}  // namespace capfs
