#pragma once

// The kernel turns an append into a write at its cached size, and sends the descriptor's flags but
// not those of pwritev2(). It also splits a large write into several requests. This finds out where
// the application has asked to write.

#include <functional>

#include "fuse/handlers/mount_context.h"

namespace capfs::fuse {

struct PlacedWrite {
  WriteResult result;
  // It may be a part of an append that continues with the next request.
  bool may_continue = false;
  // The caller's descriptor, if this is an append that sets its position, and `result` may have
  // another offset than the request.
  std::optional<int> advanced_descriptor = std::nullopt;
};

// Keeps the caller from returning until the position of its `descriptor` has been corrected, or
// returns false.
using CallerSuspender = std::function<Task<bool>(int descriptor)>;

// Writes the data of a WRITE request from `thread_id`. `write` has the request's offset, and
// `is_append` if the descriptor has O_APPEND. Fails with kBusy, and writes nothing, if the position
// is ambiguous, the earlier part of an append is no longer the end of the file, or the descriptor
// would keep a wrong position.
Task<Result<PlacedWrite>> place_write(const MountContext* context, NodePointer node,
                                      uint32_t thread_id, WriteRequest write,
                                      std::optional<TransferContext> transfer,
                                      CallerSuspender suspend_caller);

}  // namespace capfs::fuse
