#pragma once

// The kernel does not protect a running program on a file system with a fanotify permission mark,
// such as the read gate.

#include <fcntl.h>

#include "client/client.h"
#include "fuse/nodes/node_table.h"

namespace capfs::fuse {

inline constexpr int kExecutionFlag = 0x20;  // __FMODE_EXEC, in the flags of an OPEN by execve().

// Answers `request` with ETXTBSY, and fails, if an open with `flags` would change a running program
// or execute a file that is open for writing. The caller counts its handle before it suspends.
Task<Result<void>> check_program_use(EventLoop* loop, Request* request, NodePointer node,
                                     int flags);

}  // namespace capfs::fuse
