#include "fuse/nodes/program_guard.h"

namespace capfs::fuse {

Task<Result<void>> check_program_use(EventLoop* loop, Request* request, NodePointer node,
                                     int flags) {
  constexpr Duration kPollInterval = 1ms;
  // RELEASE arrives some time after close() has returned, or the program has exited.
  constexpr Duration kReleaseTimeout = 500ms;
  const auto has_conflict = [&] {
    if ((flags & kExecutionFlag) != 0) return node->handles.writable_count > 0;
    return (flags & (O_ACCMODE | O_TRUNC)) != O_RDONLY && node->handles.program_count > 0;
  };
  for (Duration waited_time{0}; has_conflict(); waited_time += kPollInterval) {
    if (waited_time >= kReleaseTimeout) {
      request->reply_status(ETXTBSY);
      co_return make_error(ErrorCode::kBusy, "inode_id={} cannot be both executed and written",
                           node->inode_id);
    }
    co_await sleep_for(*loop, kPollInterval);
  }
  co_return {};
}

Task<Result<void>> check_remote_program_use(Client* client, NodePointer node, int flags) {
  if ((flags & O_ACCMODE) == O_RDONLY || node->handles.program_count > 0 ||
      client->is_incomplete(node->inode_id) ||
      (node->permissions.mode & (S_IXUSR | S_IXGRP | S_IXOTH)) == 0) {
    co_return {};
  }
  const auto hold = co_await client->hold_capability(node->inode_id, kExclusiveBits);
  // The open or the first write reports any other error.
  if (has_error(hold, ErrorCode::kProgramRunning)) CAPFS_CO_RETURN_IF_ERROR(hold);
  co_return {};
}

}  // namespace capfs::fuse
