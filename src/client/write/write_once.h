#pragma once

// Tells the shard whether this client has a writable handle of a write-once file that it created.

#include "client/namespace_operations.h"

namespace capfs {

// Call before a writable open, while `opening_writer_count` counts it. Fails with kNotPermitted for
// a write-once file that is sealed or was created by another session. An incomplete file is exempt,
// because its recovery needs a writable handle; the shard still refuses the writes.
Task<Result<void>> announce_writable_open(NamespaceOperations* names, InodePointer inode);

// Lets other clients seal the file, unless it has a writable handle or is getting one.
void announce_writer_close(CachedInode& inode);

}  // namespace capfs
