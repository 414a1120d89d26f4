#pragma once

// The kernel has one timeout for all attributes of a directory, so it can cache none while other
// clients change the entries. Each path walk then sends a GETATTR that is identical to that of
// stat(), but needs no times. See journal/directory-times.md.

#include <string_view>

#include "client/client.h"
#include "fuse/channel/request.h"

namespace capfs::fuse {

// `kernel_stack` is the content of /proc/TID/stack. Returns true only if it shows that the thread
// waits for the GETATTR of a permission check.
bool is_permission_check(std::string_view kernel_stack);

enum class CallerKind : uint8_t {
  // It checks a directory that it is about to search, and holds no lock.
  kPathWalk,
  // It uses no dentry after the reply, and may hold a directory's lock.
  kOther,
  // It may be either, so it waits like a path walk. After kUnknownCallerTimeout it gets ESTALE,
  // with
  // which the kernel releases its locks and repeats the call.
  kUnknown
};
inline constexpr Duration kUnknownCallerTimeout = 1s;

// For the unanswered GETATTR of a directory.
Task<CallerKind> classify_caller(EventLoop* loop, const Request* request);

// Client::get_attributes() for the unanswered GETATTR of `thread_id`. It saves the round trip for a
// directory's times if the daemon may read that thread's stack, and finds a permission check.
Task<Result<AttributesResult>> get_caller_attributes(EventLoop* loop, Client* client,
                                                     InodeId inode_id, uint32_t thread_id);

}  // namespace capfs::fuse
