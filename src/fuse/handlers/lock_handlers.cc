#include "fuse/handlers/lock_handlers.h"

#include <sys/file.h>

#include "protocol/range_set.h"

namespace capfs::fuse {

using Lock = proto::FileLock;

Lock convert_record_lock(const struct flock& lock, uint64_t owner) {
  Lock converted;
  if (lock.l_type == F_RDLCK) converted.set_type(Lock::SHARED);
  if (lock.l_type == F_WRLCK) converted.set_type(Lock::EXCLUSIVE);
  converted.set_owner(owner);
  converted.set_begin(lock.l_start);
  converted.set_end(lock.l_len == 0 ? kUnboundedEnd : converted.begin() + lock.l_len);
  converted.set_process_id(lock.l_pid);
  return converted;
}

Lock convert_flock(int operation, FileHandle handle, pid_t thread_id) {
  Lock converted;
  if ((operation & LOCK_SH) != 0) converted.set_type(Lock::SHARED);
  if ((operation & LOCK_EX) != 0) converted.set_type(Lock::EXCLUSIVE);
  converted.set_is_flock(true);
  converted.set_owner(handle);
  converted.set_process_id(thread_id);
  converted.set_end(kUnboundedEnd);
  return converted;
}

HandlerTask LockHandlers::test_lock(Request* request, NodePointer /*node*/, FileHandle handle,
                                    Lock lock) {
  CAPFS_CO_ASSIGN_OR_RETURN(const std::optional<Lock> conflict,
                            co_await context_.client.test_lock(handle, std::move(lock)));
  struct flock answer{.l_type = F_UNLCK, .l_whence = SEEK_SET};
  if (conflict) {
    answer.l_type = conflict->type() == Lock::SHARED ? F_RDLCK : F_WRLCK;
    answer.l_start = static_cast<off_t>(conflict->begin());
    if (conflict->end() != kUnboundedEnd) {
      answer.l_len = static_cast<off_t>(conflict->end() - conflict->begin());
    }
    answer.l_pid = static_cast<pid_t>(conflict->process_id());
  }
  request->reply(fuse_reply_lock, &answer);
  co_return {};
}

HandlerTask LockHandlers::set_lock(Request* request, NodePointer node, FileHandle handle, Lock lock,
                                   bool should_wait) {
  // Only a direct read is certain to fail after the loss of a lock.
  node->pages.open_count = 0;
  const Cancellation* cancellation = co_await get_cancellation();
  const auto is_interrupted = [request, cancellation] {
    return cancellation->is_requested() || request->is_interrupted();
  };
  // The session withdraws a killed caller's request. After its exit, `lock.owner` may identify
  // another process, so this handler must send no unlock.
  CAPFS_CO_RETURN_IF_ERROR(
      co_await context_.client.set_lock({handle, lock, should_wait, is_interrupted}));
  if (lock.type() == Lock::SHARED || lock.type() == Lock::EXCLUSIVE) {
    context_.recorder.record_lock(handle);
  } else {
    context_.recorder.update_file(node->inode_id);
  }
  co_return {};
}

}  // namespace capfs::fuse
