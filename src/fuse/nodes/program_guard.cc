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

}  // namespace capfs::fuse
